// A query that only reads, with its rows as a table and its entities and links as a drawing.
import { call, read, readableAt } from '../lib/api.js';
import { h, href } from '../lib/dom.js';
import { count, counted, isolated, stampTime, value } from '../lib/format.js';
import { drawNetwork } from '../lib/network.js';
import { Table, textColumn } from '../lib/table.js';
import { card, empty, later, paramsForm } from '../lib/widgets.js';

const DRAWN_MAX = 100;
const TIMEOUT_MILLIS = 14_000;

export function query({ branch = 'main', at, text }) {
  const form = paramsForm('query', { branch, at }, 'Run', [
    ['branch', 'Branch'],
    ['at', 'At', 'a stamp, tag or time; empty for now'],
  ]);
  function onkeydown({ key, ctrlKey, metaKey }) {
    if (key === 'Enter' && (ctrlKey || metaKey)) form.requestSubmit();
  }
  const placeholder = 'MATCH p = ()-->() RETURN p LIMIT 25';
  const editor = h('textarea', { name: 'text', rows: 4, placeholder, spellcheck: false, onkeydown }, text);
  form.prepend(h('label.whole', 'Cypher', editor));
  const hint = 'Ctrl+Enter runs the query. Here it may only read.';
  return [form, text ? later(() => run(branch, at, text)) : empty(hint)];
}

async function run(branch, at, text) {
  const { name, snapshot } = await readableAt(branch, at);
  const request = { query: { text }, timeoutMillis: TIMEOUT_MILLIS };
  const page = (await read(snapshot, request)).query;
  if (page.problem) throw new Error(page.problem.message);

  const hrefOf = (id) => href('entity', { branch, id, at });
  const rows = rowsOf(page);
  const partial = page.cursor !== '0';
  const table = new Table(page.columns.map((title, i) => column(title, i, rows, hrefOf)), 'No rows.');
  const title = `${partial ? 'The first ' : ''}${counted(rows.length, 'row')}`;
  return [drawing(page.values, hrefOf), card(title, `As of ${stampTime(snapshot.stamp)}`, table.show(rows, partial))];
}

/** Each cell has its first datum, and the text of its whole value. */
function rowsOf({ columns, values }) {
  const rest = values.toReversed();
  const rows = [];
  while (rest.length) rows.push(columns.map(() => ({ datum: rest.at(-1), text: takeValue(rest) })));
  return rows;
}

/** A list, map or path is followed by its parts. */
function takeValue(rest) {
  const datum = rest.pop();
  const { list, map, entity, link, path } = datum;
  if (list !== undefined) return `[${Array.from({ length: list }, () => takeValue(rest)).join(', ')}]`;
  if (map) return `{${map.keys.map((key) => `${isolated(key)}: ${takeValue(rest)}`).join(', ')}}`;
  if (entity) return `(${isolated(entity.id)}${entity.type && `:${isolated(entity.type)}`}${propsOf(entity)})`;
  if (link) return `${end(link.source)}-${between(link)}->${end(link.target)} key ${value({ text: link.key })}`;
  if (path !== undefined) return takePath(path, rest);
  return Object.keys(datum).length ? value(datum) : 'null';
}

function takePath(length, rest) {
  let { id } = rest.pop().entity;
  let text = end(id);
  for (let i = 0; i < length; i++) {
    const { link } = rest.pop();
    text += link.source === id ? `-${between(link)}->` : `<-${between(link)}-`;
    ({ id } = rest.pop().entity);
    text += end(id);
  }
  return text;
}

const end = (id) => `(${isolated(id)})`;

const between = (link) => `[:${isolated(link.type)}${propsOf(link)}]`;

const propsOf = ({ props }) =>
  props.length ? ` {${props.map((prop) => `${isolated(prop.name)}: ${value(prop.value)}`).join(', ')}}` : '';

function column(title, i, rows, hrefOf) {
  const number = ({ [i]: { datum } }) =>
    datum.integer !== undefined ? BigInt(datum.integer) : datum.real !== undefined ? Number(datum.real) : undefined;
  const text = (row) => row[i].text;
  if (rows.every((row) => number(row) !== undefined || text(row) === 'null')) {
    return { title, key: number, text, show: text, numeric: true };
  }
  return textColumn(title, text, ({ [i]: { datum, text: shown } }) =>
    datum.entity ? h('a', { href: hrefOf(datum.entity.id) }, shown) : h('code', shown));
}

function drawing(values, hrefOf) {
  const links = values.flatMap(({ link }) => link ?? []);
  const ids = new Set(values.flatMap(({ entity, link }) => entity?.id ?? (link ? [link.source, link.target] : [])));
  if (ids.size === 0) return null;
  const aside = ids.size > DRAWN_MAX && `The first ${DRAWN_MAX} of ${count(ids.size)} entities`;
  return card('Drawing', aside, h('div.canvas', drawNetwork([...ids].slice(0, DRAWN_MAX), links, hrefOf)));
}
