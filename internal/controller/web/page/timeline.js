// The timeline: the controller's events, gathered into episodes.

import { describeCallers, openedAt } from './callers.js';
import { $, cellLink, duration, html, moment, plural, shapes, show, some, svg, words } from './dom.js';

const [shownEpisodes, mostNamed] = [12, 2];
// Moves with one cause are one episode, unless this long passes between them. All
// failovers count as of one cause, since callers cannot tell faults apart that come together.
const episodeGapMillis = 5000;
const [width, ticks, leastWidth] = [1000, 4, 4];

const faults = ['site_dead', 'link_cut', 'store_dead', 'store_stalled', 'store_slow', 'store_full', 'store_restarted'];

// nameFailover gives a failover its title, and the sites that were lost.
function nameFailover({ passages }, siteOf) {
  const firsts = passages.map(steps => steps[0]);
  const lost = [...new Set(firsts.filter(step => step.cause === 'site_dead').map(step => siteOf(step.store)))].sort();
  const name = cause => (cause === 'site_dead' ? `site${lost.length > 1 ? 's' : ''} ${lost.join(' and ')} lost` : words(cause));
  return { lost, title: `Failover: ${faults.filter(cause => firsts.some(step => step.cause === cause)).map(name).join(', ')}` };
}

function title(event) {
  if (faults.includes(event.cause)) return 'Failover';
  switch (event.cause) {
    case 'store_leaving': return 'Hand-over: store stopping';
    case 'operator': return 'Planned move';
    case 'failback': return 'Failback';
    default: return words(event.cause).replace(/^./, letter => letter.toUpperCase());
  }
}

// noteUse tells each failover when a site was first in a next pair since its loss.
function noteUse(episodes, step, siteOf) {
  for (const { usedAgain } of episodes.filter(episode => episode.failover)) {
    for (const site of [step.home_store, step.standby_store].map(siteOf)) if (!usedAgain.has(site)) usedAgain.set(site, step.at);
  }
}

// gather returns episodes, oldest first. An episode has a note, or passages: the
// events of one cell, from leaving serving until it serves again.
function gather(events, siteOf) {
  const episodes = [];
  const latest = new Map();
  const underWay = new Map();
  for (const event of events) {
    const step = { ...event, at: Date.parse(event.time) };
    if (event.cell === undefined) {
      episodes.push({ key: event.seq, title: event.by, note: event.note, start: step.at });
      continue;
    }
    let passage = underWay.get(event.cell);
    const overtaken = faults.includes(event.cause) && !faults.includes(passage?.[0].cause);
    if (event.state === 'isolated' && (!passage || passage.at(-1).state === 'open' || overtaken)) {
      passage?.push({ state: 'interrupted', at: step.at });
      const name = title(event);
      if (!(step.at - latest.get(name)?.last < episodeGapMillis)) {
        latest.set(name, { key: event.seq, title: name, failover: faults.includes(event.cause), start: step.at, passages: [], culprits: new Set(), usedAgain: new Map() });
        episodes.push(latest.get(name));
      }
      underWay.set(event.cell, passage = []);
      if (event.store || event.by) latest.get(name).culprits.add(event.by || event.store);
      latest.get(name).last = step.at;
      if (event.cause === 'site_dead') latest.get(name).usedAgain.delete(siteOf(event.store));
      latest.get(name).passages.push(passage);
    }
    passage?.push(step);
    if (event.state === 'catching_up') noteUse(episodes, step, siteOf);
    if (event.state === 'serving') underWay.delete(event.cell);
  }
  return episodes.map(episode => (episode.failover ? { ...episode, ...nameFailover(episode, siteOf) } : episode));
}

// byCell has each cell's passages. One move can take several.
const byCell = passages => [...Map.groupBy(passages, steps => steps[0].cell).values()];

// roundUp returns a number that reads well on an axis.
function roundUp(n) {
  const power = 10 ** Math.floor(Math.log10(n));
  return power * [1, 1.5, 2, 2.5, 3, 4, 5, 6, 8, 10].find(step => power * step >= n);
}

// waterfall draws each passage as a line, in its states' colours. Two moves that
// commit together still get a sliver each.
function waterfall({ start, passages }) {
  const tick = roundUp(1.05 * Math.max(400, ...passages.map(steps => steps.at(-1).at - start)) / ticks);
  const span = tick * ticks;
  const paths = {};
  passages.toSorted((a, b) => openedAt(a) - openedAt(b) || 0).forEach((steps, y) => {
    let from = 0;
    steps.forEach((step, i) => {
      if (step.state === 'interrupted') return;
      from = Math.max(from, width * (step.at - start) / span);
      const to = Math.max(from + leastWidth, width * ((steps[i + 1]?.at ?? Infinity) - start) / span);
      paths[step.state] = `${paths[step.state] ?? ''}M${from.toFixed(1)} ${y}H${Math.min(to, width).toFixed(1)}v1H${from.toFixed(1)}z`;
      from += leastWidth;
    });
  });
  const height = Math.min(8 * passages.length, 56);
  return html('div', {},
    svg('svg', { viewBox: `0 0 ${width} ${passages.length}`, height, preserveAspectRatio: 'none', 'aria-hidden': true },
      Object.entries(paths).map(([state, d]) => svg('path', { class: state, d }, svg('title', {}, words(state))))),
    html('p', { class: 'axis' }, Array.from({ length: ticks + 1 }, (_, i) => html('span', {}, duration(tick * i)))));
}

// closedOf returns the passages that are an outage now. The controller does not count the pause of a planned move that keeps to time.
const closedOf = ({ passages }, status) => passages?.filter(steps => openedAt(steps) === Infinity && status.cells[steps[0].cell].closed);

function outcome({ passages, closed }) {
  const opened = passages.map(steps => openedAt(steps) - steps[0].at).filter(Number.isFinite);
  const [moving, cells] = [passages.length - opened.length, plural(byCell(passages).length, 'cell')];
  if (closed.length > 0) return html('p', {}, html('span', { class: 'toned bad' }, `${closed.length} of ${cells} not open yet`));
  return html('p', {}, moving > 0 ? `${cells}, ${moving} still moving` : `${cells}, open within ${duration(Math.max(...opened))} of each decision`);
}

// reached says when the last cell entered each state. One that was sent back has yet to enter the later ones.
function reached({ start, passages }) {
  const states = [...Object.keys(shapes).slice(1), 'serving'];
  const attempts = passages.map(steps => steps.slice(steps.findLastIndex(step => step.state === 'isolated')));
  const times = states.map(state => Math.max(...attempts.map(steps => steps.findLast(step => step.state === state)?.at - start)));
  return states.map((state, i) => times[i] >= 0 && `${words(state)} ${duration(times[i])}`).filter(Boolean).join(' → ');
}

// whither lists an episode's cells by the change to their pair. A cell whose home
// has moved is listed under that, whatever became of its standby.
function whither({ passages, closed }, siteOf) {
  const change = steps => {
    const [from, to] = [steps[0], steps.findLast(step => step.state === 'open')];
    if (!to) return steps.at(-1).state === 'interrupted' ? 'Interrupted' : closed.length > 0 ? 'Not open yet' : 'Moving';
    const [part, field] = from.home_store !== to.home_store ? ['Home', 'home_store'] : ['Standby', 'standby_store'];
    return from[field] === to[field] ? 'Same pair' : `${part} ${siteOf(from[field])} → ${siteOf(to[field])}`;
  };
  const groups = [...Map.groupBy(byCell(passages).map(own => own.flat()), change)].sort(([a], [b]) => a.localeCompare(b));
  return html('details', { class: 'whither' },
    html('summary', {}, groups.map(([name, group]) => `${name}: ${group.length}`).join(' · ')),
    groups.map(([name, group]) => html('p', { class: 'ids' }, html('b', {}, name), group.map(steps => steps[0].cell).sort((a, b) => a - b).map(cellLink))));
}

function describe(episode, siteOf, tally, present) {
  const heading = [html('p', {}, html('b', {}, episode.title)), html('p', {}, moment(episode.start), episode.culprits?.size > 0 && ` · ${some([...episode.culprits], mostNamed)}`)];
  const item = (...children) => html('li', { 'data-key': episode.key }, children);
  if (!episode.passages) return item(html('div', {}, heading), html('p', {}, episode.note));
  const chart = waterfall(episode);
  chart.append(html('p', {}, reached(episode) && `The last cell: ${reached(episode)}`), whither(episode, siteOf));
  const hadCallers = episode.passages[0][0].cause !== 'first_boot';
  return item(html('div', {}, heading, hadCallers && describeCallers(episode, tally, present), outcome(episode)), chart);
}

let drawn = {};

export function showTimeline({ events, older, status, flows, tallies }, present) {
  const closed = status.cells.filter(cell => cell.closed).length;
  if (events === drawn.events && flows.revision === drawn.revision && closed === drawn.closed) return;
  drawn = { events, revision: flows.revision, closed };
  if (!events) return show($('#episodes'), html('li', { class: 'dim' }, 'Loading the history…'));
  const sites = new Map(status.stores.map(store => [store.name, store.site]));
  const siteOf = name => sites.get(name) ?? name;
  const episodes = gather(events, siteOf).map(episode => ({ ...episode, closed: closedOf(episode, status) }));
  const felt = tallies.update(episodes, flows, present);
  const items = episodes.slice(-shownEpisodes).reverse().map(episode => describe(episode, siteOf, felt.get(episode.key), present));
  if (older && episodes.length <= shownEpisodes) items.push(html('li', { class: 'dim' }, 'Loading older events…'));
  return show($('#episodes'), items.length ? items : html('li', { class: 'dim' }, 'No cell has moved.'));
}
