// The progress of garbage collection, and of the syncs that this cluster sends and receives.
import { call } from '../lib/api.js';
import { h, link, patch } from '../lib/dom.js';
import { count, counted, duration, time } from '../lib/format.js';
import { statusPause, sum } from '../lib/status.js';
import { Table, numberColumn, textColumn } from '../lib/table.js';
import { badge, card, empty, facts, failure, live, progress } from '../lib/widgets.js';

const PAUSE_MILLIS = 3000;
/** A sync without a chunk for so long has lost its command, or waits for more files. */
const STALLED_MILLIS = 30_000;
const PHASES = ['QUEUED', 'SCANNING', 'MARKING', 'SWEEPING', 'PRUNING', 'DONE'];
const RUN_TONES = { PUBLISHED: 'good', INCOMPLETE: 'busy', STALLED: 'warn', EARLY: 'warn', REFUSED: 'bad' };

function runState(run) {
  const state = run.status?.state ?? 'INCOMPLETE';
  return state === 'INCOMPLETE' && run.idleMillis > STALLED_MILLIS ? 'STALLED' : state;
}

const INCOMING_COLUMNS = [
  textColumn('Mirror', (run) => run.name),
  textColumn('State', runState, (run) => badge(runState(run).toLowerCase(), RUN_TONES[runState(run)])),
  textColumn('Note', (run) => run.status?.reason ?? ''),
  numberColumn('Received', (run) => run.share, (share) => [progress(share), ` ${Math.floor(share * 100)}%`]),
  numberColumn('Last chunk', (run) => run.idleMillis, (millis) => `${duration(millis)} ago`),
  numberColumn('Chunks', (run) => run.chunks),
  numberColumn('Records', (run) => run.records),
];

const MIRROR_COLUMNS = [
  textColumn('Mirror', (mirror) => mirror.name, ({ name }) => link(name, 'entity', { branch: name })),
  textColumn('Shows the source at', (mirror) => time(mirror.sourceUnixMillis)),
  textColumn('Published', (mirror) => time(mirror.publishedUnixMillis)),
  textColumn('Stamp', (mirror) => mirror.stamp),
];

const PARTNER_COLUMNS = [
  textColumn('Partner', (partner) => partner.id),
  numberColumn('Branches', (partner) => partner.branches),
  textColumn('Newest snapshot sent', (partner) => time(partner.newestUnixMillis)),
];

export const jobs = (params, signal) => [collection(signal), sending(signal), receiving(signal)];

function collection(signal) {
  const passes = h('div.halves');
  return live(signal, passes, async () => {
    const { running, last, horizonUnixMillis } = await call('GetCollection');
    const horizon = horizonUnixMillis !== '0' && `History is pruned up to ${time(horizonUnixMillis)}`;
    patch(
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

function sending(signal) {
  const state = h('p');
  const partners = new Table(PARTNER_COLUMNS, 'This cluster keeps no snapshots for a partner.');
  return live(signal, card('Outgoing syncs', null, state, partners.element), async () => {
    const status = await call('GetStatus');
    patch(state, sent(status.syncSentAgoMillis));
    partners.show((await call('ListPartners')).partners);
    return statusPause(status);
  });
}

function sent(agoMillis) {
  if (agoMillis === undefined) return 'No node has sent a chunk since it started.';
  const last = `The last chunk was sent ${duration(agoMillis)} ago.`;
  return agoMillis > STALLED_MILLIS ? last : [badge('sending', 'busy'), ` A sync or export is under way, or has just ended. ${last}`];
}

function receiving(signal) {
  const total = h('span');
  const incoming = new Table(INCOMING_COLUMNS, 'No sync is arriving.');
  const mirrors = new Table(MIRROR_COLUMNS, 'No other cluster has synced to this one.');
  const cards = [card('Incoming syncs', total, incoming.element), card('Mirrors', null, mirrors.element)];
  return live(signal, cards, async () => {
    const reply = await call('GetSyncProgress');
    patch(total, reply.incoming.length > 0 && overall(reply.incoming));
    incoming.show(reply.incoming);
    mirrors.show(reply.mirrors);
    return PAUSE_MILLIS;
  });
}

const overall = (runs) =>
  `${counted(sum(runs, 'records'), 'record')} received; ${Math.floor((100 * sum(runs, 'share')) / runs.length)}% of ${counted(runs.length, 'unfinished run')}`;
