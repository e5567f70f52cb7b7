// The tree of forks. Only the part that is open gets drawn.
import { listBranches } from '../lib/api.js';
import { fill, h, link } from '../lib/dom.js';
import { COLLATOR, count, counted, stampTime, time, visible } from '../lib/format.js';
import { hasLabels, labelTexts } from '../lib/labels.js';
import { badge, card, empty, later, matcher, searchBox } from '../lib/widgets.js';

const AT_ONCE = 50;
const OPEN_AT_FIRST_MAX = 60;

/** Stands for the parent of branches that are no forks, or whose parents are deleted. */
const TOP = null;

export function branches(params, signal) {
  return later(async () => {
    const all = (await listBranches('ListBranches', signal, { withLabels: true })).sort((a, b) => COLLATOR.compare(a.name, b.name));
    const ids = new Set(all.map((branch) => branch.id));
    const forks = Map.groupBy(all, ({ parentId }) => (ids.has(parentId) ? parentId : TOP));
    const tree = h('div.tree');
    const search = searchBox('Find a name or label', 'branch', '', draw);

    function draw() {
      const wanted = search.value.trim();
      const matches = matcher(wanted);
      const hasAll = /^[^,=]+=.*,.*=/.test(wanted) ? hasLabels(wanted) : () => false;
      const found = all.filter((branch) => matches(branch.name) || labelTexts(branch).some(matches) || hasAll(branch));
      const depth = all.length <= OPEN_AT_FIRST_MAX ? Infinity : 1;
      if (found.length === 0) fill(tree, empty('No branch has such a name or label.'));
      else fill(tree, wanted ? level(found, forks, 0) : level(forks.get(TOP), forks, depth));
    }

    draw();
    return card('Branches', counted(all.length, 'branch', 'branches'), h('div.tools', search), tree);
  });
}

/** Branches with forks come first, or thousands of leaves would hide them. */
function level(siblings, forks, openDepth) {
  const waiting = siblings.toSorted((a, b) => forks.has(b.id) - forks.has(a.id));
  const button = h('button', { onclick: extend });
  const more = h('li', h('div.row', button));
  const list = h('ul', more);
  function extend() {
    more.before(...waiting.splice(0, AT_ONCE).map((branch) => item(branch, forks, openDepth)));
    button.textContent = `Show more (${count(waiting.length)} left)`;
    if (waiting.length === 0) more.remove();
  }
  extend();
  return list;
}

function item(branch, forks, openDepth) {
  const children = forks.get(branch.id);
  const below = h('div');
  const toggle = children && h('button.toggle', { onclick: flip }, counted(children.length, 'fork'));
  function flip() {
    const open = !below.hasChildNodes();
    toggle.ariaExpanded = open;
    fill(below, open && level(children, forks, openDepth - 1));
  }
  if (children && openDepth > 0) flip();
  return h('li', row(branch, toggle), below);
}

function row({ name, parent, forkedAt, mirror, writers, expiresUnixMillis, labels }, toggle) {
  return h(
    'div.row',
    h('b', link(name, 'entity', { branch: name })),
    toggle,
    mirror && badge('mirror', 'busy'),
    labelTexts({ labels }).map((text) => badge(visible(text))),
    writers.length > 0 && badge(`writers: ${writers.join(', ')}`),
    expiresUnixMillis !== '0' && badge(`expires ${time(expiresUnixMillis)}`, 'warn'),
    parent && [
      h('span.muted.push', { title: `stamp ${forkedAt}` }, `forked from ${parent}, ${stampTime(forkedAt)}`),
      link('Changes', 'diff', { to: name }),
    ],
    !parent && h('span.push'),
    link('Log', 'log', { branch: name }),
  );
}
