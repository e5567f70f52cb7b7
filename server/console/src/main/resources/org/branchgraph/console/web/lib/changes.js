// Describes a change to an entity or a link: an object with `before`, `after` or both.
import { h } from './dom.js';
import { counted, value } from './format.js';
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
  if (state && !('source' in state)) all.set(TYPE, [state.type, state.type]);
  if (state?.contentSize) {
    const { contentHash: hash, contentSize: size } = state;
    all.set(CONTENT, [hash, `${counted(size, 'byte')}, hash ${hash.slice(0, 8)}`]);
  }
  if (state?.kept) all.set(KEPT, [true, 'yes']);
  return all;
}

export function changedFields(change) {
  const [before, after] = [fields(change.before), fields(change.after)];
  const names = [...new Set([TYPE, ...before.keys(), ...after.keys()])];
  return h(
    'div.changes',
    names
      .filter((name) => before.get(name)?.[0] !== after.get(name)?.[0])
      .map((name) =>
        h(
          'span',
          typeof name === 'symbol' ? h('i', name.description) : h('span', name),
          before.has(name) && h('del', before.get(name)[1]),
          after.has(name) && h('ins', after.get(name)[1]),
        ),
      ),
  );
}
