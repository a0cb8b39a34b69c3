// The headline, the figures, and the list of what waits.

import { $, cellLink, duration, html, moment, number, plural, setText, show, withCode, words } from './dom.js';

// sentence leaves a node's name, such as store-a1, as it is.
const sentence = text => text.replace(/^[a-z](?=[a-z]*([ ,:]|$))/, letter => letter.toUpperCase());

// A finding of more than longestTitle letters is headed by its code.
const longestTitle = 100;

// alone is true of a member that cannot tell its own isolation from the others' death.
const alone = s => !s.leader && s.sites.filter(site => site.members_heard > 0).length <= 1;

// verdict returns the headline's tone, its words, and what follows them.
export function verdict(s) {
  if (alone(s)) {
    return ['bad', 'No controller leader in reach',
      `This is the view of ${s.member}, which may itself be cut off: it hears no member at another site. The rest of the cluster may be well. Try the page at another member.`];
  }
  if (!s.leader) {
    const sites = s.sites.filter(site => site.members_heard > 0).map(site => site.name).join(', ');
    return ['bad', 'No controller leader in reach',
      `This is the view of ${s.member}, which hears sites ${sites}. There, ${plural(s.cells.filter(cell => !cell.closed).length, 'cell')} take writes. ` +
      'It cannot tell of the other sites. No cell can fail over until three members reach each other.'];
  }
  if (s.leader !== s.member) {
    return ['warn', `The leader, ${s.leader}, does not answer this browser`, `This is the view of ${s.member}.`];
  }
  const rest = (...sentences) => sentences.filter(Boolean).map(text => `${sentence(text)}.`).join(' ');
  const stuck = s.cells.filter(cell => cell.stuck).length;
  const closed = s.cells.filter(cell => cell.closed).length;
  // The member has put the gravest finding first. The list below the headline has them all.
  const [worst, next] = s.findings;
  if (!worst) return ['calm', 'Every cell is serving', 'Every site, store, link and gateway is up.'];
  const cause = s.findings.find(finding => finding.severity !== 'outage')?.detail;
  if (s.records_lost) return ['bad', `The controller has lost the records of ${plural(s.records_lost, 'cell')}`, rest('They cannot fail over', cause)];
  if (stuck) return ['bad', `${plural(stuck, 'cell')} stuck, and taking no requests`, rest(closed > stuck && `${closed - stuck} more taking no writes`, cause)];
  if (s.cells[0].epoch === 0) return ['warn', 'The cluster has not started', s.cells[0].reason];
  if (worst.code === 'cells_closed') return ['bad', `${plural(closed, 'cell')} taking no writes`, rest(next?.detail)];
  const [title, detail] = worst.detail.length > longestTitle ? [words(worst.code), worst.detail] : [worst.detail, next?.detail];
  if (worst.severity === 'outage') return ['bad', sentence(title), rest(detail)];
  if (worst.code.startsWith('cells_')) return ['warn', 'Cells have yet to settle', rest('Every cell takes writes', worst.detail)];
  return ['warn', sentence(title), rest('Every cell takes writes', detail)];
}

// whose names the source of a view that is not live, and says how far it can be trusted.
export const whose = s => (s.leader === s.member ? `It is from the leader, ${s.member}.` : verdict(s)[2]);

export function showHeadline([tone, title, detail]) {
  $('#headline').className = tone;
  setText($('#headline strong'), title);
  setText($('#headline span'), detail);
  document.title = `${tone === 'calm' ? '' : '⚠ '}${title} · Cellgate`;
}

// slowLagMillis is the standby lag at which a home begins to refuse writes.
const slowLagMillis = 300;

export function showFigures(s, flow) {
  const figure = (label, value, note, tone) =>
    html('div', { class: (!alone(s) && tone) || '' }, html('span', {}, label),
      html('b', {}, alone(s) ? 'unknown' : value), html('span', {}, alone(s) ? 'no other site is heard' : note));
  const count = test => s.cells.filter(test).length;
  const worst = follower => Math.max(...s.cells.map(cell => cell[follower].ms));
  const [all, writing, spared] = [s.cells.length, count(cell => !cell.closed), count(cell => cell.protected && !cell.closed)];
  const [onThree, onTwo] = [count(cell => cell.standbys?.length > 1), count(cell => cell.on_two_sites)];
  const reporting = `from ${Math.min(flow?.sites ?? 0, s.sites.length)} of ${s.sites.length} sites`;
  const configured = s.nodes.filter(node => node.role === 'gateway').reduce((sum, node) => sum + node.configured, 0);
  const g = { ...s.gateways, expected: Math.max(configured, s.gateways.count) };
  show($('#figures'),
    figure('Cells taking writes', `${writing} / ${all}`, `${count(cell => cell.stuck)} stuck`, writing < all && 'bad'),
    onThree + onTwo > 0
      ? figure('Cells on three sites', `${onThree} / ${onThree + onTwo}`, `${all - spared} with no third copy ready`, (onTwo > 0 || spared < all) && 'warn')
      : figure('Cells with a ready spare', `${spared} / ${all}`, `worst spare lag ${duration(worst('spare_lag'))}`, spared < all && 'warn'),
    figure('Requests a second', flow ? number(flow.answered) : 'unknown', reporting),
    figure('Failed a second', flow ? number(flow.failed) : 'unknown', `429 and 5xx, ${reporting}`, flow?.failed > 0 && 'bad'),
    figure('Worst standby lag', duration(worst('standby_lag')), 'in applying; writes are on its disk', worst('standby_lag') > slowLagMillis && 'warn'),
    figure('Gateways with present routes', `${number(g.current)} / ${number(g.expected)}`, `last change took ${duration(g.spread_ms)}`, g.count === 0 ? 'bad' : g.current < g.expected && 'warn'));
}

function waiting(group) {
  const { stuck, wait, cells, remedy } = group;
  const ids = html('p', { class: 'ids' }, cells.map(cellLink));
  return html('li', { class: stuck ? 'bad' : remedy ? 'warn' : 'calm', 'data-key': `${stuck} ${wait}` },
    html('p', {}, html('b', { class: 'toned' }, `${stuck ? 'STUCK' : 'Waiting'}: ${wait}`), ` · ${plural(cells.length, 'cell')}`),
    stuck ? ids : html('details', {}, html('summary', {}, 'Which'), ids),
    group.down_stores && html('p', { class: 'needed' }, html('b', {}, 'Down, and in their pairs: '), group.down_stores.join(', ')),
    html('p', {}, `Cell ${group.example}: ${group.reason}`),
    remedy && html('p', { class: 'dim' }, 'Remedy: ', withCode(remedy)));
}

export function showAttention(s) {
  const items = [
    ...s.waits.filter(group => group.stuck).map(waiting),
    ...s.findings.map(finding => html('li', { class: finding.severity === 'outage' ? 'bad' : 'warn', 'data-key': finding.code },
      html('p', {}, html('b', { class: 'toned' }, `${sentence(finding.severity)}: ${finding.code}`)),
      html('p', {}, withCode(finding.detail)))),
    ...s.waits.filter(group => !group.stuck).map(waiting),
    ...s.holds.map(hold => html('li', { class: 'warn' },
      html('p', {}, html('b', { class: 'toned' }, `Hold: ${hold.scope}${hold.failover ? ', failovers too' : ''}`), ` · until ${moment(hold.expires)}`),
      html('p', {}, html('bdi', {}, hold.who), ': ', html('bdi', {}, hold.reason)))),
    ...s.operations.map(op => html('li', { class: 'calm' },
      html('b', { class: 'toned' }, `Under way: ${words(op.kind)} ${op.target}`), ` · ${plural(op.remaining, 'cell')} to go`)),
  ];
  $('#attention').hidden = items.length === 0;
  show($('#attention ul'), items);
}
