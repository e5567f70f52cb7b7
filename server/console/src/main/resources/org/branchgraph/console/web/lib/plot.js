// A query's numbers as lines or as a histogram.
import { countAxis, extent, figure, frame, numberAxis, roundStep, timeAxis } from './axes.js';
import { numberOf } from './cells.js';
import { fill, h, svg } from './dom.js';
import { counted } from './format.js';
import { empty, remember, remembered } from './widgets.js';

const BARS = 30;
const COLOURS = 6;
const ROW_NUMBER = -1;
const ISO_DATE = /^\d{4}-\d\d-\d\d(T.*)?$/;

const isDate = (cell) => ISO_DATE.test(cell.datum.text ?? '');

const isFinitePoint = (point) => point.every(Number.isFinite);

/** NaN for what has no place on an axis. A time without a zone counts as UTC. */
function position(cell) {
  if (!isDate(cell)) return Number(numberOf(cell));
  const text = cell.datum.text.replace(/\[.*/, '');
  return Date.parse(/T[\d:.]+$/.test(text) ? `${text}Z` : text);
}

/** Null if no column has a number. With `byBranch`, the first column names each row's line. */
export function plot(columns, rows, byBranch, partial) {
  const having = (test) => [...columns.keys()].filter((i) => rows.some((row) => test(row[i])));
  const numbers = having((cell) => numberOf(cell) !== undefined);
  const dates = having(isDate).filter((i) => !numbers.includes(i) && !(byBranch && i === 0));
  if (numbers.length === 0) return null;

  const key = `plot of ${columns}`;
  const along = [...dates, ...numbers];
  const chosen = remembered(key) ?? { kind: '', x: along.length > 1 ? along[0] : ROW_NUMBER, y: numbers.at(-1) };
  const picture = h('div');
  const branchOf = (row) => row[0].datum.text;
  const oneRowEach = byBranch && rows.length > 1 && new Set(rows.map(branchOf)).size === rows.length;
  const name = (i) => columns[i] ?? (oneRowEach ? 'branch' : 'row');

  function choice(label, field, options) {
    function onchange({ target }) {
      chosen[field] = options[target.selectedIndex][0];
      remember(key, chosen);
      draw();
    }
    const option = ([value, text]) => h('option', { value }, value === chosen[field] && { selected: '' }, text);
    return h('label', label, h('select', { onchange }, options.map(option)));
  }

  const named = (indexes) => indexes.map((i) => [i, name(i)]);
  const kinds = choice('Plot', 'kind', [['', 'None'], ['line', 'Line'], ['histogram', 'Histogram']]);
  const of = choice('Of', 'y', named(numbers));
  const against = choice('Against', 'x', named([ROW_NUMBER, ...along]));

  function draw() {
    const { kind, x, y } = chosen;
    of.hidden = !kind;
    against.hidden = kind !== 'line';
    const alongBranches = oneRowEach && x === ROW_NUMBER;
    const series = [...Map.groupBy(rows, (row) => (byBranch && !alongBranches ? branchOf(row) : ''))].map(([title, own]) => ({
      title,
      points: own.map((row, i) => [x === ROW_NUMBER || kind !== 'line' ? i + 1 : position(row[x]), position(row[y])]),
    }));
    const rowAxis = (range) => countAxis(range, alongBranches ? (place) => rows[place - 1]?.[0].datum.text ?? '' : figure);
    const xAxis = x === ROW_NUMBER ? rowAxis : dates.includes(x) ? timeAxis : numberAxis;
    const points = series.flatMap((each) => each.points).filter(isFinitePoint);
    const left = rows.length - points.length;
    if (!kind) fill(picture);
    else if (points.length === 0) fill(picture, empty('No row has finite numbers there.'));
    else {
      fill(
        picture,
        kind === 'line' ? lines(series, name(x), name(y), xAxis) : histogram(points.map((point) => point[1]), name(y)),
        left > 0 && h('p.muted', `Without ${counted(left, 'row')} lacking a finite number.`),
        partial && h('p.muted', `The plot has only the first ${counted(rows.length, 'row')}${byBranch ? `, from ${counted(new Set(rows.map(branchOf)).size, 'branch', 'branches')}` : ''}.`),
      );
    }
  }

  draw();
  return h('section.card', h('div.params', kinds, of, against), picture);
}

/** A point without a finite value breaks its line. */
function lines(series, xTitle, yTitle, xAxis) {
  const points = series.flatMap((each) => each.points).filter(isFinitePoint);
  const [xs, ys] = [0, 1].map((i) => extent(points.map((point) => point[i])));
  return frame(xAxis(xs), numberAxis(ys), xTitle, yTitle, (x, y) =>
    series.filter((each) => each.points.some(isFinitePoint)).map(({ title, points: own }, i) => {
      const stretches = [[]];
      for (const point of own.filter(([place]) => Number.isFinite(place)).sort((a, b) => a[0] - b[0])) {
        if (isFinitePoint(point)) stretches.at(-1).push(`${x(point[0])},${y(point[1])}`);
        else stretches.push([]);
      }
      const d = stretches.filter((each) => each.length).map((each) => `M${each.join('L')}h0`).join('');
      return svg(`path.line.colour${i % COLOURS}`, { d }, svg('title', title));
    }));
}

function histogram(numbers, title) {
  const [least, most] = extent(numbers);
  const width = roundStep((most - least) / BARS);
  // In binary, 0.3 / 0.1 is just under 3.
  const barOf = (number) => Math.floor(Number((number / width).toPrecision(15)));
  const first = barOf(least);
  const counts = new Array(barOf(most) - first + 1).fill(0);
  numbers.forEach((number) => counts[barOf(number) - first]++);
  const edge = (i) => (first + i) * width;
  return frame(numberAxis([edge(0), edge(counts.length)]), countAxis([0, Math.max(...counts)]), title, 'rows', (x, y) =>
    counts.map((rows, i) =>
      svg(
        'rect.bar',
        { x: x(edge(i)), y: y(rows), width: x(edge(i + 1)) - x(edge(i)), height: y(0) - y(rows), 'data-rows': rows },
        svg('title', `${counted(rows, 'row')} from ${figure(edge(i))} to under ${figure(edge(i + 1))}`),
      )));
}
