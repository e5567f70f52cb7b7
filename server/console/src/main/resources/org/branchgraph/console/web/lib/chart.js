// A figure now, and its recent past as a line.
import { h, svg } from './dom.js';
import { HISTORY_MILLIS } from './status.js';

const WIDTH = 300;
const HEIGHT = 70;
const LEAST_SPAN_MILLIS = 20_000;
const GAP_MILLIS = 15_000;

function roundUp(number) {
  const power = 10 ** Math.floor(Math.log10(number));
  return power * [1, 2, 5, 10].find((step) => step * power >= number);
}

/** Splits where the figure is missing, or where nobody was looking. */
function stretches(samples, field) {
  const all = [];
  samples.forEach((sample, i) => {
    if (sample[field] === null) return;
    const before = samples[i - 1];
    if (!before || before[field] === null || sample.at - before.at > GAP_MILLIS) all.push([]);
    all.at(-1).push(sample);
  });
  return all;
}

/** The first of `lines`, each [field, label], is the headline. */
export function chart(title, samples, format, lines) {
  const now = samples.at(-1);
  const span = Math.min(HISTORY_MILLIS, Math.max(LEAST_SPAN_MILLIS, now.at - samples[0].at));
  const top = roundUp(Math.max(1, ...samples.flatMap((each) => lines.map(([field]) => each[field]))));
  const x = (sample) => WIDTH * (1 - (now.at - sample.at) / span);

  function draw(stretch, field) {
    const path = stretch.map((each) => `${x(each)},${HEIGHT * (1 - each[field] / top)}`).join('L');
    return [
      svg('path.area', { d: `M${x(stretch[0])},${HEIGHT}L${path}V${HEIGHT}` }),
      svg('path.line', { d: `M${path}h0` }),
    ];
  }

  return h(
    'section.card.chart',
    h('h2', title),
    h('div.figures', lines.map(([field, label], i) =>
      h(`span.series${i}`, h('b', format(now[field])), h('small', label)))),
    h('div.axis', format(top)),
    svg(
      'svg',
      { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, preserveAspectRatio: 'none', 'aria-hidden': true },
      svg('path.rule', { d: `M0,0H${WIDTH}M0,${HEIGHT}H${WIDTH}` }),
      lines.map(([field], i) =>
        svg(`g.series${i}`, stretches(samples, field).map((stretch) => draw(stretch, field)))),
    ),
    h('div.axis', h('span', `${Math.round(span / 1000)} s ago`), h('span', 'now')),
  );
}
