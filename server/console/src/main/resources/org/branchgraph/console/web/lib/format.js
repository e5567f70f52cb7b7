// Figures and values as text.
const NONE = '–';
const STAMP_EPOCH_MILLIS = Date.UTC(2025, 0, 1);
const WHOLE = new Intl.NumberFormat('en', { maximumFractionDigits: 0 });
const ROUGH = new Intl.NumberFormat('en', { maximumSignificantDigits: 3 });

export const count = (number) => (number === null ? NONE : WHOLE.format(number));

export const counted = (number, one, many = `${one}s`) =>
  `${count(number)} ${Number(number) === 1 ? one : many}`;

export const orNone = (text) => text || NONE;

function scaled(amount, units) {
  const [size, unit] = units.findLast(([least]) => Math.abs(amount) >= least) ?? units[0];
  return `${ROUGH.format(amount / size)} ${unit}`;
}

export const bytes = (amount) =>
  amount === null
    ? NONE
    : scaled(Number(amount), [[1, 'B'], [1e3, 'kB'], [1e6, 'MB'], [1e9, 'GB'], [1e12, 'TB']]);

export const duration = (millis) =>
  millis === null
    ? NONE
    : scaled(Number(millis), [[1, 'ms'], [1e3, 's'], [6e4, 'min'], [36e5, 'h'], [864e5, 'd']]);

/** Null if no request was timed. */
export const percentile = (latency, which) =>
  Number(latency?.samples) > 0 ? latency[`${which}Millis`] : null;

export const time = (unixMillis) =>
  Number(unixMillis)
    ? `${new Date(Number(unixMillis)).toISOString().slice(0, 19).replace('T', ' ')} UTC`
    : NONE;

/** What `time` prints, as the last moment of that second in ISO 8601. Other text stays as it is. */
export const isoTime = (text) =>
  text.trim().replace(/^(\d{4}-\d\d-\d\d) (\d\d:\d\d:\d\d)(?: UTC)?$/, '$1T$2.999999Z');

/** A stamp counts ticks of 4 µs above its lowest 14 bits. */
export const stampTime = (stamp) =>
  stamp === '0' ? NONE : time(Number((BigInt(stamp) >> 14n) / 250n) + STAMP_EPOCH_MILLIS);

/** Letters that are written from right to left, and the marks that change direction. */
const TURNING = /[\u0590-\u08ff\u200f\u202a-\u202e\u2066-\u2068\ufb1d-\ufdff\ufe70-\ufefc\u{10800}-\u{10fff}\u{1e800}-\u{1efff}]/u;

/** Keeps a text's direction from reordering its neighbours. */
const isolated = (text) => (TURNING.test(text) ? `\u2068${text}\u2069` : text);

/** All that takes no room or looks like a plain space, but is none. */
const UNSEEN = /(?! )[\p{Z}\p{Cc}\p{Cf}\p{Default_Ignorable_Code_Point}]/gu;

function escaped(character) {
  const hex = character.codePointAt(0).toString(16).padStart(4, '0');
  return hex.length > 4 ? `\\u{${hex}}` : `\\u${hex}`;
}

export const escapeUnseen = (text) => text.replace(UNSEEN, escaped);

/** A user's text, such that two which differ look different. */
export const visible = (text) => isolated(escapeUnseen(text));

const BYTES_SHOWN = 16;

/** The first bytes in hex, and a checksum if there are more. */
function binary(raw) {
  const hex = (number, digits) => number.toString(16).padStart(digits, '0');
  const first = Array.from(raw.slice(0, BYTES_SHOWN), (byte) => hex(byte.charCodeAt(0), 2)).join('');
  let sum = 0x811c9dc5; // FNV-1a
  for (let i = 0; i < raw.length; i++) sum = Math.imul(sum ^ raw.charCodeAt(i), 0x01000193);
  const rest = raw.length > BYTES_SHOWN ? `…, checksum ${hex(sum >>> 0, 8)}` : '';
  return `${counted(raw.length, 'byte')} ${first}${rest}`.trim();
}

export function value({ flag, integer, real, text, data, list }) {
  if (list) return `[${list.values.map(value).join(', ')}]`;
  if (text !== undefined) return visible(JSON.stringify(text));
  if (data !== undefined) return binary(atob(data));
  if (Object.is(real, -0)) return '-0.0';
  if (Number.isInteger(real) && Math.abs(real) < 1e21) return real.toFixed(1);
  return String(flag ?? integer ?? real);
}

/** Puts s-2 before s-10. */
export const COLLATOR = new Intl.Collator('en', { numeric: true });
