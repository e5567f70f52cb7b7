// The small parts that pages share, and their loading, empty and error states.
import { fill, h, href } from './dom.js';
import { escapeUnseen } from './format.js';

const RETRY_MILLIS = 2000;

export const card = (title, aside, ...body) =>
  h('section.card', h('div.heading', h('h2', title), h('span.muted', aside)), body);

/** The tones are good, busy, warn, bad and plain. */
export const badge = (text, tone = 'plain') => h(`span.badge.${tone}`, text);

export const empty = (text) => h('p.empty', text);

export const failure = (message) => h('p.notice.bad', { role: 'alert' }, message);

export const progress = (share) => h('progress', { value: share });

export const facts = (pairs) =>
  h('dl.facts', pairs.map(([name, value]) => [h('dt', name), h('dd', value)]));

const loading = () => h('p.empty.loading', 'Loading…');

/** Stands in for what an async function will make. */
export function later(make) {
  const place = h('div.stack', loading());
  make().then(
    (content) => fill(place, content),
    (error) => fill(place, failure(error.message)),
  );
  return place;
}

/**
 * Shows `content`, and keeps calling `refresh`, which updates it and returns how long to pause.
 * After a failure the last figures stay, dimmed.
 */
export function live(signal, content, refresh) {
  const notice = h('div', loading());
  const body = h('div.stack', { hidden: '' }, content);
  async function tick() {
    if (signal.aborted) return;
    let pause = RETRY_MILLIS;
    try {
      if (!document.hidden) {
        pause = await refresh();
        fill(notice);
        body.hidden = false;
        body.classList.remove('stale');
      }
    } catch (error) {
      fill(notice, failure(error.message));
      body.classList.add('stale');
    }
    setTimeout(tick, pause);
  }
  tick();
  return h('div.stack', notice, body);
}

/** A form whose fields, each [name, label, hint], are the parameters of a page. */
export function paramsForm(page, params, action, fields) {
  const inputs = fields.map(([name, label, placeholder = '']) =>
    h('label', label, h('input', { name, placeholder, value: params[name] ?? '', spellcheck: false })),
  );
  function onsubmit(event) {
    event.preventDefault();
    const target = href(page, Object.fromEntries(new FormData(event.target)));
    if (target === location.hash) dispatchEvent(new HashChangeEvent('hashchange'));
    else location.hash = target;
  }
  return h('form.card.params', { onsubmit }, inputs, h('button.primary', action));
}

/** Keeps a choice in the browser's history, so that going back restores it. */
export const remember = (key, choice) => history.replaceState({ ...history.state, [key]: choice }, '');

export const remembered = (key) => history.state?.[key];

export function searchBox(label, key, initial, changed) {
  function oninput({ target }) {
    changed();
    remember(key, target.value);
  }
  const value = remembered(key) ?? initial;
  return h('input', { type: 'search', placeholder: label, 'aria-label': label, value, oninput });
}

/** Tests texts for what was typed. In quotes it may also be whole words: "node-1" is not node-10. */
export function matcher(typed) {
  const wanted = typed.trim().toLowerCase();
  const words = /^"(.+)"$/.exec(wanted)?.[1];
  const forms = (words ? [wanted, ` ${words} `] : [wanted]).flatMap((form) => [form, escapeUnseen(form)]);
  return (text) => {
    const shown = ` ${text} `.replace(/[\u2068\u2069]/g, '').toLowerCase();
    return forms.some((form) => shown.includes(form));
  };
}
