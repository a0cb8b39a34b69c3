// The chosen cell: its placement, load, copies and recent moves.

import { condition } from './cells.js';
import { $, duration, html, moment, number, show, tableRow, withCode, words } from './dom.js';
import { meanWork } from './machines.js';

const shownMoves = 6;

// picked is the chosen cell or null, and account the id by which it was found, if it was.
export let picked = null;
let account;

export function pick(cell, id) {
  [picked, account] = [cell, id];
}

function describeLoad(s, cell) {
  if (cell.work === 0) return 'Load: none.';
  const rank = 1 + s.cells.filter(other => other.work > cell.work).length;
  return `Load: work ${number(cell.work)} and ${number(cell.entries_per_second)} log entries a second; ` +
    `${(cell.work / meanWork(s)).toFixed(1)} times the mean, number ${rank} of ${s.cells.length}.`;
}

// moves returns a row for each time that the cell was closed or got other stores, newest first.
function moves(events) {
  const found = [];
  let underWay = false;
  for (const event of events.filter(e => e.cell === picked)) {
    if (!underWay) found.push({ first: event });
    if (['open', 'serving'].includes(event.state)) found.at(-1).last = event;
    underWay = event.state !== 'serving';
  }
  const pair = event => `${event.home_store} + ${event.standby_store}`;
  return found.slice(-shownMoves).reverse().map(({ first, last }) => html('p', {},
    html('span', { class: 'dim' }, `${moment(first.time)}, ${words(first.cause)}: `),
    first === last ? `${pair(last)}, spare ${last.spare_store || 'none'}` : `${pair(first)} → ${last ? pair(last) : 'not open yet'}`));
}

export function showDetail(s, { events, older }) {
  const cell = s.cells[picked];
  $('#cell').hidden = !cell;
  if (!cell) return;
  const part = (name, lag) => {
    if (s.stores.some(store => store.name === name && !store.alive)) return `${name} (down)`;
    return name && lag && !cell.closed ? `${name} (${duration(lag.ms)} behind)` : name || 'none';
  };
  const history = moves(events ?? []);
  const region = cell.region ? ` of region ${cell.region}` : '';
  show($('#cell'),
    html('h2', {}, `Cell ${cell.cell}${region}: ${words(condition(cell))}, epoch ${cell.epoch}`, html('button', { id: 'close' }, 'Close')),
    account && html('p', {}, 'Account ', html('bdi', {}, JSON.stringify(account)), ' belongs here, whether or not it has been opened.'),
    html('p', {}, `Home ${part(cell.home_store)}, standby ${part(cell.standby_store, cell.standby_lag)}, spare ${part(cell.spare_store, cell.spare_lag)}.`),
    cell.standbys?.length > 1 && html('p', {}, `Writes also wait for a second standby, ${part(cell.standby_stores[1])}.`),
    cell.on_two_sites && html('p', {}, 'It is on two sites in place of three, until a third copy is ready.'),
    html('p', {}, describeLoad(s, cell)),
    cell.wait && html('p', {}, `Waiting, ${cell.wait}: ${cell.reason}`),
    cell.remedy && html('p', { class: 'dim' }, 'Remedy: ', withCode(cell.remedy)),
    html('h3', {}, 'Recent moves'),
    html('div', { id: 'moves' }, history.length ? history : html('p', { class: 'dim' }, events && !older ? 'None among the events that are kept.' : 'Loading…')),
    html('table', {}, tableRow('th', 'Copy', 'Part', 'Epoch', 'Last', 'Applied', 'Age'),
      cell.copies.map(copy => tableRow('td', copy.store,
        words(copy.role) + (copy.verified ? ', verified' : '') + (copy.complete ? '' : ', incomplete'),
        copy.epoch, copy.last.position, copy.applied.position, duration(copy.age_ms)))));
}
