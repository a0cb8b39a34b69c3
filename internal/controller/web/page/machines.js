// The busiest cells and stores, each site's machines, and the regions.

import { $, cellLink, duration, html, number, show, tableRow } from './dom.js';

const shownBusiest = 5;
// A cell is hot at hotRatio times the mean, if it has enough work for that not to be chance.
const [hotRatio, leastHotWork] = [3, 20];

export const meanWork = s => s.cells.reduce((sum, cell) => sum + cell.work, 0) / s.cells.length;
export const isHot = (cell, mean) => cell.work >= Math.max(leastHotWork, hotRatio * mean);

// inService leaves out the stores that no cell is meant to use.
export const inService = store => store.mode !== 'retired' && !store.unused;

export function remarkOn(store) {
  if (!inService(store)) return store.unused ? 'not added yet' : 'retired';
  return !store.alive ? store.health : store.leaving ? 'stopping' : store.slow ? 'slow' : store.full ? 'disk full' : store.mode !== 'active' && store.mode;
}

const byWork = list => list.toSorted((a, b) => b.work - a.work);
const bar = (value, max) => html('progress', { value, max: max || 1, 'aria-hidden': true });

export function showLoad(s) {
  const cells = byWork(s.cells).filter(cell => cell.work > 0).slice(0, shownBusiest);
  const stores = byWork(s.stores.map(store => (store.alive ? store : { ...store, work: 0, cpu: 0, wait_ms: 0 })));
  const storeTable = list => html('table', { class: 'stores' }, tableRow('th', 'Store', 'Work', '', 'Cores', 'Wait'),
    list.map(store => tableRow('td', html('span', {}, store.name, remarkOn(store) && html('span', { class: 'toned warn' }, ` ${remarkOn(store)}`)),
      number(store.work), bar(store.work, stores[0].work), store.cpu.toFixed(2), duration(store.wait_ms))));
  show($('#load'),
    cells.length === 0 ? html('p', { class: 'dim' }, 'No cell has work.') : html('table', { id: 'busiest-cells' }, tableRow('th', 'Cell', 'Work', '', 'Entries', 'Home'),
      cells.map(cell => tableRow('td', cellLink(cell.cell), number(cell.work), bar(cell.work, cells[0].work), number(cell.entries_per_second), cell.home_store))),
    storeTable(stores.slice(0, shownBusiest)),
    stores.length > shownBusiest && html('details', { 'data-key': 'stores' }, html('summary', {}, `All ${stores.length} stores`),
      storeTable(stores.toSorted((a, b) => a.name.localeCompare(b.name, 'en', { numeric: true })))));
}

export function showRegions(s) {
  const regions = s.regions ?? [];
  const row = region => {
    const cells = s.cells.filter(cell => cell.region === region.name);
    const share = (n, tone) => html('span', { class: n < cells.length ? `toned ${tone}` : '' }, `${n}/${cells.length}`);
    return tableRow('td', region.name, `${cells[0].cell}–${cells.at(-1).cell}`, region.home?.join(', ') || 'any',
      html('span', {}, region.sites?.join(', ') || 'any', region.outside > 0 && html('span', { class: 'toned warn' }, ` (${region.outside} outside)`)),
      region.home?.length ? share(region.at_home, 'warn') : '–', share(cells.filter(cell => !cell.closed).length, 'bad'));
  };
  $('#regions').hidden = regions.length === 0;
  show($('#regions div'), html('table', {}, tableRow('th', 'Region', 'Cells', 'Home', 'Copies at', 'At home', 'Writable'), regions.map(row)));
}

export function showMachines(s) {
  const share = (good, all) => html('span', { class: good < all ? 'toned warn' : '' }, all ? `${number(good)} / ${number(all)}` : '–');
  const row = site => {
    const stores = s.stores.filter(store => store.site === site.name && (inService(store) || store.unused));
    const ready = (role, ofHosts) => {
      const nodes = s.nodes.filter(node => node.site === site.name && node.role === role && Boolean(node.host_router) === ofHosts);
      return share(...['ready', 'configured'].map(field => nodes.reduce((sum, node) => sum + node[field], 0)));
    };
    return tableRow('td', site.name, share(stores.filter(store => store.alive).length, stores.length), ready('router', false), ready('router', true), ready('gateway', false));
  };
  show($('#machines'), html('table', {}, tableRow('th', 'Site', 'Stores', 'Routers', 'Hosts\' routers', 'Gateways'), s.sites.map(row)));
}
