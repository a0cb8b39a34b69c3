// The cells, in a row for each home site.

import { $, html, number, plural, setText, shapes, show, some, words } from './dom.js';
import { isHot, meanWork, remarkOn } from './machines.js';

const mostRemarks = 3;

// Each cell keeps its button for good. Only that of the cell `stop` is a stop of the tab key.
const buttons = [];
const rows = new Map();
let stop = 0;

// condition is a cell's state, unless that would hide that it takes no writes.
export const condition = cell => (cell.stuck ? 'stuck' : cell.closed && ['serving', 'open'].includes(cell.state) ? 'closed' : cell.state);
const marks = { ...shapes, closed: '⊘', stuck: '!' };

function rowOf(site) {
  if (!rows.has(site)) rows.set(site, html('div', { class: 'row' }, html('div', {}), html('div', { class: 'cells' })));
  return rows.get(site);
}

function buttonOf(cell, picked, mean) {
  const [id, state] = [cell.cell, condition(cell)];
  const button = buttons[id] ??= html('button', { 'data-cell': id });
  button.className = `mark ${state}${cell.protected ? '' : ' bare'}${isHot(cell, mean) ? ' hot' : ''}`;
  setText(button, marks[state] + id);
  button.title = button.ariaLabel = `Cell ${id}${cell.region ? ` of region ${cell.region}` : ''}: ${words(state)}, epoch ${cell.epoch}, work ${number(cell.work)} a second`;
  button.ariaPressed = picked === id;
  button.tabIndex = stop === id ? 0 : -1;
  return button;
}

function describeSite(s, site) {
  const stores = s.stores.filter(store => store.site === site.name);
  const remarks = !site.alive ? ['down or cut off'] : [
    site.evacuated && 'evacuated',
    !site.member_alive && 'member down',
    ...stores.map(store => remarkOn(store) && `${store.name} ${remarkOn(store)}`),
  ].filter(Boolean);
  return [
    html('p', {}, html('b', {}, `Site ${site.name} `), remarks.length
      ? html('span', { class: `toned ${site.alive ? 'warn' : 'bad'}` }, some(remarks, mostRemarks))
      : html('span', { class: 'dim' }, `${stores.length} of ${plural(stores.length, 'store')} up`)),
    html('p', { class: 'dim' }, `${plural(site.homes, 'home')} · ${plural(site.standbys, 'standby')} · ${plural(site.spares, 'spare')}`),
  ];
}

function showLegend(cells, mean) {
  const key = (classes, shape, label, test) =>
    html('span', {}, html('span', { class: `mark ${classes}` }, shape), `${cells.filter(test).length} ${label}`);
  show($('#legend'),
    Object.entries(marks).map(([state, shape]) => key(state, shape, words(state), cell => condition(cell) === state)),
    key('serving bare', '', 'with no ready spare', cell => condition(cell) === 'serving' && !cell.protected),
    key('serving hot', '', 'hot', cell => isHot(cell, mean)));
}

// arrange gives an element those children, and moves only the ones that are out of place.
function arrange(holder, wanted) {
  for (const child of [...holder.children]) if (!wanted.includes(child)) child.remove();
  wanted.forEach((child, i) => holder.children[i] !== child && holder.insertBefore(child, holder.children[i] ?? null));
}

function inView(element) {
  const { top, bottom } = element.getBoundingClientRect();
  return bottom > 0 && top < innerHeight;
}

export function showCells(s, picked) {
  const [focused, mean] = [document.activeElement, meanWork(s)];
  const watched = focused === buttons[picked] && inView(focused);
  stop = picked ?? stop;
  arrange($('#rows'), s.sites.map(site => rowOf(site.name)));
  for (const site of s.sites) {
    const [label, holder] = rowOf(site.name).children;
    show(label, describeSite(s, site));
    arrange(holder, s.cells.filter(cell => cell.home === site.name).map(cell => buttonOf(cell, picked, mean)));
  }
  // A button that moves loses the focus. The page scrolls after it only if it is the chosen one, and was in view.
  if (focused !== document.activeElement && buttons.includes(focused)) focused.focus({ preventScroll: !watched });
  showLegend(s.cells.filter(cell => cell.epoch > 0), mean);
}

// nextLine returns the nearest button on the line below (1) or above (-1).
function nextLine(all, from, direction) {
  const here = from.getBoundingClientRect();
  const ahead = all.map(button => {
    const { x, y } = button.getBoundingClientRect();
    return { button, down: Math.round((y - here.y) * direction), across: Math.abs(x - here.x) };
  }).filter(({ down }) => down > 0);
  return ahead.sort((a, b) => a.down - b.down || a.across - b.across)[0]?.button;
}

$('#rows').addEventListener('keydown', event => {
  const all = [...$('#rows').querySelectorAll('button')];
  const i = all.indexOf(event.target);
  const move = {
    ArrowLeft: () => all[i - 1], ArrowRight: () => all[i + 1], Home: () => all[0], End: () => all.at(-1),
    ArrowUp: () => nextLine(all, event.target, -1), ArrowDown: () => nextLine(all, event.target, 1),
  }[event.key];
  if (!move || event.altKey || event.ctrlKey || event.metaKey) return;
  event.preventDefault();
  move()?.focus();
});

$('#rows').addEventListener('focusin', ({ target }) => {
  buttons[stop].tabIndex = -1;
  stop = Number(target.dataset.cell);
  target.tabIndex = 0;
});
