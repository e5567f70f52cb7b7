// Describes a change to an entity or a link: an object with `before`, `after` or both.
import { h } from './dom.js';
import { counted, value, visible } from './format.js';
import { badge } from './widgets.js';

const TONES = { added: 'good', removed: 'bad', changed: 'busy' };

// No prop's name can be equal to these.
const TYPE = Symbol('type');
const CONTENT = Symbol('content');
const KEPT = Symbol('kept');

export function kindOf({ before, after }) {
  if (!before) return 'added';
  return after ? 'changed' : 'removed';
}

export const kindBadge = (change) => badge(kindOf(change), TONES[kindOf(change)]);

/** JSON alone would write -0 as 0. */
const identity = (prop) => JSON.stringify(prop, (key, part) => (Object.is(part, -0) ? '-0' : part));

/** Each field as [what identifies its value, how it reads].  */
function fields(state) {
  const all = new Map(
    state?.props.map((prop) => [prop.name, [identity(prop.value), value(prop.value)]]),
  );
  if (state && !('source' in state)) all.set(TYPE, [state.type, visible(state.type)]);
  if (Number(state?.contentSize)) {
    const { contentHash: hash, contentSize: size } = state;
    all.set(CONTENT, [hash, `${counted(size, 'byte')}, hash ${hash.slice(0, 8)}`]);
  }
  if (state?.kept) all.set(KEPT, [true, 'yes']);
  return all;
}

/** Each field that differs, with how it reads on the sides that have it. */
function differences(change) {
  const [before, after] = [fields(change.before), fields(change.after)];
  return [...new Set([TYPE, ...before.keys(), ...after.keys()])]
    .filter((name) => before.get(name)?.[0] !== after.get(name)?.[0])
    .map((name) => ({
      isProp: typeof name === 'string',
      name: visible(name.description ?? name),
      old: before.get(name)?.[1],
      now: after.get(name)?.[1],
    }))
    .concat((change.arrays ?? []).map(({ array, chunksWritten, chunksRemoved }) => ({
      isProp: false,
      name: visible(`array /${array}`),
      now: `${counted(chunksWritten, 'chunk')} written, ${chunksRemoved} removed`,
    })));
}

const shown = (change) =>
  h('div.changes', differences(change).map(({ isProp, name, old, now }) =>
    h('span', h(isProp ? 'span' : 'i', name), old !== undefined && h('del', old), now !== undefined && h('ins', now))));

const words = (...parts) => parts.filter((part) => part !== undefined).join(' ');

/** A filter finds a field's name with its old value, with its new one, or with both. */
export function fieldsColumn(changeOf) {
  const all = (row) => differences(changeOf(row)).map(({ name, old, now }) => words(name, old, now)).join(' ');
  return {
    title: 'Fields',
    key: all,
    text: (row) => [all(row), ...differences(changeOf(row)).map(({ name, now }) => words(name, now))],
    show: (row) => shown(changeOf(row)),
  };
}
