// The map of the sites, and the demo's buttons.

import { $, html, number, show, svg } from './dom.js';
import { inService } from './machines.js';

const [width, margin, siteRadius] = [380, 42, 36];
// A ring of many sites is drawn taller, so that the links between neighbours show.
const heightFor = count => (count > 6 ? 400 : 316);
// longName is the most letters that fit in a site's circle at full size.
const longName = 6;

function place(i, count) {
  const angle = 2 * Math.PI * i / count;
  return { x: width / 2 + (width / 2 - margin) * Math.sin(angle), y: margin + (heightFor(count) / 2 - margin) * (1 - Math.cos(angle)) };
}

function link(s, a, b) {
  const cut = (from, to) => s.cut_links.some(l => l.from === from.name && l.to === to.name);
  const [there, back] = [cut(a, b), cut(b, a)];
  const label = there && back ? '× cut' : there ? `× ${a.name} to ${b.name}` : back && `× ${b.name} to ${a.name}`;
  return svg('g', {},
    svg('line', { x1: a.x, y1: a.y, x2: b.x, y2: b.y, class: label || !a.alive || !b.alive ? 'bad' : '' }),
    label && svg('text', { x: (a.x + b.x) / 2, y: (a.y + b.y) / 2, class: 'cut bad' }, label));
}

// ailment says in a word or two why a site that is up does not do its full part.
function ailment(s, site) {
  const listed = s.stores.filter(store => store.site === site.name);
  const stores = listed.filter(inService);
  const up = stores.filter(store => store.alive).length;
  if (stores.length === 0) return listed.some(store => store.unused) ? 'not added' : 'retired';
  if (up < stores.length) return up === 0 ? '! no store' : `! ${up}/${stores.length} up`;
  if (!site.member_alive) return '! member';
  if (stores.some(store => store.full)) return '! disk full';
  return stores.every(store => store.mode === 'draining') ? 'draining' : site.evacuated && 'evacuated';
}

function node(s, site, flow, leads) {
  const ailing = site.alive && ailment(s, site);
  const text = (dy, attributes, content) => svg('text', { x: site.x, y: site.y + dy, ...attributes }, content);
  const squeeze = site.name.length > longName && { textLength: 1.7 * siteRadius, lengthAdjust: 'spacingAndGlyphs' };
  return svg('g', { class: !site.alive ? 'bad' : ailing ? 'warn' : 'calm' },
    svg('circle', { cx: site.x, cy: site.y, r: siteRadius }),
    leads && text(-19, {}, 'leader'),
    text(-2, { class: 'name', ...squeeze }, site.name),
    text(16, {}, !site.alive ? '× down' : ailing || (flow ? `${number(flow.answered)}/s` : 'no report')));
}

export function showSites(s, sample, members) {
  const sites = s.sites.map((site, i) => ({ ...site, ...place(i, s.sites.length) }));
  const leaderSite = members.find(member => member.name === s.leader)?.site;
  $('#sites').setAttribute('viewBox', `0 0 ${width} ${Math.round(Math.max(...sites.map(site => site.y))) + margin}`);
  show($('#sites'),
    sites.flatMap((a, i) => sites.slice(i + 1).map(b => link(s, a, b))),
    sites.map(site => node(s, site, sample?.get(site.name), site.name === leaderSite)));
}

// showControls shows nothing unless the demo serves the page.
export function showControls(s, controls) {
  const button = (label, action) => html('button', { 'data-action': action, ...(controls !== 'free' && { disabled: '' }) }, label);
  show($('#controls'), controls && [
    ...s.sites.map(site => button(`Cut ${site.name}`, `cut/${site.name}`)),
    button('Heal', 'heal'),
    controls !== 'free' && html('p', { class: 'dim' }, 'The demo has the controls. With --stay, you get them.'),
  ]);
}
