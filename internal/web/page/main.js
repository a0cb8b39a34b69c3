// Signs in, keeps the source current, and draws it.

import { showCells } from './cells.js';
import { $, duration, moment, setText } from './dom.js';
import { showControls, showSites } from './sites.js';
import { Source, Unauthorized } from './source.js';
import { showAttention, showFigures, showHeadline, verdict } from './summary.js';
import { showTimeline } from './timeline.js';
import { showTraffic, total } from './traffic.js';

// Pauses between reads, in milliseconds, and the age at which a view is not live.
const [statusPause, trafficPause, membersPause, staleAfter] = [250, 1000, 2000, 4000];
const tokenKey = 'cellgate-admin-token';

let source = null;

function draw() {
  if (!source) return;
  const { status: s, traffic } = source;
  const age = Date.now() - (source.heardAt || source.openedAt);
  const stale = age > staleAfter;
  $('#board').hidden = !s && !stale;
  $('#board').className = stale ? 'stale' : '';
  if (stale) {
    showHeadline(['bad', 'No controller member answers this browser', s ? `What is below is ${duration(age)} old.` : '']);
    setText($('#source'), 'Not live');
  }
  if (!s || stale) return;
  const sample = traffic?.samples?.at(-1);
  setText($('#source'), `${moment(source.heardAt)} · view of ${s.member}${s.leader === s.member ? `, leader in term ${s.term}` : ''}`);
  showHeadline(verdict(s));
  showFigures(s, total(sample));
  showSites(s, sample, source.members);
  showControls(s, source.controls);
  showCells(s);
  showAttention(s);
  showTraffic(traffic);
  showTimeline(source.events, s.stores);
}

// repeat calls read for as long as its source is in use. A failure shows as age.
async function repeat(own, pause, read) {
  while (source === own) {
    try {
      await read();
    } catch (error) {
      if (error instanceof Unauthorized && source === own) signOut('The cluster does not accept that token.');
    }
    draw();
    await new Promise(resolve => setTimeout(resolve, pause));
  }
}

function signIn(token) {
  if (!/^[!-~]+$/.test(token)) return signOut('A token has no spaces, and only ASCII letters, digits and signs.');
  sessionStorage.setItem(tokenKey, token);
  const own = source = Object.assign(new Source(token), { openedAt: Date.now() });
  [$('#login').hidden, $('#forget').hidden, $('#token').value] = [true, false, ''];
  repeat(own, membersPause, () => own.readMembers());
  repeat(own, trafficPause, () => own.readTraffic());
  repeat(own, statusPause, async () => {
    await own.readStatus();
    await own.readEvents();
  });
}

function signOut(why) {
  sessionStorage.removeItem(tokenKey);
  source = null;
  [$('#login').hidden, $('#forget').hidden, $('#board').hidden] = [false, true, true];
  setText($('#refusal'), why);
  setText($('#source'), '');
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
$('#rows').addEventListener('click', draw);
$('#controls').addEventListener('click', ({ target }) => {
  if (target.dataset.action) source.ask(`/v1/demo/${target.dataset.action}`, 'POST').catch(error => alert(error.message));
});
addEventListener('hashchange', start);
start();
