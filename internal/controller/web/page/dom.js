// What the views share. Text from the cluster only ever becomes a text node.

export const $ = selector => document.querySelector(selector);

function fill(element, attributes, children) {
  for (const [name, value] of Object.entries(attributes)) element.setAttribute(name, value);
  element.append(...children.flat().filter(child => child || child === 0));
  return element;
}

export const html = (tag, attributes, ...children) => fill(document.createElement(tag), attributes, children);
export const svg = (tag, attributes, ...children) =>
  fill(document.createElementNS('http://www.w3.org/2000/svg', tag), attributes, children);

// show makes an element's children like those given, by changing them in place. So the
// focus, a selection and an opened list outlast an update. A child with a data-key is
// matched by that, and any other by its place.
export function show(parent, ...children) {
  children = children.flat().filter(Boolean);
  const keyOf = node => node.dataset?.key;
  const keys = new Set(children.map(keyOf));
  for (const old of [...parent.children]) if (keyOf(old) && !keys.has(keyOf(old))) old.remove();
  children.forEach((child, i) => {
    const old = parent.childNodes[i];
    if (!old) parent.append(child);
    else if (keyOf(old) !== keyOf(child)) old.before(child);
    else if (old.nodeName !== child.nodeName) old.replaceWith(child);
    else if (!old.isEqualNode(child)) update(old, child);
  });
  while (parent.childNodes.length > children.length) parent.lastChild.remove();
}

function update(old, fresh) {
  if (old.nodeType === Node.TEXT_NODE) return old.replaceData(0, old.length, fresh.data);
  for (const name of old.getAttributeNames()) if (name !== 'open' && !fresh.hasAttribute(name)) old.removeAttribute(name);
  for (const { name, value } of fresh.attributes) if (old.getAttribute(name) !== value) old.setAttribute(name, value);
  return show(old, [...fresh.childNodes]);
}

export const tableRow = (tag, ...values) => html('tr', {}, values.map(value => html(tag, {}, value)));

// some lists the first few items, and counts the rest.
export const some = (items, most) => items.slice(0, most).join(', ') + (items.length > most ? ` and ${items.length - most} more` : '');

// cellLink picks a cell when it is pressed. The field for a cell's number does the
// same from a keyboard, so long lists of these need not be stops of the tab key.
export const cellLink = id => html('button', { class: 'link', 'data-cell': id, tabindex: -1 }, id);

export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

let target = '';

// setConfig names the cluster's configuration file, which every command needs.
export function setConfig(path) {
  const file = path || 'cluster.yaml';
  target = ` --config ${/^[\w./-]+$/.test(file) ? file : `'${file.replaceAll("'", "'\\''")}'`}`;
}

// withCode sets the `commands` in a remedy apart, ready to be pasted into a shell.
export const withCode = text => text.split('`').map((part, i) => (i % 2 ? html('code', {}, part.startsWith('cellgate ') && !part.startsWith('cellgate init') ? part + target : part) : part));

export const shapes = { serving: '', isolated: '×', catching_up: '▲', promoted: '◆', open: '○' };

export const words = code => code.replaceAll('_', ' ');
export const number = n => (n > 0 && n < 1 ? n.toFixed(1) : Math.round(n).toLocaleString('en'));
export const plural = (n, noun) => `${number(n)} ${noun}${n === 1 ? '' : 's'}`;
export const duration = ms => (ms < 1000 ? `${Math.round(ms)} ms` : `${+(ms / 1000).toFixed(ms < 10000 ? 2 : 0)} s`);

// moment gives a time in UTC, with its date unless that is today's.
export function moment(time) {
  const [date, clock] = new Date(time).toISOString().split(/[T.]/);
  return `${new Date().toISOString().startsWith(date) ? '' : date + ' '}${clock} UTC`;
}
