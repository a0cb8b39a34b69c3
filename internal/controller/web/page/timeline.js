// The timeline: the controller's events, gathered into episodes.

import { $, cellLink, duration, html, moment, number, plural, shapes, show, some, svg, words } from './dom.js';

const [shownEpisodes, mostNamed] = [12, 2];
// Moves with one cause are one episode, unless this long passes between them.
const episodeGapMillis = 5000;
const [width, ticks, leastWidth] = [1000, 4, 4];

function title(event, siteOf) {
  switch (event.cause) {
    case 'site_dead': return `Failover: site ${siteOf(event.store)} lost`;
    case 'link_cut': return 'Failover: link cut';
    case 'store_dead': case 'store_stalled': case 'store_slow': case 'store_restarted': return `Failover: ${words(event.cause)}`;
    case 'store_leaving': return 'Hand-over: store stopping';
    case 'operator': return 'Planned move';
    case 'failback': return 'Failback';
    default: return words(event.cause).replace(/^./, letter => letter.toUpperCase());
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
    if (event.state === 'isolated' && (!passage || passage.at(-1).state === 'open')) {
      passage?.push({ state: 'interrupted', at: step.at });
      const name = title(event, siteOf);
      if (!(step.at - latest.get(name)?.last < episodeGapMillis)) {
        latest.set(name, { key: event.seq, title: name, start: step.at, passages: [], culprits: new Set() });
        episodes.push(latest.get(name));
      }
      underWay.set(event.cell, passage = []);
      if (event.store || event.by) latest.get(name).culprits.add(event.by || event.store);
      latest.get(name).last = step.at;
      latest.get(name).passages.push(passage);
    }
    passage?.push(step);
    if (event.state === 'serving') underWay.delete(event.cell);
  }
  return episodes;
}

const openedAt = steps => steps.find(step => step.state === 'open')?.at ?? Infinity;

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

function outcome({ passages }) {
  const opened = passages.map(steps => openedAt(steps) - steps[0].at).filter(Number.isFinite);
  const closed = passages.length - opened.length;
  return closed > 0
    ? html('p', {}, html('span', { class: 'toned bad' }, `${closed} of ${plural(passages.length, 'cell')} not open yet`))
    : html('p', {}, `${plural(passages.length, 'cell')}, each open ${duration(Math.max(...opened))} after the decision`);
}

// reached says when the last cell entered each state.
function reached({ start, passages }) {
  const states = [...Object.keys(shapes).slice(1), 'serving'];
  const times = states.map(state => Math.max(...passages.map(steps => steps.findLast(step => step.state === state)?.at - start)));
  return states.map((state, i) => times[i] >= 0 && `${words(state)} ${duration(times[i])}`).filter(Boolean).join(' → ');
}

// A wait is reported by a gateway, by each router on its way and by a member, each
// once a second. One that ends in an episode has been sampled by reportMillis after.
const reportMillis = 4000;
// felt keeps what callers felt of each episode, for longer than members keep samples.
const felt = new Map();

// callers tells of an episode as the gateways saw it, which includes its detection.
function callers({ start, passages }, samples) {
  const end = Math.max(...passages.map(openedAt)) + reportMillis;
  const flows = samples.filter(sample => Date.parse(sample.time) >= start && Date.parse(sample.time) <= end).flatMap(sample => Object.values(sample.sites));
  if (Date.parse(samples[0]?.time) <= start) {
    const sum = field => flows.reduce((n, flow) => n + flow[field], 0);
    felt.set(start, { answered: sum('answered'), failed: sum('failed'), slowest: Math.max(0, ...flows.map(flow => flow.slowest_ms)) });
  }
  const seen = felt.get(start);
  if (!seen) return html('p', {}, 'What callers felt is not known');
  if (!seen.answered) return html('p', {}, 'No callers were reported');
  const failed = `${seen.failed ? `about ${number(seen.failed)}` : 'none'} failed`;
  // The callers of a stuck cell are refused at once, so no wait measures its outage.
  if (end === Infinity) return html('p', { class: 'felt' }, `The outage goes on; ${failed} so far`);
  const closed = end - reportMillis - start;
  return html('p', { class: 'felt' }, seen.failed && closed > seen.slowest
    ? `Callers were held or refused for over ${duration(closed)}; ${failed}`
    : `Callers waited up to ${duration(seen.slowest)}; ${failed}`);
}

// whither lists an episode's cells by the change to their pair. A cell whose home
// has moved is listed under that, whatever became of its standby.
function whither({ passages }, siteOf) {
  const change = steps => {
    const [from, to] = [steps[0], steps.findLast(step => step.state === 'open')];
    if (!to) return 'Not open yet';
    const [part, field] = from.home_store !== to.home_store ? ['Home', 'home_store'] : ['Standby', 'standby_store'];
    return from[field] === to[field] ? 'Same pair' : `${part} ${siteOf(from[field])} → ${siteOf(to[field])}`;
  };
  const groups = [...Map.groupBy(passages, change)].sort(([a], [b]) => a.localeCompare(b));
  return html('details', { class: 'whither' },
    html('summary', {}, groups.map(([name, group]) => `${name}: ${group.length}`).join(' · ')),
    groups.map(([name, group]) => html('p', { class: 'ids' }, html('b', {}, name), group.map(steps => steps[0].cell).sort((a, b) => a - b).map(cellLink))));
}

function describe(episode, siteOf, samples) {
  const heading = [html('p', {}, html('b', {}, episode.title)), html('p', {}, moment(episode.start), episode.culprits?.size > 0 && ` · ${some([...episode.culprits], mostNamed)}`)];
  const item = (...children) => html('li', { 'data-key': episode.key }, children);
  if (!episode.passages) return item(html('div', {}, heading), html('p', {}, episode.note));
  const chart = waterfall(episode);
  chart.append(html('p', {}, reached(episode) && `The last cell: ${reached(episode)}`), whither(episode, siteOf));
  return item(html('div', {}, heading, callers(episode, samples), outcome(episode)), chart);
}

let drawn = {};

export function showTimeline(events, stores, traffic) {
  if (events === drawn.events && traffic === drawn.traffic) return;
  drawn = { events, traffic };
  const sites = new Map(stores.map(store => [store.name, store.site]));
  const siteOf = name => sites.get(name) ?? name;
  const episodes = gather(events, siteOf).slice(-shownEpisodes).reverse();
  show($('#episodes'), episodes.length ? episodes.map(episode => describe(episode, siteOf, traffic?.samples ?? [])) : html('li', { class: 'dim' }, 'No cell has moved.'));
}
