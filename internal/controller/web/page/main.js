// Signs in, keeps the source current, and draws it.

import { showCells } from './cells.js';
import { pick, picked, showDetail } from './detail.js';
import { $, duration, html, moment, setConfig, setText, show } from './dom.js';
import { total } from './flows.js';
import { showLoad, showMachines, showRegions } from './machines.js';
import { showControls, showSites } from './sites.js';
import { Invalid, knownMembers, sleep, Source, Unauthorized } from './source.js';
import { showAttention, showFigures, showHeadline, verdict, whose } from './summary.js';
import { showTimeline } from './timeline.js';
import { showTraffic } from './traffic.js';

// Pauses between reads, in milliseconds, and the age at which a view is not live.
const [statusPause, trafficPause, membersPause, staleAfter] = [250, 1000, 2000, 4000];
const tokenKey = 'cellgate-admin-token';

let source = null;

// showMembers links to the page at each member, for when this one is lost.
function showMembers() {
  const links = knownMembers().filter(({ url }) => /^https?:/.test(url)).map(({ name, url }) => html('a', { href: url, title: url }, name));
  show($('#members'), links.length > 0 && [html('span', {}, 'Also at'), ...links]);
}

function draw() {
  if (!source) return;
  const { status: s, flows } = source;
  const age = Date.now() - source.askedAt;
  const stale = s ? age > staleAfter : source.unanswered;
  $('#board').hidden = !s && !stale;
  if ($('#board').hidden) setText($('#source'), 'Loading…');
  setConfig(source.config);
  // Only a leader, or a member that follows one, knows that its view is the cluster's.
  $('#board').className = stale ? 'stale' : s && !s.leader ? 'doubtful' : '';
  showMembers();
  if (stale) {
    const why = Date.now() - source.heardAt < staleAfter ? 'Answers reach this browser too slowly' : 'No controller member answers this browser';
    showHeadline(['bad', why, s ? `What is below is ${duration(age)} old. ${whose(s)}` : '']);
    setText($('#source'), 'Not live');
  }
  if (!s) return;
  showCells(s, picked);
  showDetail(s, source);
  if (!stale) {
    setText($('#source'), `${moment(source.askedAt)} · view of ${s.member}${s.leader === s.member ? `, leader in term ${s.term}` : ''}`);
    showHeadline(verdict(s));
  }
  const present = flows.present(s.member);
  const sample = flows.seconds.get(present) ?? flows.seconds.get(present + 1);
  showFigures(s, total(sample));
  showSites(s, sample, source.members);
  showControls(s, source.controls);
  showAttention(s);
  showLoad(s);
  showMachines(s);
  showRegions(s);
  showTraffic(flows, present);
  showTimeline(source, present);
}

function choose(cell, account) {
  pick(cell, account);
  setText($('#not-found'), '');
  draw();
}

// closeDetail leaves the focus on the cell, if it was in what is about to be hidden.
function closeDetail() {
  if ($('#cell').contains(document.activeElement)) $(`#rows [data-cell="${picked}"]`)?.focus();
  choose(null);
}

// keepCopy has the browser keep the page's files, so that a reload works while this
// server is down. Browsers allow that only with HTTPS or on loopback.
function keepCopy() {
  const only = { createScriptURL: () => 'worker.js' };
  const policy = globalThis.trustedTypes?.createPolicy('worker', only) ?? only;
  navigator.serviceWorker?.register(policy.createScriptURL(''));
}

// repeat calls read for as long as its source is in use. A failure shows as age.
async function repeat(own, pause, read) {
  while (source === own) {
    try {
      await read();
    } catch (error) {
      if (error instanceof Unauthorized && source === own) signOut('The cluster does not accept that token.');
    }
    await sleep(pause);
  }
}

function signIn(token) {
  if (!/^[!-~]+$/.test(token)) return signOut('A token has no spaces, and only ASCII letters, digits and signs.');
  sessionStorage.setItem(tokenKey, token);
  const own = source = new Source(token);
  [$('#login').hidden, $('#forget').hidden, $('#token').value] = [true, false, ''];
  repeat(own, membersPause, () => own.readMembers());
  repeat(own, trafficPause, () => own.readTraffic());
  repeat(own, statusPause, () => own.readStatus());
  repeat(own, statusPause, () => own.readEvents());
}

function signOut(why) {
  sessionStorage.removeItem(tokenKey);
  source = null;
  [$('#login').hidden, $('#forget').hidden, $('#board').hidden] = [false, true, true];
  show($('#controls'));
  setText($('#refusal'), why);
  setText($('#source'), '');
  showMembers();
  document.title = 'Cellgate';
  $('#token').focus();
}

// A browser never sends a fragment to a server. It is taken out of the address at once.
function start() {
  const token = new URLSearchParams(location.hash.slice(1)).get('token') ?? sessionStorage.getItem(tokenKey);
  history.replaceState(null, '', location.pathname);
  if (token) signIn(token);
  else signOut('');
}

$('#login').addEventListener('submit', event => {
  event.preventDefault();
  signIn($('#token').value.trim());
});
$('#forget').addEventListener('click', () => signOut(''));
$('#board').addEventListener('click', ({ target }) => {
  if (target.dataset.cell) choose(Number(target.dataset.cell));
  if (target.id === 'close') closeDetail();
});
$('#rows').addEventListener('focusin', ({ target }) => {
  if (picked !== null && picked !== Number(target.dataset.cell)) choose(Number(target.dataset.cell));
});
addEventListener('keydown', ({ key }) => key === 'Escape' && closeDetail());
$('#find-cell').addEventListener('submit', event => {
  event.preventDefault();
  choose($('#cell-number').valueAsNumber);
});
$('#find-account').addEventListener('submit', event => {
  event.preventDefault();
  const account = $('#account').value;
  source.locate(account).then(cell => choose(cell, account), error =>
    setText($('#not-found'), error instanceof Invalid ? error.message : 'No member could look that up.'));
});
$('#controls').addEventListener('click', ({ target }) => {
  if (target.dataset.action) source.ask(`/v1/demo/${target.dataset.action}`, { method: 'POST' }).catch(error => alert(error.message));
});
addEventListener('hashchange', start);
setInterval(draw, statusPause);
start();
keepCopy();
