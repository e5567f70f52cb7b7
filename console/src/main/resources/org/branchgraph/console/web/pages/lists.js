// The tables of nodes and of shards, those in trouble first.
import { h } from '../lib/dom.js';
import { bytes, duration, orNone, percentile } from '../lib/format.js';
import { judgeNode, judgeShard, liveStatus, shardName, worstFirst } from '../lib/status.js';
import { Table, numberColumn, textColumn } from '../lib/table.js';
import { badge, card } from '../lib/widgets.js';

const stateColumn = (judge) =>
  textColumn('State', (row) => judge(row).label, (row) => badge(judge(row).label, judge(row).tone));

const LOAD_COLUMNS = [
  numberColumn('Data', (row) => row.bytes, bytes),
  numberColumn('Commits/s', (row) => row.commitsPerSecond),
  numberColumn('Reads/s', (row) => row.readsPerSecond),
];

const NODE_COLUMNS = [
  textColumn('Node', (node) => node.name),
  stateColumn(judgeNode),
  textColumn('Address', (node) => node.address),
  textColumn('Host', (node) => orNone(node.host)),
  textColumn('Zone', (node) => orNone(node.zone)),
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
