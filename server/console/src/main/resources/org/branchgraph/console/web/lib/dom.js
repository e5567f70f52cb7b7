// Builds elements. Strings only ever become text nodes, so users' text cannot become markup.
const SVG = 'http://www.w3.org/2000/svg';

function build(create, spec, parts) {
  const [tag, ...classes] = spec.split('.');
  const element = create(tag);
  element.classList.add(...classes.filter(Boolean));
  for (const part of present(parts)) {
    if (part.constructor !== Object) {
      element.append(part);
      continue;
    }
    for (const [name, value] of Object.entries(part)) {
      if (typeof value === 'function') element[name] = value;
      else element.setAttribute(name, value);
    }
  }
  return element;
}

const present = (parts) => parts.flat(Infinity).filter((part) => part != null && part !== false);

/** `h('td.number', { title }, text, child)`. Lists are flattened; null and false are left out. */
export const h = (spec, ...parts) => build((tag) => document.createElement(tag), spec, parts);

export const svg = (spec, ...parts) =>
  build((tag) => document.createElementNS(SVG, tag), spec, parts);

export const fill = (element, ...parts) => element.replaceChildren(...present(parts));

/** As `fill`, but keeps the nodes that are there, and with them the focus and the selection. */
export function patch(element, ...parts) {
  const wanted = present(parts).map((part) => (part instanceof Node ? part : new Text(part)));
  const old = [...element.childNodes];
  old.slice(wanted.length).forEach((node) => node.remove());
  wanted.forEach((node, i) => (old[i] ? update(old[i], node) : element.append(node)));
}

function update(old, node) {
  if (old.nodeName !== node.nodeName) {
    old.replaceWith(node);
  } else if (old instanceof Text) {
    if (old.data !== node.data) old.data = node.data;
  } else {
    for (const name of old.getAttributeNames()) if (!node.hasAttribute(name)) old.removeAttribute(name);
    for (const { name, value } of node.attributes) old.setAttribute(name, value);
    old.onclick = node.onclick;
    patch(old, [...node.childNodes]);
  }
}

export function href(page, params = {}) {
  const query = String(new URLSearchParams(Object.entries(params).filter(([, value]) => value)));
  return query ? `#${page}?${query}` : `#${page}`;
}

export const link = (text, page, params) => h('a', { href: href(page, params) }, text);
