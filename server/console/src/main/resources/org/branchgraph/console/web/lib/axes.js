// The axes of a plot. Each has a range, and ticks with their labels.
import { svg } from './dom.js';

const [WIDTH, HEIGHT, LEFT_MIN, BOTTOM, MARGIN] = [900, 320, 80, 40, 12];
const LETTER_WIDTH = 7.5;
const TICKS = 6;
const DAY = 864e5;
const STEPS_WITHIN_A_DAY = [1, 10, 100, 1e3, 5e3, 15e3, 6e4, 3e5, 9e5, 36e5, 108e5, 216e5, 432e5];

/** Values that differ only by the noise of binary fractions count as equal. */
export function extent(numbers) {
  const [least, most] = [Math.min, Math.max].map((pick) => numbers.reduce((a, b) => pick(a, b)));
  const room = most - least <= Math.abs(least) * 1e-12 ? Math.abs(least) / 2 || 1 : 0;
  return [least - room, most + room];
}

/** The least of 1, 2 and 5 times a power of ten that is at least so much. */
export function roundStep(least) {
  const power = 10 ** Math.floor(Math.log10(least));
  return power * ([1, 2, 5].find((step) => step * power >= least) ?? 10);
}

/** Drops the noise of binary fractions. */
export const figure = (number) => String(Number(number.toPrecision(14)));

function axis(range, step, label) {
  const first = Math.ceil(range[0] / step);
  const places = Array.from({ length: Math.floor(range[1] / step) - first + 1 }, (_, i) => (first + i) * step);
  return { range, ticks: places.map((place) => [place, label(place)]) };
}

const leastStep = ([least, most]) => (most - least) / TICKS;

export const numberAxis = (range) => axis(range, roundStep(leastStep(range)), figure);

export const countAxis = (range, label = figure) => axis(range, Math.max(1, roundStep(leastStep(range))), label);

/** A label says all of its tick's time, so a date stands at its midnight. */
export function timeAxis(range) {
  const least = leastStep(range);
  const step = STEPS_WITHIN_A_DAY.find((each) => each >= least) ?? DAY * Math.max(1, roundStep(least / DAY));
  const length = step >= DAY ? 10 : step >= 1e3 ? 19 : 23;
  return axis(range, step, (millis) => new Date(millis).toISOString().slice(0, length));
}

/** Axes around what `draw` makes with the two scales. */
export function frame(xs, ys, xTitle, yTitle, draw) {
  const scale = ([least, most], from, to) => (number) => from + ((number - least) / (most - least)) * (to - from);
  const left = Math.max(LEFT_MIN, ...ys.ticks.map(([, label]) => MARGIN + LETTER_WIDTH * label.length));
  const x = scale(xs.range, left, WIDTH - 5 * MARGIN);
  const y = scale(ys.range, HEIGHT - BOTTOM, 2 * MARGIN);
  return svg(
    'svg.plot',
    { viewBox: `0 0 ${WIDTH} ${HEIGHT}`, role: 'img', 'aria-label': `${yTitle} against ${xTitle}` },
    ys.ticks.map(([place, label]) => [
      svg('path.rule', { d: `M${left},${y(place)}H${x(xs.range[1])}` }),
      svg('text.up', { x: left - 6, y: y(place) }, label),
    ]),
    xs.ticks.map(([place, label]) => svg('text', { x: x(place), y: HEIGHT - BOTTOM + MARGIN }, label)),
    svg('text', { x: (left + WIDTH) / 2, y: HEIGHT - MARGIN }, xTitle),
    svg('text', { x: left, y: MARGIN / 2 }, yTitle),
    draw(x, y),
  );
}
