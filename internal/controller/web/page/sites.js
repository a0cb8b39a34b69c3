// The map of the sites, and the demo's buttons.

import { $, html, number, show, svg } from './dom.js';

const [centreX, centreY, radiusX, radiusY, siteRadius] = [190, 158, 146, 116, 36];
// longName is the most letters that fit in a site's circle at full size.
const longName = 6;

function place(i, count) {
  const angle = 2 * Math.PI * i / count;
  return { x: centreX + radiusX * Math.sin(angle), y: centreY - radiusY * Math.cos(angle) };
}

function link(s, a, b) {
  const cut = (from, to) => s.cut_links.some(l => l.from === from.name && l.to === to.name);
  const [there, back] = [cut(a, b), cut(b, a)];
  const label = there && back ? '× cut' : there ? `× ${a.name} to ${b.name}` : back && `× ${b.name} to ${a.name}`;
  return svg('g', {},
    svg('line', { x1: a.x, y1: a.y, x2: b.x, y2: b.y, class: label || !a.alive || !b.alive ? 'bad' : '' }),
    label && svg('text', { x: (a.x + b.x) / 2, y: (a.y + b.y) / 2, class: 'cut bad' }, label));
}

function node(s, site, flow, leads) {
  const ailing = !site.member_alive || s.stores.some(store => store.site === site.name && (!store.alive || store.full));
  const text = (dy, attributes, content) => svg('text', { x: site.x, y: site.y + dy, ...attributes }, content);
  const squeeze = site.name.length > longName && { textLength: 1.7 * siteRadius, lengthAdjust: 'spacingAndGlyphs' };
  return svg('g', { class: !site.alive ? 'bad' : ailing || site.evacuated ? 'warn' : 'calm' },
    svg('circle', { cx: site.x, cy: site.y, r: siteRadius }),
    leads && text(-19, {}, 'leader'),
    text(-2, { class: 'name', ...squeeze }, site.name),
    text(16, {}, !site.alive ? '× down' : flow ? `${number(flow.answered)}/s` : 'no report'));
}

export function showSites(s, sample, members) {
  const sites = s.sites.map((site, i) => ({ ...site, ...place(i, s.sites.length) }));
  const leaderSite = members.find(member => member.name === s.leader)?.site;
  show($('#sites'),
    sites.flatMap((a, i) => sites.slice(i + 1).map(b => link(s, a, b))),
    sites.map(site => node(s, site, sample?.sites[site.name], site.name === leaderSite)));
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
