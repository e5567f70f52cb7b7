// A query's numbers as lines or as a histogram.
import { numberOf } from './cells.js';
import { fill, h, svg } from './dom.js';
import { counted } from './format.js';
import { empty, remember, remembered } from './widgets.js';

const [WIDTH, HEIGHT, LEFT, BOTTOM, MARGIN] = [900, 320, 80, 40, 12];
const BARS = 30;
const COLOURS = 6;
const ROW_NUMBER = -1;
const ISO_DATE = /^\d{4}-\d\d-\d\d(T.*)?$/;

const isDate = (cell) => ISO_DATE.test(cell.datum.text ?? '');

/** NaN for what has no place on an axis. A time without a zone counts as UTC. */
function position(cell) {
  if (!isDate(cell)) return Number(numberOf(cell));
  const text = cell.datum.text.replace(/\[.*/, '');
  return Date.parse(/T[\d:.]+$/.test(text) ? `${text}Z` : text);
}

/** Null if no column has a number. With `byBranch`, the first column names each row's line. */
export function plot(columns, rows, byBranch) {
  const having = (test) => [...columns.keys()].filter((i) => rows.some((row) => test(row[i])));
  const numbers = having((cell) => numberOf(cell) !== undefined);
  const dates = having(isDate).filter((i) => !numbers.includes(i) && !(byBranch && i === 0));
  if (numbers.length === 0) return null;

  const key = `plot of ${columns}`;
  const along = [...dates, ...numbers];
  const chosen = remembered(key) ?? { kind: '', x: along.length > 1 ? along[0] : ROW_NUMBER, y: numbers.at(-1) };
  const picture = h('div');
  const name = (i) => columns[i] ?? 'row';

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
    const series = [...Map.groupBy(rows, (row) => (byBranch ? row[0].datum.text : ''))].map(([title, own]) => ({
      title,
      points: own
        .map((row, i) => [x === ROW_NUMBER || kind !== 'line' ? i + 1 : position(row[x]), position(row[y])])
        .filter((point) => point.every(Number.isFinite)),
    }));
    const points = series.flatMap((each) => each.points);
    const left = rows.length - points.length;
    if (!kind) fill(picture);
    else if (points.length === 0) fill(picture, empty('No row has finite numbers there.'));
    else {
      fill(
        picture,
        kind === 'line' ? lines(series, name(x), name(y), dates.includes(x)) : histogram(points.map((point) => point[1]), name(y)),
        left > 0 && h('p.muted', `Without ${counted(left, 'row')} lacking a finite number.`),
      );
    }
  }

  draw();
  return h('section.card', h('div.params', kinds, of, against), picture);
}

function extent(numbers) {
  const [least, most] = [Math.min, Math.max].map((pick) => numbers.reduce((a, b) => pick(a, b)));
  const room = least === most ? Math.abs(least) / 2 || 1 : 0;
  return [least - room, most + room];
}

function lines(series, xTitle, yTitle, overTime) {
  const points = series.flatMap((each) => each.points);
  const [xs, ys] = [0, 1].map((i) => extent(points.map((point) => point[i])));
  return frame(xs, ys, xTitle, yTitle, overTime, (x, y) =>
    series.filter((each) => each.points.length).map(({ title, points: own }, i) => {
      const path = own.toSorted((a, b) => a[0] - b[0]).map((point) => `${x(point[0])},${y(point[1])}`).join('L');
      return svg(`path.line.colour${i % COLOURS}`, { d: `M${path}h0` }, svg('title', title));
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
  return frame([edge(0), edge(counts.length)], [0, Math.max(...counts)], title, 'rows', false, (x, y) =>
    counts.map((rows, i) =>
      svg(
        'rect.bar',
        { x: x(edge(i)), y: y(rows), width: x(edge(i + 1)) - x(edge(i)), height: y(0) - y(rows), 'data-rows': rows },
        svg('title', `${counted(rows, 'row')} from ${figure(edge(i))} to under ${figure(edge(i + 1))}`),
      )));
}

/** The least of 1, 2 and 5 times a power of ten that is at least so much. */
function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return power * ([1, 2, 5].find((step) => step * power >= least) ?? 10);
}

/** Drops the noise of binary fractions. */
const figure = (number) => String(Number(number.toPrecision(14)));

function ticks([least, most]) {
  const step = roundStep((most - least) / 6);
  const first = Math.ceil(least / step);
  return Array.from({ length: Math.floor(most / step) - first + 1 }, (_, i) => (first + i) * step);
}

/** Axes around what `draw` makes with the two scales. */
function frame(xs, ys, xTitle, yTitle, overTime, draw) {
  const scale = ([least, most], from, to) => (number) => from + ((number - least) / (most - least)) * (to - from);
  const x = scale(xs, LEFT, WIDTH - 5 * MARGIN);
  const y = scale(ys, HEIGHT - BOTTOM, 2 * MARGIN);
  const date = (millis) => new Date(millis).toISOString().slice(0, xs[1] - xs[0] > 6e8 ? 10 : 19);
  return svg(
    'svg.plot',
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': `${yTitle} against ${xTitle}` },
    ticks(ys).map((tick) => [
      svg('path.rule', { d: `M${LEFT},${y(tick)}H${x(xs[1])}` }),
      svg('text.up', { x: LEFT - 6, y: y(tick) }, figure(tick)),
    ]),
    ticks(xs).map((tick) => svg('text', { x: x(tick), y: HEIGHT - BOTTOM + MARGIN }, (overTime ? date : figure)(tick))),
    svg('text', { x: (LEFT + WIDTH) / 2, y: HEIGHT - MARGIN }, xTitle),
    svg('text', { x: LEFT, y: MARGIN / 2 }, yTitle),
    draw(x, y),
  );
}
