// Shows the page that the address names, as in #entity?branch=main&id=root.
import { session } from './lib/api.js';
import { h, link } from './lib/dom.js';
import { activity } from './pages/activity.js';
import { branches } from './pages/branches.js';
import { commit, diff } from './pages/diff.js';
import { entity } from './pages/entity.js';
import { jobs } from './pages/jobs.js';
import { nodes, shards, usage } from './pages/lists.js';
import { log } from './pages/log.js';
import { overview } from './pages/overview.js';
import { query } from './pages/query.js';
import { signIn } from './pages/signin.js';

const PAGES = new Map([
  ['overview', ['Overview', overview]],
  ['nodes', ['Nodes', nodes]],
  ['shards', ['Shards', shards]],
  ['branches', ['Branches', branches]],
  ['usage', ['Usage', usage]],
  ['activity', ['Activity', activity]],
  ['query', ['Query', query]],
  ['entity', ['Entity', entity]],
  ['log', ['Log', log]],
  ['diff', ['Diff', diff]],
  ['jobs', ['Collection and sync', jobs]],
]);

/** Reached only by links. */
const WITHOUT_TABS = new Map([['commit', ['Commit', commit]]]);

const signOut = document.querySelector('#sign-out');
let visit = new AbortController();

function tab(name, current) {
  const anchor = link(PAGES.get(name)[0], name);
  anchor.ariaCurrent = name === current ? 'page' : null;
  return anchor;
}

function show() {
  visit.abort();
  visit = new AbortController();
  const [asked, ...query] = location.hash.slice(1).split('?');
  const name = PAGES.has(asked) || WITHOUT_TABS.has(asked) ? asked : 'overview';
  const params = Object.fromEntries(new URLSearchParams(query.join('?')));
  const [title, page] = session.isOpen() ? (PAGES.get(name) ?? WITHOUT_TABS.get(name)) : ['Sign in', signIn];
  const tabs = session.isOpen() ? [...PAGES.keys()].map((each) => tab(each, name)) : [];

  document.title = `${title} · Branchgraph`;
  signOut.hidden = !session.isOpen();
  document.querySelector('nav').replaceChildren(...tabs);
  document.querySelector('main').replaceChildren(h('div.stack', page(params, visit.signal)));
}

signOut.onclick = () => session.close();
session.onChange = show;
addEventListener('hashchange', show);
show();
