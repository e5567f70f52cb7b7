// Saves a query's rows as a file that spreadsheets open.
import { isNull, numberOf, textCell } from './cells.js';
import { h } from './dom.js';

/** Without this mark, Excel reads the file in the machine's own code page. */
const UTF8_MARK = '\ufeff';

/** A spreadsheet would run a text that begins so. */
const FORMULA = /^\s*[=+\-@]|^[\t\r]/;

function field(cell) {
  if (isNull(cell)) return '';
  if (numberOf(cell) !== undefined) return cell.text;
  const text = (cell.datum.text ?? cell.datum.data ?? cell.text).replace(FORMULA, "'$&");
  return text === '' || /[",;\t\r\n]/.test(text) ? `"${text.replaceAll('"', '""')}"` : text;
}

export function saveCsv(name, columns, rows) {
  const lines = [columns.map(textCell), ...rows].map((row) => `${row.map(field).join(',')}\r\n`);
  const address = URL.createObjectURL(new Blob([UTF8_MARK, ...lines], { type: 'text/csv' }));
  h('a', { href: address, download: name }).click();
  URL.revokeObjectURL(address);
}
