// The cells, in a row for each home site, and the one that is picked.

import { $, duration, html, shapes, show, withCode, words } from './dom.js';

// Each cell keeps its button for good, and with it the pointer and the focus.
const buttons = [];
const rows = new Map();
let picked = null;

function rowOf(site) {
  if (!rows.has(site)) {
    rows.set(site, html('div', { class: 'row' }, html('div', {}), html('div', { class: 'cells' })));
    $('#rows').append(rows.get(site));
  }
  return rows.get(site);
}

function buttonOf(cell) {
  const id = cell.cell;
  if (!buttons[id]) {
    buttons[id] = html('button', { 'data-cell': id });
    buttons[id].addEventListener('click', () => { picked = picked === id ? null : id; });
  }
  const button = buttons[id];
  button.className = `mark ${cell.stuck ? 'stuck' : cell.state}${cell.closed ? ' closed' : ''}${cell.protected ? '' : ' bare'}`;
  button.textContent = cell.stuck ? '!' : shapes[cell.state] || (cell.closed ? '–' : '');
  button.title = button.ariaLabel = `Cell ${id}: ${cell.stuck ? 'stuck' : words(cell.state)}, epoch ${cell.epoch}`;
  button.ariaPressed = picked === id;
  return button;
}

function describeSite(s, site) {
  const stores = s.stores.filter(store => store.site === site.name);
  const remarks = !site.alive ? ['down or cut off'] : [
    site.evacuated && 'evacuated',
    !site.member_alive && 'member down',
    ...stores.map(store => {
      const remark = !store.alive ? store.health : store.leaving ? 'stopping' : store.slow ? 'slow' : store.full ? 'disk full' : store.mode !== 'active' && store.mode;
      return remark && `${store.name} ${remark}`;
    }),
  ].filter(Boolean);
  return [
    html('p', {}, html('b', {}, `Site ${site.name} `), remarks.length
      ? html('span', { class: `toned ${site.alive ? 'warn' : 'bad'}` }, remarks.join(', '))
      : html('span', { class: 'dim' }, `${stores.length} of ${stores.length} stores up`)),
    html('p', { class: 'dim' }, `${site.homes} homes · ${site.standbys} standbys · ${site.spares} spares`),
  ];
}

function describeCell(cell) {
  const follower = (store, lag) => (store && !cell.closed ? `${store} (${duration(lag.ms)} behind)` : store || 'none');
  const line = (tag, ...values) => html('tr', {}, values.map(value => html(tag, {}, value)));
  return [
    html('p', {}, html('b', {}, `Cell ${cell.cell}: ${cell.stuck ? 'STUCK' : words(cell.state)}, epoch ${cell.epoch}. `),
      `Home ${cell.home_store}, standby ${follower(cell.standby_store, cell.standby_lag)}, spare ${follower(cell.spare_store, cell.spare_lag)}.`),
    cell.wait && html('p', {}, `Waiting, ${cell.wait}: ${cell.reason}`),
    cell.remedy && html('p', { class: 'dim' }, 'Remedy: ', withCode(cell.remedy)),
    html('table', {}, line('th', 'Copy', 'Part', 'Epoch', 'Last entry', 'Applied', 'Reported'),
      cell.copies.map(copy => line('td', copy.store,
        words(copy.role) + (copy.verified ? ', verified' : '') + (copy.complete ? '' : ', incomplete'),
        copy.epoch, copy.last.position, copy.applied.position, `${duration(copy.age_ms)} ago`))),
  ];
}

function showLegend(cells) {
  const key = (classes, shape, label, test) =>
    html('span', {}, html('span', { class: `mark ${classes}` }, shape), `${cells.filter(test).length} ${label}`);
  show($('#legend'),
    Object.entries(shapes).map(([state, shape]) => key(state, shape, words(state), cell => cell.state === state && !cell.stuck)),
    key('stuck', '!', 'stuck', cell => cell.stuck),
    key('serving bare', '', 'with no ready spare', cell => cell.state === 'serving' && !cell.protected));
}

export function showCells(s) {
  for (const site of s.sites) {
    const [label, holder] = rowOf(site.name).children;
    const homed = s.cells.filter(cell => cell.home === site.name).map(buttonOf);
    show(label, describeSite(s, site));
    if (homed.length !== holder.children.length || homed.some((button, i) => button !== holder.children[i])) {
      holder.replaceChildren(...homed);
    }
  }
  showLegend(s.cells.filter(cell => cell.epoch > 0));
  show($('#cell'), picked === null ? html('p', { class: 'dim' }, 'Pick a cell to see its copies.') : describeCell(s.cells[picked]));
}
