// The progress of garbage collection, and of the syncs that this cluster receives.
import { call } from '../lib/api.js';
import { fill, h, link } from '../lib/dom.js';
import { count, counted, duration, time } from '../lib/format.js';
import { Table, numberColumn, textColumn } from '../lib/table.js';
import { badge, card, empty, facts, failure, live, progress } from '../lib/widgets.js';

const PAUSE_MILLIS = 3000;
const PHASES = ['QUEUED', 'SCANNING', 'MARKING', 'SWEEPING', 'PRUNING', 'DONE'];
const RUN_TONES = { PUBLISHED: 'good', INCOMPLETE: 'busy', EARLY: 'warn', REFUSED: 'bad' };

const runState = (run) => run.status?.state ?? 'INCOMPLETE';

const INCOMING_COLUMNS = [
  textColumn('Mirror', (run) => run.name),
  textColumn('State', runState, (run) => badge(runState(run).toLowerCase(), RUN_TONES[runState(run)])),
  textColumn('Note', (run) => run.status?.reason ?? ''),
  numberColumn('Received', (run) => run.share, (share) => [progress(share), ` ${Math.floor(share * 100)}%`]),
  numberColumn('Chunks', (run) => run.chunks),
  numberColumn('Records', (run) => run.records),
];

const MIRROR_COLUMNS = [
  textColumn('Mirror', (mirror) => mirror.name, ({ name }) => link(name, 'entity', { branch: name })),
  textColumn('Shows the source at', (mirror) => time(mirror.sourceUnixMillis)),
  textColumn('Published', (mirror) => time(mirror.publishedUnixMillis)),
  textColumn('Stamp', (mirror) => mirror.stamp),
];

export const jobs = (params, signal) => [collection(signal), sync(signal)];

function collection(signal) {
  const passes = h('div.halves');
  return live(signal, passes, async () => {
    const { running, last, horizonUnixMillis } = await call('GetCollection');
    const horizon = horizonUnixMillis !== '0' && `History is pruned up to ${time(horizonUnixMillis)}`;
    fill(
      passes,
      card('Collection now', running?.dryRun && 'Dry run', running ? pass(running) : empty('No pass is running.')),
      card('Last collection', horizon, last ? pass(last) : empty('No pass has ended yet.')),
    );
    return PAUSE_MILLIS;
  });
}

function pass(figures) {
  const reached = PHASES.indexOf(figures.phase);
  const tone = (i) => (i === reached && figures.phase !== 'DONE' ? 'busy' : 'good');
  const swept = `${count(figures.branchesSwept)} of ${count(figures.branches)}`;
  return h(
    'div.stack',
    figures.problem
      ? failure(figures.problem)
      : h('div.badges', PHASES.map((phase, i) => badge(phase.toLowerCase(), i > reached ? 'plain' : tone(i)))),
    facts([
      ['Started', time(figures.startedUnixMillis)],
      ['Time taken', `${duration(figures.seconds * 1000)} on ${counted(figures.workers, 'node')}`],
      ['Went over', `${counted(figures.entities, 'entity', 'entities')}, ${counted(figures.links, 'link')}`],
      ['Branches swept', figures.branches ? [progress(figures.branchesSwept / figures.branches), ' ', swept] : swept],
      ['Collected', count(figures.collected)],
      ['Deferred', count(figures.deferred)],
      ['Rescued', count(figures.rescued)],
    ]),
  );
}

function sync(signal) {
  const incoming = new Table(INCOMING_COLUMNS, 'No sync is under way.');
  const mirrors = new Table(MIRROR_COLUMNS, 'No other cluster has synced to this one.');
  const cards = [card('Incoming syncs', null, incoming.element), card('Mirrors', null, mirrors.element)];
  return live(signal, cards, async () => {
    const reply = await call('GetSyncProgress');
    incoming.show(reply.incoming);
    mirrors.show(reply.mirrors);
    return PAUSE_MILLIS;
  });
}
