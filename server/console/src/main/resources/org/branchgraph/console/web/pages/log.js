// A branch's commits, newest first, fetched a part at a time.
import { call } from '../lib/api.js';
import { fill, h, link } from '../lib/dom.js';
import { orNone, time, visible } from '../lib/format.js';
import { Table, textColumn } from '../lib/table.js';
import { card, failure, later, paramsForm, remember, remembered } from '../lib/widgets.js';

const COMMITS_AT_ONCE = 100;
const LOADED = 'commits loaded';

export function log(params, signal) {
  const form = paramsForm('log', params, 'Show', [
    ['branch', 'Branch', 'main'],
    ['author', 'By', 'anyone'],
    ['id', 'Entity', 'any'],
  ]);
  return [form, later(() => commits(params, signal))];
}

async function commits({ branch = 'main', author, id }, signal) {
  const changes = ({ stamp }) => link(stamp, 'commit', { branch, stamp });
  const columns = [
    textColumn('Commit', (commit) => commit.stamp, changes),
    textColumn('When', (commit) => time(commit.unixMicros / 1000)),
    textColumn('By', (commit) => orNone(commit.author)),
    textColumn('Message', (commit) => orNone(visible(commit.message))),
    textColumn('Merged from', (commit) => orNone(commit.mergedFrom)),
  ];
  const table = new Table(columns, 'There is none within retention.');
  const tools = h('div.tools');
  const found = [];
  const first = { branch, author, id, limit: COMMITS_AT_ONCE };
  let rest = first;
  let beforeRebase = false;

  /** The commits from before a rebase go all at once, when retention has passed them. */
  function unlessForgotten(error) {
    if (beforeRebase && error.code === 'EXPIRED') return { commits: [] };
    throw error;
  }

  async function extend(enough) {
    while (rest && found.length < enough && !signal.aborted) {
      const page = await call('Log', rest).catch(unlessForgotten);
      found.push(...page.commits);
      const earlier = Number(page.earlierUntil) > 0 && { ...first, until: page.earlierUntil };
      beforeRebase ||= Boolean(earlier);
      rest = page.rest ?? earlier;
    }
    table.show(found, Boolean(rest));
    fill(tools, rest && h('button', { onclick }, 'Load more'));
  }

  function onclick({ target: button }) {
    fill(tools);
    remember(LOADED, found.length + COMMITS_AT_ONCE);
    extend(found.length + COMMITS_AT_ONCE).catch((error) => fill(tools, button, failure(error.message)));
  }

  await extend(remembered(LOADED) ?? COMMITS_AT_ONCE);
  return [card(`Commits of ${branch}`, null, table.element), tools];
}
