// The charts of traffic.

import { $, duration, html, number, show, svg } from './dom.js';
import { total } from './flows.js';

const shownSeconds = 120;

// chart draws a bar for each second, so a second without a report is a gap.
function chart(points, label, field, format, tone) {
  const peak = Math.max(0, ...points.map(point => point[field]));
  const bars = points.map(point => `M${shownSeconds - 1 - point.age} 1v${-point[field] / (peak || 1)}h1.1V1z`);
  return html('div', { class: tone },
    html('p', {}, html('span', {}, label), html('span', {}, `peak ${format(peak)}`)),
    svg('svg', { viewBox: `0 0 ${shownSeconds} 1`, preserveAspectRatio: 'none', role: 'img', 'aria-label': label },
      svg('path', { d: bars.join('') })));
}

export function showTraffic(flows, present) {
  const points = Array.from({ length: shownSeconds }, (_, age) => ({ age, ...total(flows.seconds.get(present - age)) })).filter(point => point.sites);
  show($('#charts'),
    chart(points, 'Requests a second', 'answered', number, 'calm'),
    chart(points, 'Failed a second', 'failed', number, 'bad'),
    chart(points, 'Slowest answer', 'slowest', duration, 'warn'));
}
