// A query that only reads, on one branch or many, with its rows as a table, a plot and a drawing.
import { call, listBranches, read, readableAt } from '../lib/api.js';
import { compareKeys, isNull, numberOf, rowsOf, textCell } from '../lib/cells.js';
import { saveCsv } from '../lib/csv.js';
import { fill, h, href } from '../lib/dom.js';
import { COLLATOR, count, counted, stampTime, visible } from '../lib/format.js';
import { hasLabels } from '../lib/labels.js';
import { drawNetwork } from '../lib/network.js';
import { plot } from '../lib/plot.js';
import { Table } from '../lib/table.js';
import { card, empty, later, paramsForm } from '../lib/widgets.js';

const DRAWN_MAX = 100;
const TIMEOUT_MILLIS = 14_000;
const BRANCHES_AT_ONCE = 6;
const VALUES_MAX = 1_000_000;

/** A column of nothing else may come from a misspelt name. */
const BLANKS = ['null', '0', '0.0', 'false', '[]'];

export function query({ branch = 'main', where, at, text }, signal) {
  const form = paramsForm('query', { branch, where, at }, 'Run', [
    ['branch', 'Branch', 'a name, or a glob such as night-*'],
    ['where', 'With the labels', 'any, or as in state=done'],
    ['at', 'At', 'a stamp, tag or time; empty for now'],
  ]);
  function onkeydown({ key, ctrlKey, metaKey }) {
    if (key === 'Enter' && (ctrlKey || metaKey)) form.requestSubmit();
  }
  const placeholder = 'MATCH p = ()-->() RETURN p LIMIT 25';
  const editor = h('textarea', { name: 'text', rows: 4, placeholder, spellcheck: false, onkeydown }, text);
  form.prepend(h('label.whole', 'Cypher', editor));
  const hint = 'Ctrl+Enter runs the query. Here it may only read.';
  const run = async () => show(await (/[*?[]/.test(branch) || where ? askMany(branch, where, at, text, signal) : ask(branch, at, text)), at, text, signal);
  return [form, text ? later(run) : empty(hint)];
}

async function ask(branch, at, text) {
  return askAt(await readableAt(branch, at), text);
}

async function askAt({ name, snapshot }, text) {
  const page = (await read(snapshot, { query: { text }, timeoutMillis: TIMEOUT_MILLIS })).query;
  if (page.problem) throw new Error(page.problem.message);
  const { columns, values, cursor } = page;
  return { name, columns, values, snapshots: [snapshot], rows: rowsOf(page), partial: cursor !== '0', about: `As of ${stampTime(snapshot.stamp)}` };
}

/** One branch that fails, as by being deleted meanwhile, fails the whole. */
async function askMany(glob, where, at, text, signal) {
  const listed = await listBranches('ListBranches', signal, where ? { withLabels: true } : {});
  const byName = new Map(listed.map((branch) => [branch.name, branch]));
  const { snapshots } = await call('Snapshots', { branches: [glob] });
  const isWanted = hasLabels(where ?? '');
  const chosen = snapshots.filter(({ name }) => byName.has(name) && isWanted(byName.get(name)));
  if (chosen.length === 0) throw new Error(`No branch that matches '${glob}' has those labels.`);
  chosen.sort((a, b) => COLLATOR.compare(a.name, b.name));

  function askOne({ name, snapshot: { stamp } }) {
    const { id, generation } = byName.get(name);
    const asked = at ? ask(name, at, text) : askAt({ name, snapshot: { branch: id, generation, stamp } }, text);
    return asked.catch((error) => Promise.reject(new Error(`On ${name}: ${error.message}`)));
  }

  const results = [];
  for (let values = 0; results.length < chosen.length && values < VALUES_MAX && !signal.aborted; ) {
    const next = await Promise.all(chosen.slice(results.length, results.length + BRANCHES_AT_ONCE).map(askOne));
    for (const { name, columns, rows, partial, snapshots: itsSnapshots, values: own } of next) {
      results.push({ columns, partial, snapshots: itsSnapshots, rows: rows.map((row) => [textCell(name), ...row]) });
      values += own.length;
    }
  }
  const whole = results.length === chosen.length;
  return {
    columns: ['branch', ...results[0].columns],
    rows: results.flatMap((result) => result.rows),
    snapshots: results.flatMap((result) => result.snapshots),
    values: [],
    partial: !whole || results.some((result) => result.partial),
    about: `From ${whole ? '' : `${count(results.length)} of `}${counted(chosen.length, 'branch', 'branches')}`,
  };
}

/** The names that the query reads, and that none of the snapshots has. */
async function warningsOf(text, snapshots, signal) {
  let shared = null;
  for (const snapshot of snapshots) {
    if (shared?.length === 0 || signal.aborted) return [];
    const { values } = (await read(snapshot, { query: { warningsOf: text }, timeoutMillis: TIMEOUT_MILLIS })).query;
    const own = values.map((datum) => datum.text);
    shared = shared?.filter((each) => own.includes(each)) ?? own;
  }
  return shared;
}

/** The result of many branches has no name, and its first column has theirs. */
function show({ name, columns, rows, values, partial, about, snapshots }, at, text, signal) {
  const hrefOf = (id, row) => href('entity', { branch: name ?? row[0].datum.text, id, at });
  const table = new Table(columns.map((title, i) => column(title, i, rows, hrefOf)), 'No rows.');
  const onclick = () => saveCsv(partial ? 'first-rows.csv' : 'rows.csv', columns, rows);
  const save = rows.length > 0 && h('button.save', { onclick }, partial ? 'Save these as CSV' : 'Save as CSV');
  const title = `${partial ? 'The first ' : ''}${counted(rows.length, 'row')}`;
  const notes = h('div');
  if (columns.some((_, i) => rows.every((row) => BLANKS.includes(row[i].text)))) {
    // They are only advice, so the rows stand if they cannot be had.
    warningsOf(text, snapshots, signal).then((all) => fill(notes, all.map((each) => h('p.muted', `Warning: ${visible(each)}.`))), () => {});
  }
  return [notes, drawing(values, hrefOf), plot(columns, rows, !name, partial), card(title, [about, save], table.show(rows, partial))];
}

function column(title, i, rows, hrefOf) {
  const text = (row) => row[i].text;
  const numeric = rows.every((row) => numberOf(row[i]) !== undefined || isNull(row[i]));
  const show = (row) =>
    row[i].datum.entity ? h('a', { href: hrefOf(row[i].datum.entity.id, row) }, text(row)) : h('code', text(row));
  return { title, key: (row) => row[i].key, compare: compareKeys, text, numeric, show: numeric ? text : show };
}

function drawing(values, hrefOf) {
  const links = values.flatMap(({ link }) => link ?? []);
  const ids = new Set(values.flatMap(({ entity, link }) => entity?.id ?? (link ? [link.source, link.target] : [])));
  if (ids.size === 0) return null;
  const aside = ids.size > DRAWN_MAX && `The first ${DRAWN_MAX} of ${count(ids.size)} entities`;
  return card('Drawing', aside, h('div.canvas', drawNetwork([...ids].slice(0, DRAWN_MAX), links, hrefOf)));
}
