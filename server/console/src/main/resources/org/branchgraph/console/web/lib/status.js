// Follows the cluster's status, and judges its nodes and shards.
import { call } from './api.js';
import { percentile } from './format.js';
import { live } from './widgets.js';

export const HISTORY_MILLIS = 120_000;

const LAG_WARNING_MILLIS = 5000;
const WORST_FIRST = ['bad', 'warn', 'busy', 'good', 'plain'];
const NODE_TONES = { UP: 'good', DOWN: 'bad', DRAINING: 'warn', RETIRING: 'busy', RETIRED: 'plain' };

/** The figures of the last statuses, oldest first. */
export const samples = [];

export const sum = (rows, field) => rows.reduce((total, row) => total + Number(row[field]), 0);

export const shardName = (shard) => (shard.id === 0 ? 'catalog' : `shard ${shard.id}`);

export function judgeNode(node) {
  if (node.overloaded) return { label: 'overloaded', tone: 'warn' };
  if (node.state === 'UP' && node.trouble?.length) return { label: node.trouble.join(', '), tone: 'warn' };
  return { label: node.state.toLowerCase(), tone: NODE_TONES[node.state] };
}

export function judgeShard(shard) {
  if (!shard.leader) return { label: 'leaderless', tone: 'bad' };
  if (!shard.healthy) return { label: 'degraded', tone: 'warn' };
  if (shard.lagMillis > LAG_WARNING_MILLIS) return { label: 'lagging', tone: 'warn' };
  return shard.change ? { label: 'changing', tone: 'busy' } : { label: 'healthy', tone: 'good' };
}

export function worstFirst(rows, judge) {
  const rank = (row) => WORST_FIRST.indexOf(judge(row).tone);
  return rows.toSorted((a, b) => rank(a) - rank(b));
}

function record(status) {
  const at = performance.now();
  samples.push({
    at,
    commits: sum(status.shards, 'commitsPerSecond'),
    reads: sum(status.shards, 'readsPerSecond'),
    commitP50: percentile(status.commitLatency, 'p50'),
    commitP99: percentile(status.commitLatency, 'p99'),
    readP50: percentile(status.readLatency, 'p50'),
    readP99: percentile(status.readLatency, 'p99'),
    lag: Number(status.lagMillis),
  });
  while (samples[0].at < at - HISTORY_MILLIS) samples.shift();
}

/** Each status asks every node, so a larger cluster is asked less often. */
export const statusPause = (status) => Math.min(2000 + 4 * status.nodes.length, 6000);

export function liveStatus(signal, content, show) {
  return live(signal, content, async () => {
    const status = await call('GetStatus');
    const down = new Set(status.nodes.filter((node) => node.state === 'DOWN').map((node) => node.name));
    for (const shard of status.shards) shard.silent = shard.replicas.every((node) => down.has(node));
    record(status);
    show(status);
    return statusPause(status);
  });
}
