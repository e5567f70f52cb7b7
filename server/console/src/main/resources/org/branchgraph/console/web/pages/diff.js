// What differs between two snapshots, fetched a part at a time.
import { call, snapshotOf } from '../lib/api.js';
import { fieldsColumn, kindBadge, kindOf } from '../lib/changes.js';
import { fill, h, link } from '../lib/dom.js';
import { counted, orNone, stampTime, time, visible } from '../lib/format.js';
import { Table, textColumn } from '../lib/table.js';
import { card, empty, facts, failure, later, paramsForm } from '../lib/widgets.js';

const CHANGES_AT_ONCE = 1000;
const WHEN = 'a stamp, tag or time; empty for now';

export function diff(params, signal) {
  const form = paramsForm('diff', params, 'Compare', [
    ['from', 'From branch', 'where the other was forked'],
    ['fromAt', 'At', WHEN],
    ['to', 'To branch'],
    ['toAt', 'At', WHEN],
  ]);
  const hint = 'Name a fork under "To branch" to see its changes, or name any two branches.';
  return [form, params.to ? later(() => compare(params, signal)) : empty(hint)];
}

/** Who made a commit and why, and what it changed. */
export const commit = ({ branch = 'main', stamp }, signal) =>
  later(async () => {
    const made = await call('GetCommit', { branch, stamp, takesSnapshots: true });
    const at = async (when) => (await snapshotOf(branch, when)).snapshot;
    const [base, target] = made.before ? [made.before, made.after] : [await at(made.stampBefore), await at(stamp)];
    const about = [
      ['When', time(made.unixMicros / 1000)],
      ['By', orNone(made.author)],
      ['Message', orNone(visible(made.message))],
      made.mergedFrom && ['Merged from', made.mergedFrom],
      made.mergedAuthors?.length && ['With work by', made.mergedAuthors.join(', ')],
    ];
    const place = { branch, at: made.before ? '' : stamp };
    return [card(`Commit ${stamp}`, branch, facts(about.filter(Boolean))), await changes(base, target, place, signal)];
  });

async function compare({ from, fromAt, to, toAt }, signal) {
  const target = await snapshotOf(to, toAt);
  const base = from || fromAt ? (await snapshotOf(from ?? to, fromAt)).snapshot : target.ancestors[0];
  if (!base) throw new Error(`'${to}' is no fork. Name a branch or a time to compare it with.`);
  return changes(base, target.snapshot, { branch: to, at: toAt }, signal);
}

/** Entities lead to their pages at `place`. */
async function changes(base, target, place, signal) {
  const entityLink = (id) => link(visible(id), 'entity', { ...place, id });
  const tables = { entities: entityTable(entityLink), links: linkTable(entityLink) };
  const found = { entities: [], links: [] };
  const size = () => found.entities.length + found.links.length;
  const summary = h('div.tools');
  const notice = h('div');
  let range = {};

  async function extend() {
    const enough = size() + CHANGES_AT_ONCE;
    while (range && size() < enough && !signal.aborted) {
      const page = await call('Diff', { from: base, to: target, range, limit: CHANGES_AT_ONCE });
      found.entities.push(...page.entities);
      found.links.push(...page.links);
      range = page.rest;
    }
    tables.entities.show(found.entities, Boolean(range));
    tables.links.show(found.links, Boolean(range));
    const tally = `${counted(found.entities.length, 'entity', 'entities')} and ${counted(found.links.length, 'link')} differ`;
    fill(
      summary,
      h('h1', range ? `${tally} so far` : tally),
      range && h('button', { onclick }, 'Load more'),
      h('span.muted.push', `From ${stampTime(base.stamp)} to ${stampTime(target.stamp)}`),
    );
  }

  function onclick({ target: button }) {
    button.disabled = true;
    fill(notice);
    extend().catch((error) => {
      fill(notice, failure(error.message));
      button.disabled = false;
    });
  }

  await extend();
  if (size() === 0) return empty('There is no difference.');
  return [summary, notice, card('Entities', null, tables.entities.element), card('Links', null, tables.links.element)];
}

const KIND = textColumn('Change', kindOf, kindBadge);
const FIELDS = fieldsColumn((change) => change);

function entityTable(entityLink) {
  const id = textColumn('Entity', (change) => change.id, (change) => entityLink(change.id));
  return new Table([KIND, id, FIELDS], 'None.');
}

function linkTable(entityLink) {
  const part = (name) => (change) => (change.after ?? change.before)[name];
  const end = (title, name) => textColumn(title, part(name), (change) => entityLink(part(name)(change)));
  const columns = [
    end('Source', 'source'),
    textColumn('Type', (change) => visible(part('type')(change))),
    end('Target', 'target'),
    textColumn('Key', (change) => visible(part('key')(change))),
  ];
  return new Table([KIND, ...columns, FIELDS], 'None.');
}
