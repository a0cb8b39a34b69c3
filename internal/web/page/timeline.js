// The timeline: the controller's events, gathered into episodes.

import { $, duration, html, moment, plural, shapes, show, svg, words } from './dom.js';

const [shownEpisodes, mostNamed] = [12, 6];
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
    const step = { state: event.state, at: Date.parse(event.time) };
    if (event.cell === undefined) {
      episodes.push({ title: event.by, note: event.note, start: step.at });
      continue;
    }
    let passage = underWay.get(event.cell);
    if (event.state === 'isolated' && (!passage || passage.at(-1).state === 'open')) {
      passage?.push({ state: 'interrupted', at: step.at });
      const name = title(event, siteOf);
      if (!(step.at - latest.get(name)?.last < episodeGapMillis)) {
        latest.set(name, { title: name, start: step.at, passages: [], culprits: new Set() });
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
    : html('p', {}, `${plural(passages.length, 'cell')}, each open within ${duration(Math.max(...opened))}`);
}

// reached says when the last cell entered each state.
function reached({ start, passages }) {
  const states = [...Object.keys(shapes).slice(1), 'serving'];
  const times = states.map(state => Math.max(...passages.map(steps => steps.findLast(step => step.state === state)?.at - start)));
  return states.map((state, i) => times[i] >= 0 && `${words(state)} ${duration(times[i])}`).filter(Boolean).join(' → ');
}

function describe(episode) {
  const heading = [html('p', {}, html('b', {}, episode.title)), html('p', {}, [moment(episode.start), ...episode.culprits ?? []].slice(0, mostNamed).join(' · '))];
  if (!episode.passages) return html('li', {}, html('div', {}, heading), html('p', {}, episode.note));
  const chart = waterfall(episode);
  chart.append(html('p', {}, reached(episode) && `The last cell: ${reached(episode)}`));
  return html('li', {}, html('div', {}, heading, outcome(episode)), chart);
}

let drawn = null;

export function showTimeline(events, stores) {
  if (events === drawn) return;
  drawn = events;
  const siteOf = name => stores.find(store => store.name === name)?.site ?? '';
  const episodes = gather(events, siteOf).slice(-shownEpisodes).reverse();
  show($('#episodes'), episodes.length ? episodes.map(describe) : html('li', { class: 'dim' }, 'No cell has moved.'));
}
