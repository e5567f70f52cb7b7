// A table that filters, sorts and pages, so that it draws few rows however many it holds.
import { h, patch } from './dom.js';
import { COLLATOR, count } from './format.js';
import { empty, matcher, remember, remembered, searchBox } from './widgets.js';

const PAGE_ROWS = 50;

export const textColumn = (title, key, show = key) => ({ title, key, show });

export const numberColumn = (title, key, format = count) => ({
  title,
  key,
  show: (row) => format(key(row)),
  numeric: true,
});

/** Keys may be numbers, BigInts or their texts. Null is the least, and NaN the greatest. */
function compareNumbers(...keys) {
  const [a, b] = keys.map((key) => (typeof key === 'string' ? Number(key) : key));
  const rank = (key) => (key == null ? -1 : Number(Number.isNaN(key)));
  return rank(a) - rank(b) || (a > b) - (a < b);
}

/**
 * A column sorts by its `key`, with its own `compare` if it has one. The filter searches its `text`,
 * which may be several, if it has that, and else its key.
 */
export class Table {
  #columns;
  #key;
  #none;
  #rows = [];
  #partial = false;
  #page;
  #order;
  #search;
  #grid = h('div.scroll');
  #pager = h('div.pager');
  #tools;

  constructor(columns, none, filter = '') {
    this.#columns = columns;
    this.#none = none;
    const titles = columns.map((column) => column.title).join();
    this.#key = `view of ${titles}`;
    ({ page: this.#page = 0, order: this.#order = null } = remembered(this.#key) ?? {});
    this.#search = searchBox('Filter', titles, filter, () => this.#choose(0));
    this.#tools = h('div.tools', this.#search, this.#pager);
    this.element = h('div', this.#tools, this.#grid);
  }

  /** Partial rows are those loaded so far. */
  show(rows, partial = false) {
    this.#partial = partial;
    this.#rows = rows;
    this.#turnTo(this.#page);
    return this.element;
  }

  #choose(page) {
    this.#turnTo(page);
    remember(this.#key, { page: this.#page, order: this.#order });
  }

  #turnTo(page) {
    const rows = this.#selected();
    const last = Math.max(0, Math.ceil(rows.length / PAGE_ROWS) - 1);
    this.#page = Math.min(page, last);
    const first = this.#page * PAGE_ROWS;
    const shown = rows.slice(first, first + PAGE_ROWS);
    const turn = (label, to) =>
      h('button', { onclick: () => this.#choose(to) }, (to < 0 || to > last) && { disabled: '' }, label);

    this.#tools.hidden = this.#rows.length <= 10 && !this.#search.value;
    patch(
      this.#pager,
      this.#partial && h('span.muted', `The filter searches only the ${count(this.#rows.length)} loaded`),
      last > 0 && [
        h('span.muted', `${count(first + 1)}–${count(first + shown.length)} of ${count(rows.length)}`),
        turn('Previous', this.#page - 1),
        turn('Next', this.#page + 1),
      ],
    );
    patch(this.#grid, shown.length ? this.#table(shown) : empty(this.#absence()));
  }

  #absence() {
    if (this.#partial) return 'None among those loaded so far.';
    return this.#rows.length ? 'Nothing matches the filter.' : this.#none;
  }

  #selected() {
    const matches = matcher(this.#search.value);
    const hasTexts = this.#columns.some((column) => !column.numeric);
    const texts = this.#columns.filter((column) => column.text || !column.numeric || !hasTexts);
    const found = (row) => texts.some(({ key, text = key }) => [text(row)].flat().some(matches));
    const rows = this.#rows.filter((row) => !this.#search.value || found(row));
    if (!this.#order) return rows;
    const { index, sign } = this.#order;
    const { key, numeric, compare = numeric ? compareNumbers : COLLATOR.compare } = this.#columns[index];
    return rows.sort((a, b) => sign * compare(key(a), key(b)));
  }

  #table(rows) {
    const cell = (column, row) => h(column.numeric ? 'td.number' : 'td', column.show(row));
    return h(
      'table',
      h('thead', h('tr', this.#columns.map((column, index) => this.#heading(column, index)))),
      h('tbody', rows.map((row) => h('tr', this.#columns.map((column) => cell(column, row))))),
    );
  }

  #heading(column, index) {
    const sign = this.#order?.index === index ? this.#order.sign : 0;
    const onclick = () => {
      this.#order = { index, sign: -sign || (column.numeric ? -1 : 1) };
      this.#choose(0);
    };
    return h(
      column.numeric ? 'th.number' : 'th',
      sign !== 0 && { 'aria-sort': sign > 0 ? 'ascending' : 'descending' },
      h('button', { onclick }, column.title),
    );
  }
}
