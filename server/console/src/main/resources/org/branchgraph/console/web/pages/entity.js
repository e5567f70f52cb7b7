// One entity: its props, its neighbourhood and its history, all as of one snapshot.
import { call, read, readableAt } from '../lib/api.js';
import { fieldsColumn, kindBadge, kindOf } from '../lib/changes.js';
import { h, href, link } from '../lib/dom.js';
import { count, orNone, stampTime, time, value, visible } from '../lib/format.js';
import { drawNeighbourhood } from '../lib/neighbourhood.js';
import { Table, textColumn } from '../lib/table.js';
import { badge, card, empty, facts, later, paramsForm } from '../lib/widgets.js';

const LINKS_MAX = 500;
const REVISIONS_MAX = 20;

export function entity({ branch = 'main', id, at }) {
  const form = paramsForm('entity', { branch, id, at }, 'Show', [
    ['branch', 'Branch'],
    ['id', 'Entity id', 'empty for a sample'],
    ['at', 'At', 'a stamp, tag or time; empty for now'],
  ]);
  const content = later(async () => {
    const { name, snapshot } = await readableAt(branch, at);
    const hrefOf = (other) => href('entity', { branch, id: other, at });
    const place = { name, snapshot, hrefOf };
    return id ? details(place, id) : sample(place);
  });
  return [form, content];
}

const idColumn = (title, key, { hrefOf }) =>
  textColumn(title, key, (row) => h('a', { href: hrefOf(key(row)) }, visible(key(row))));

const propsColumn = textColumn(
  'Props',
  (row) => row.props.map((prop) => `${visible(prop.name)} ${value(prop.value)}`).join(', '),
  (row) => h('div.excerpt.muted', propsColumn.key(row)),
);

async function sample(place) {
  let entities = { cursor: '' };
  do {
    ({ entities } = await read(place.snapshot, { scan: { cursor: entities.cursor } }));
  } while (entities.found.length === 0 && entities.cursor);
  const columns = [idColumn('Id', (row) => row.id, place), textColumn('Type', (row) => visible(row.type)), propsColumn];
  const table = new Table(columns, 'This branch is empty.');
  return card(
    `Entities in ${place.name}`,
    entities.cursor && 'A sample; enter an id to see any other',
    table.show(entities.found.map((found) => found.entity), entities.cursor !== ''),
  );
}

async function linksOf({ snapshot }, id, incoming) {
  const links = [];
  let cursor = '';
  do {
    const limit = LINKS_MAX - links.length;
    const page = (await read(snapshot, { links: { id, incoming, cursor, limit } })).links;
    links.push(...page.links);
    cursor = page.cursor;
  } while (cursor && links.length < LINKS_MAX);
  return { links, more: cursor !== '' };
}

async function details(place, id) {
  const [{ entity: found }] = (await read(place.snapshot, { get: { ids: [id] } })).entities.found;
  if (!found) {
    return [card(id, null, empty(`There is no such entity in ${place.name}.`)), history(place, id)];
  }
  const [incoming, outgoing] = await Promise.all([true, false].map((way) => linksOf(place, id, way)));
  const props = found.props.map((prop) => [visible(prop.name), h('code', value(prop.value))]);
  const { stamp } = place.snapshot;
  return [
    h(
      'div.sidebar',
      card(
        id,
        found.type && badge(visible(found.type), 'busy'),
        props.length ? facts(props) : empty('No props.'),
        h('p.muted.stamp', `As of ${stampTime(stamp)}, stamp `, link(stamp, 'entity', { branch: place.name, id, at: stamp })),
      ),
      card(
        'Neighbourhood',
        `${tally(incoming)} in, ${tally(outgoing)} out`,
        drawNeighbourhood(id, incoming, outgoing, place.hrefOf),
      ),
    ),
    history(place, id),
    h('div.halves', linkTable('Links in', 'source', incoming, place), linkTable('Links out', 'target', outgoing, place)),
  ];
}

const tally = ({ links, more }) => `${count(links.length)}${more ? '+' : ''}`;

function linkTable(title, end, { links, more }, place) {
  const columns = [
    idColumn(end === 'source' ? 'Source' : 'Target', (row) => row[end], place),
    textColumn('Type', (row) => visible(row.type)),
    textColumn('Key', (row) => visible(row.key)),
    propsColumn,
  ];
  return card(title, more && `The first ${count(links.length)}`, new Table(columns, 'None.').show(links, more));
}

function history({ name, snapshot }, id) {
  const columns = [
    textColumn('When', (row) => time(row.unixMillis), (row) =>
      link(time(row.unixMillis), 'entity', { branch: name, id, at: row.stamp })),
    textColumn('Branch', (row) => row.branch),
    textColumn('By', (row) => orNone(row.author)),
    textColumn('Change', (row) => kindOf(row.change), (row) =>
      [kindBadge(row.change), row.folded && [' ', badge('may fold earlier commits')]]),
    fieldsColumn((row) => row.change),
  ];
  return later(async () => {
    const before = String(BigInt(snapshot.stamp) + 1n);
    const { revisions, more } = await call('History', { branch: name, id, before, limit: REVISIONS_MAX });
    const table = new Table(columns, 'No changes are stored.');
    return card('History', more && `The latest ${REVISIONS_MAX}`, table.show(revisions, more));
  });
}
