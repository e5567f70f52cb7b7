// Calls the node that served the page. 64-bit numbers come and go as strings.
import { isoTime } from './format.js';

const TIMEOUT_MILLIS = 20_000;

/** The token lasts as long as the tab, and travels only in a header. */
export const session = {
  refusal: '',
  onChange() {},
  isOpen: () => sessionStorage.getItem('token') !== null,
  open(token) {
    sessionStorage.setItem('token', token);
    this.onChange();
  },
  close(refusal = '') {
    sessionStorage.removeItem('token');
    this.refusal = refusal;
    this.onChange();
  },
};

export async function call(name, request = {}) {
  const token = sessionStorage.getItem('token');
  const response = await fetch(`api/${name}`, {
    method: 'POST',
    headers: { Authorization: `Bearer ${token}` },
    body: JSON.stringify(request),
    signal: AbortSignal.timeout(TIMEOUT_MILLIS),
  }).catch(() => {
    throw new Error('This node does not answer. Every other node serves the same console.');
  });
  const reply = await response.json();
  if (response.ok) return reply;
  if (reply.code === 'DENIED' && token === sessionStorage.getItem('token')) {
    session.close(reply.message);
  }
  throw Object.assign(new Error(reply.message), { code: reply.code });
}

/** All pages of a call that lists branches. */
export async function listBranches(name, signal, request = {}) {
  const all = [];
  let cursor = '';
  do {
    const page = await call(name, { ...request, cursor });
    all.push(...page.branches);
    cursor = page.cursor;
  } while (cursor && !signal.aborted);
  return all;
}

/** A branch now, or else at a stamp, tag or time. */
export async function snapshotOf(branch, when) {
  const at = when ? (await call('FindStamp', { branch, when: isoTime(when) })).stamp : '0';
  const { snapshots } = await call('Snapshots', { branches: [branch], at });
  if (snapshots.length !== 1) throw new Error(`'${branch}' matches several branches; name one.`);
  return snapshots[0];
}

/** The same, for `read`. The node finds the branch that had the name before a rebase. */
export async function readableAt(branch, when) {
  const { name, snapshot } = await snapshotOf(branch, when);
  const { id, generation } = await call('GetBranch', { name });
  return { name, snapshot: { branch: id, generation, stamp: snapshot.stamp } };
}

export function read({ branch, generation, stamp }, operation) {
  return call('Read', { begin: { branch, generation, at: stamp }, ...operation });
}
