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

// show replaces only the children that differ, so that text can be selected and
// buttons pressed while the page updates.
export function show(parent, ...children) {
  children = children.flat().filter(Boolean);
  children.forEach((child, i) => {
    const old = parent.children[i];
    if (!old) parent.append(child);
    else if (!old.isEqualNode(child)) old.replaceWith(child);
  });
  while (parent.children.length > children.length) parent.lastElementChild.remove();
}

export function setText(element, text) {
  if (element.textContent !== text) element.textContent = text;
}

// withCode sets the `commands` in a remedy apart.
export const withCode = text => text.split('`').map((part, i) => (i % 2 ? html('code', {}, part) : part));

export const shapes = { serving: '', isolated: '×', catching_up: '▲', promoted: '◆', open: '○' };

export const words = code => code.replaceAll('_', ' ');
export const number = n => (n > 0 && n < 1 ? n.toFixed(1) : Math.round(n).toLocaleString('en'));
export const plural = (n, noun) => `${n} ${noun}${n === 1 ? '' : 's'}`;
export const duration = ms => (ms < 1000 ? `${Math.round(ms)} ms` : `${+(ms / 1000).toFixed(ms < 10000 ? 2 : 0)} s`);

// moment gives a time in UTC, with its date unless that is today's.
export function moment(time) {
  const [date, clock] = new Date(time).toISOString().split(/[T.]/);
  return `${new Date().toISOString().startsWith(date) ? '' : date + ' '}${clock} UTC`;
}
