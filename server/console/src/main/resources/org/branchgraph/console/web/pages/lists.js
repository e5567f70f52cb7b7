// The tables of nodes and of shards, those in trouble first, and of what branches have written.
import { listBranches } from '../lib/api.js';
import { h, link } from '../lib/dom.js';
import { bytes, duration, orNone, percentile, time } from '../lib/format.js';
import { judgeNode, judgeShard, liveStatus, shardName, worstFirst } from '../lib/status.js';
import { Table, numberColumn, textColumn } from '../lib/table.js';
import { badge, card, later } from '../lib/widgets.js';

const stateColumn = (judge) =>
  textColumn('State', (row) => judge(row).label, (row) => badge(judge(row).label, judge(row).tone));

/** Nothing is known of a node that does not answer, or of a shard none of whose replicas does. */
const figure = (field) => (row) => (row.state === 'DOWN' || row.silent ? null : row[field]);

const LOAD_COLUMNS = [
  numberColumn('Data', figure('bytes'), bytes),
  numberColumn('Commits/s', figure('commitsPerSecond')),
  numberColumn('Reads/s', figure('readsPerSecond')),
];

const NODE_COLUMNS = [
  textColumn('Node', (node) => node.name),
  stateColumn(judgeNode),
  textColumn('Address', (node) => node.address),
  textColumn('Host', (node) => orNone(node.host)),
  textColumn('Zone', (node) => orNone(node.zone)),
  textColumn('Release', (node) => orNone(node.release)),
  numberColumn('Replicas', (node) => node.replicas),
  numberColumn('Leads', (node) => node.leaders),
  ...LOAD_COLUMNS,
  numberColumn('Commit p99', (node) => percentile(node.commitLatency, 'p99'), duration),
  numberColumn('Read p99', (node) => percentile(node.readLatency, 'p99'), duration),
];

const replicaBadges = (shard) =>
  h('span.badges', shard.replicas.map((node) =>
    shard.behind.includes(node) ? badge(`${node} behind`, 'warn') : badge(node)));

const SHARD_COLUMNS = [
  textColumn('Shard', shardName),
  stateColumn(judgeShard),
  textColumn('Leader', (shard) => orNone(shard.leader)),
  textColumn('Replicas', (shard) => shard.replicas.join(' '), replicaBadges),
  textColumn('Change', (shard) => orNone(shard.change)),
  numberColumn('Lag', (shard) => shard.lagMillis, duration),
  ...LOAD_COLUMNS,
];

const list = (title, field, columns, judge) => (params, signal) => {
  const table = new Table(columns, 'There are none yet.', params.filter);
  return liveStatus(signal, card(title, 'Those in trouble come first', table.element), (status) =>
    table.show(worstFirst(status[field], judge)),
  );
};

export const nodes = list('Nodes', 'nodes', NODE_COLUMNS, judgeNode);
export const shards = list('Shards', 'shards', SHARD_COLUMNS, judgeShard);

const USAGE_COLUMNS = [
  textColumn('Branch', (row) => row.name, ({ name, partial }) =>
    [link(name, 'entity', { branch: name }), partial && [' ', badge('a shard did not answer', 'warn')]]),
  textColumn('Owner', (row) => orNone(row.owner)),
  textColumn('Last write', (row) => time(row.lastWriteUnixMillis)),
  numberColumn('Data', (row) => row.bytes, bytes),
  numberColumn('Commits', (row) => row.commits),
  numberColumn('Commits/s', (row) => row.commitsPerSecond),
];

export const usage = (params, signal) =>
  later(async () => {
    const rows = await listBranches('ListUsage', signal);
    rows.sort((a, b) => b.commitsPerSecond - a.commitsPerSecond || b.commits - a.commits);
    const table = new Table(USAGE_COLUMNS, 'There are none yet.', params.filter);
    return card('What each branch has written', 'The busiest come first', table.show(rows));
  });
