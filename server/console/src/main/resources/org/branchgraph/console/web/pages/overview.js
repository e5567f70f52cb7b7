// What is wrong, how fast the cluster runs, and every node and shard at a glance.
import { chart } from '../lib/chart.js';
import { h, href, patch } from '../lib/dom.js';
import { bytes, count, counted, duration, orNone } from '../lib/format.js';
import { judgeNode, judgeShard, liveStatus, samples, shardName, sum, worstFirst } from '../lib/status.js';
import { badge, card } from '../lib/widgets.js';

/** With more than this, each gets a dot instead of a tile. */
const TILES_MAX = 24;
const DOTS_MAX = 3000;

export function overview(params, signal) {
  const page = h('div.stack');
  return liveStatus(signal, page, (status) =>
    patch(page, verdict(status), charts(), h('div.halves', nodeMap(status), shardMap(status)), recent(status)),
  );
}

function verdict(status) {
  let [title, tone] = ['Healthy', 'good'];
  if (status.shards.every((shard) => shard.id === 0 || !shard.leader)) [title, tone] = ['Unavailable', 'bad'];
  else if (status.shards.some((shard) => !shard.leader)) [title, tone] = ['Partly unavailable', 'bad'];
  else if (!status.healthy || status.problems.length) [title, tone] = ['Needs attention', 'warn'];
  const summary = [
    counted(status.nodes.length, 'node'),
    `${counted(status.shards.length - 1, 'shard')} of ${counted(status.replicas, 'replica')}`,
    counted(status.branches, 'branch', 'branches'),
    `${bytes(sum(status.shards, 'bytes'))} of data`,
    `${duration(status.retentionMillis)} of history`,
  ];
  return h(
    `section.verdict.${tone}`,
    h('div', h('h1', title), h('span', summary.join(' · '))),
    status.problems.length > 0 && h('ul', status.problems.map((problem) => h('li', problem))),
  );
}

const recent = (status) =>
  status.recent.length > 0 && card('In the last day', null, status.recent.map((line) => h('p', line)));

function charts() {
  return h(
    'div.charts',
    chart('Commits', samples, count, [['commits', 'a second']]),
    chart('Commit latency', samples, duration, [['commitP99', 'p99'], ['commitP50', 'p50']]),
    chart('Shard reads', samples, count, [['reads', 'a second']]),
    chart('Read latency', samples, duration, [['readP99', 'p99'], ['readP50', 'p50']]),
    chart('Lag', samples, duration, [['lag', 'slowest replica']]),
  );
}

const nodeMap = (status) =>
  map('Nodes', 'nodes', status.nodes, judgeNode, (node) => [
    node.name,
    node.address,
    `leads ${node.leaders} of ${node.replicas}`,
    node.state === 'DOWN' ? 'does not answer' : `${count(node.commitsPerSecond)} commits/s`,
  ]);

const shardMap = (status) =>
  map('Shards and catalog', 'shards', status.shards, judgeShard, (shard) => [
    shardName(shard),
    `leader ${orNone(shard.leader)}`,
    `${count(shard.commitsPerSecond)} commits/s`,
  ]);

function map(title, page, rows, judge, describe) {
  const sorted = worstFirst(rows, judge);
  const legend = [...Map.groupBy(sorted, (row) => judge(row).label)].map(([label, group]) =>
    h('a', { href: href(page, { filter: `"${label}"` }) }, badge(`${count(group.length)} ${label}`, judge(group[0]).tone)),
  );
  const roomy = rows.length <= TILES_MAX;
  const marks = sorted.slice(0, DOTS_MAX).map((row) => {
    const [name, ...details] = describe(row);
    const { label, tone } = judge(row);
    return h(
      `a.${tone}`,
      { href: href(page, { filter: `"${name}"` }), title: [`${name}: ${label}`, ...details].join('\n') },
      roomy ? [h('b', name), details.map((detail) => h('span', detail))] : { tabindex: -1 },
    );
  });
  return card(title, legend, h(roomy ? 'div.tiles' : 'div.dots', marks));
}
