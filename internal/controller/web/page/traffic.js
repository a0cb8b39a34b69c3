// The charts of traffic.

import { $, duration, html, number, show, svg } from './dom.js';

const shownSeconds = 120;

// total adds up a sample's sites, and is null if none reported.
export function total(sample) {
  const flows = Object.values(sample?.sites ?? {});
  const sum = field => flows.reduce((n, flow) => n + flow[field], 0);
  if (flows.length === 0) return null;
  return { sites: flows.length, answered: sum('answered'), failed: sum('failed'), slowest: Math.max(...flows.map(flow => flow.slowest_ms)) };
}

// chart draws a bar for each second, so a second without a report is a gap.
function chart(points, label, field, format, tone) {
  const peak = Math.max(0, ...points.map(point => point[field]));
  const bars = points.map(point => `M${shownSeconds - 1 - point.age} 1v${-point[field] / (peak || 1)}h1.1V1z`);
  return html('div', { class: tone },
    html('p', {}, html('span', {}, label), html('span', {}, `peak ${format(peak)}`)),
    svg('svg', { viewBox: `0 0 ${shownSeconds} 1`, preserveAspectRatio: 'none', role: 'img', 'aria-label': label },
      svg('path', { d: bars.join('') })));
}

export function showTraffic(traffic) {
  const samples = traffic?.samples ?? [];
  const ageOf = sample => Math.round((Date.parse(samples.at(-1).time) - Date.parse(sample.time)) / 1000);
  const points = samples.map(sample => ({ age: ageOf(sample), ...total(sample) })).filter(point => point.sites && point.age < shownSeconds);
  show($('#charts'),
    chart(points, 'Requests a second', 'answered', number, 'calm'),
    chart(points, 'Failed a second', 'failed', number, 'bad'),
    chart(points, 'Slowest answer', 'slowest', duration, 'warn'));
}
