import { session } from '../lib/api.js';
import { fill, h } from '../lib/dom.js';
import { failure } from '../lib/widgets.js';

export function signIn() {
  const token = h('input', { type: 'password', id: 'token', required: '', autocomplete: 'off', autofocus: '' });
  const notice = h('div', session.refusal ? failure(session.refusal) : null);

  function open(text) {
    if (/^[!-~]+$/.test(text)) session.open(text);
    else fill(notice, failure('That is no token. Take the "token" field of client.json.'));
  }

  function onsubmit(event) {
    event.preventDefault();
    open(token.value.trim());
  }

  async function onchange({ target }) {
    try {
      open(JSON.parse(await target.files[0].text()).token ?? '');
    } catch {
      fill(notice, failure('That file is no client.json.'));
    }
  }

  return h(
    'form.card.sign-in.stack',
    { onsubmit },
    h('h1', 'Sign in'),
    h('p.muted', 'Any token that may read will do. It is kept until you close this tab.'),
    notice,
    h('label', 'Token', token),
    h('button.primary', 'Sign in'),
    h('label', 'Or take it from a client.json', h('input', { type: 'file', accept: '.json', onchange })),
  );
}
