// Saves a query's rows as a file that spreadsheets open.
import { isNull, numberOf, textCell } from './cells.js';
import { h } from './dom.js';
import { value } from './format.js';

/** Without this mark, Excel reads the file in the machine's own code page. */
const UTF8_MARK = '\ufeff';

/** Where a spreadsheet may begin a cell that it would run. It may part cells at semicolons or tabs. */
const FORMULA = /^(?=[\t\r])|(?<![^;\t\r\n])(?=[\p{Z}\p{Cf}\v\f"]*[=+\-@\uff1d\uff0b\uff0d\uff20])/gu;

const object = (entries) => `{${entries.map(([name, text]) => `${JSON.stringify(name)}:${text}`).join(',')}}`;

/** Of an entity or a link. */
function record({ props, id, source, type, target, key }) {
  const names = Object.entries({ id, source, type, target, key }).filter(([, text]) => text !== undefined);
  const values = props.map(({ name, value: datum }) => [name, json({ datum })]);
  return object([...names.map(([name, text]) => [name, JSON.stringify(text)]), ['props', object(values)]]);
}

/** Exact, where the page escapes texts and cuts bytes short. A prop's list holds its own items. */
function json({ datum, parts = datum.list?.values?.map((item) => ({ datum: item })) }) {
  if (datum.map) return object(parts.map((part, i) => [datum.map.keys[i], json(part)]));
  if (parts) return `[${parts.map(json).join(',')}]`;
  if (datum.entity ?? datum.link) return record(datum.entity ?? datum.link);
  if (isNull({ datum })) return 'null';
  const text = datum.text ?? datum.data;
  return text === undefined ? value(datum) : JSON.stringify(text);
}

function field(cell) {
  if (isNull(cell)) return '';
  if (numberOf(cell) !== undefined) return cell.text;
  const text = (cell.datum.text ?? cell.datum.data ?? json(cell)).replace(FORMULA, "'");
  return text.trim() === '' || /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

export function saveCsv(name, columns, rows) {
  const lines = [columns.map(textCell), ...rows].map((row) => `${row.map(field).join(',') || '""'}\r\n`);
  const address = URL.createObjectURL(new Blob([UTF8_MARK, ...lines], { type: 'text/csv' }));
  h('a', { href: address, download: name }).click();
  URL.revokeObjectURL(address);
}
