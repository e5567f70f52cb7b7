// The cells of a query's result: how they read, and the order that ORDER BY gives them.
import { value, visible } from './format.js';

/** A cell has its first datum, its parts, the text of its whole value, and the key by which it sorts. */
export function rowsOf({ columns, values }) {
  const rest = values.toReversed();
  const rows = [];
  while (rest.length) rows.push(columns.map(() => takeCell(rest)));
  return rows;
}

export const textCell = (text) => takeCell([{ text }]);

/** Undefined unless the cell is a number. */
export const numberOf = ({ datum: { integer, real } }) =>
  integer !== undefined ? BigInt(integer) : real !== undefined ? Number(real) : undefined;

export const isNull = ({ datum }) => Object.keys(datum).length === 0;

/** In the order of ORDER BY. Each key is a list that begins with its place here. */
const KINDS = ['map', 'entity', 'link', 'list', 'path', 'data', 'text', 'flag', 'number', 'nan', 'null'];

const keyed = (kind, ...parts) => [KINDS.indexOf(kind), ...parts];

/** Lists compare item by item, and texts by code points, which `<` does not. */
export function compareKeys(a, b) {
  if (typeof a !== 'string' && !Array.isArray(a)) return (a > b) - (a < b);
  for (let i = 0; i < a.length && i < b.length; i++) {
    const order = typeof a === 'string' ? a.codePointAt(i) - b.codePointAt(i) : compareKeys(a[i], b[i]);
    if (order) return order;
  }
  return a.length - b.length;
}

/** A list, map or path is followed by its parts. */
function takeCell(rest) {
  const datum = rest.pop();
  const { list, map, entity, link, path } = datum;
  const take = (length) => Array.from({ length }, () => takeCell(rest));
  const keysOf = (cells) => cells.map((cell) => cell.key);
  if (list !== undefined) {
    const items = take(list);
    return { datum, parts: items, text: `[${items.map((item) => item.text).join(', ')}]`, key: keyed('list', keysOf(items)) };
  } else if (map) {
    const entries = take(map.keys.length).map((cell, i) => ({ ...cell, name: map.keys[i] }));
    const text = `{${entries.map((entry) => `${visible(entry.name)}: ${entry.text}`).join(', ')}}`;
    const sorted = entries.toSorted((a, b) => compareKeys(a.name, b.name));
    return { datum, parts: entries, text, key: keyed('map', sorted.length, sorted.map((entry) => entry.name), keysOf(sorted)) };
  } else if (entity) {
    const text = `(${visible(entity.id)}${entity.type && `:${visible(entity.type)}`}${propsOf(entity)})`;
    return { datum, text, key: keyed('entity', entity.id) };
  } else if (link) {
    const text = `${end(link.source)}-${between(link)}->${end(link.target)} key ${value({ text: link.key })}`;
    return { datum, text, key: keyed('link', link.source, link.type, link.target, link.key) };
  } else if (path !== undefined) {
    const steps = take(2 * path + 1);
    return { datum, parts: steps, text: pathText(steps.map((step) => step.datum)), key: keyed('path', keysOf(steps)) };
  }
  return { datum, text: isNull({ datum }) ? 'null' : value(datum), key: scalarKey(datum) };
}

function scalarKey(datum) {
  const number = numberOf({ datum });
  if (number !== undefined) return Number.isNaN(number) ? keyed('nan') : keyed('number', number);
  if (datum.data !== undefined) return keyed('data', atob(datum.data));
  const kind = Object.keys(datum)[0] ?? 'null';
  return keyed(kind, datum[kind] ?? 0);
}

function pathText([first, ...steps]) {
  let { id } = first.entity;
  let text = end(id);
  for (let i = 0; i < steps.length; i += 2) {
    const { link } = steps[i];
    text += link.source === id ? `-${between(link)}->` : `<-${between(link)}-`;
    ({ id } = steps[i + 1].entity);
    text += end(id);
  }
  return text;
}

const end = (id) => `(${visible(id)})`;

const between = (link) => `[:${visible(link.type)}${propsOf(link)}]`;

const propsOf = ({ props }) =>
  props.length ? ` {${props.map((prop) => `${visible(prop.name)}: ${value(prop.value)}`).join(', ')}}` : '';
