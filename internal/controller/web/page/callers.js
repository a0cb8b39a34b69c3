// What callers felt of each episode, as their gateways reported it. That includes its detection.
//
// Gateways do not count by cell, so each second is charged to one episode: of those that had a
// cell closed, a failover before a planned move, and then the earliest. No failure counts twice.
// A lost site's own callers are charged to its loss until it is back, however late it reports them.

import { duration, html, moment, number, plural, some } from './dom.js';
import { secondOf, total } from './flows.js';

// A wait is reported by a gateway, by each router on its way and by a member, each
// once a second. One that ends in an episode has been sampled by reportSeconds after.
const reportSeconds = 4;
// No member has more to say of a second that is older than keptSeconds.
const keptSeconds = 310;
const mostNamed = 4;

// openedAt is when a passage's cell opened, or was taken over by a failover.
export const openedAt = steps => steps.find(step => ['open', 'serving', 'interrupted'].includes(step.state))?.at ?? Infinity;

const emptyTally = () => ({ from: Infinity, seconds: 0, answered: 0, failed: 0, failing: 0, slowest: 0,
  failedAt: new Map(), silent: new Set(), sharedWith: new Set(), backAt: new Map() });

function count(tally, sites) {
  const { answered, failed, slowest } = total(sites) ?? emptyTally();
  tally.seconds++;
  tally.answered += answered;
  tally.failed += failed;
  tally.failing += failed > 0;
  tally.slowest = Math.max(tally.slowest, slowest);
  for (const [site, flow] of sites) {
    if (!flow) tally.silent.add(site);
    else if (flow.failed) tally.failedAt.set(site, (tally.failedAt.get(site) ?? 0) + flow.failed);
  }
}

// spans returns the stretches of seconds in which an episode's closed cells can show, in order.
function spans({ passages }) {
  const found = [];
  for (const steps of passages) {
    const [from, to, last] = [secondOf(steps[0].at), secondOf(openedAt(steps)) + reportSeconds, found.at(-1)];
    if (from <= last?.to) last.to = Math.max(last.to, to);
    else found.push({ from, to });
  }
  return found;
}

// bears reports whether a site's callers still feel a claim's loss of that site. It is back once it
// has served them for a second without a failure, or has been given a cell.
function bears(claim, { backAt }, second, [site, flow]) {
  if (!flow || !claim.lost?.includes(site) || second < secondOf(claim.start)) return false;
  const served = flow.answered && !flow.failed && second > secondOf(claim.start) + reportSeconds;
  if (served && !backAt.has(site)) backAt.set(site, second);
  return second <= Math.min(backAt.get(site) ?? Infinity, secondOf(claim.usedAgain.get(site) ?? Infinity)) + reportSeconds;
}

// charge shares one second's sites out among the episodes. Seconds must come in order.
function charge(claims, tallies, second, sites) {
  const current = claims.filter(claim => claim.spans.some(({ from, to }) => from <= second && second <= to));
  const ownerOf = report => claims.findLast(claim => bears(claim, tallies.get(claim.key), second, report)) ?? current[0];
  for (const [owner, own] of Map.groupBy(sites, ownerOf)) {
    if (owner) count(tallies.get(owner.key), new Map(own));
  }
  for (const claim of current) {
    const tally = tallies.get(claim.key);
    tally.from = Math.min(tally.from, second);
    if (claim !== current[0]) tally.sharedWith.add(current[0].start);
  }
}

export class Tallies {
  // settled has each episode's sums of the seconds that have been taken out of the flows.
  #settled = new Map();

  // update returns the tally of each episode, by its key. It takes old seconds out of the flows, so an outage may last for any time.
  update(episodes, flows, present) {
    const claims = episodes.filter(episode => episode.passages).sort((a, b) => b.failover - a.failover).map(episode => ({ ...episode, spans: spans(episode) }));
    this.#settled = new Map(claims.map(({ key }) => [key, this.#settled.get(key) ?? emptyTally()]));
    const inOrder = () => [...flows.seconds].sort(([a], [b]) => a - b);
    for (const [second, sites] of inOrder()) {
      if (second < present - keptSeconds && flows.seconds.delete(second)) charge(claims, this.#settled, second, sites);
    }
    const tallies = structuredClone(this.#settled);
    for (const [second, sites] of inOrder()) charge(claims, tallies, second, sites);
    return tallies;
  }
}

export function describeCallers({ start, passages, closed: [stuck] }, tally, present) {
  const note = text => text && html('p', {}, text);
  const shared = tally.sharedWith.size > 0 && `counted under the episode of ${some([...tally.sharedWith].map(moment), 1)}`;
  if (tally.seconds === 0) return [note(shared ? `Its callers are ${shared}` : 'What callers felt is not known')];
  const failed = tally.failed ? `about ${number(Math.max(1, tally.failed))} failed, in ${plural(tally.failing, 'second')}` : `none failed${tally.silent.size ? ' at the sites that reported' : ''}`;
  // The callers of a stuck cell are refused at once, so no wait measures its outage.
  const closed = Math.max(0, ...passages.map(steps => openedAt(steps) - steps[0].at).filter(Number.isFinite));
  let felt = `Callers waited up to ${duration(tally.slowest)}; ${failed}`;
  if (stuck) felt = `The outage goes on, after ${duration(Math.max(0, present + 1 - secondOf(stuck[0].at)) * 1000)}; so far ${failed}`;
  else if (tally.failed && closed > tally.slowest) felt = `Callers were held or refused for over ${duration(closed)}; ${failed}`;
  return [
    tally.answered ? html('p', { class: 'felt' }, felt) : note('No callers were reported'),
    note(tally.failed > 0 && `Failed at ${[...tally.failedAt].sort().map(([site, n]) => `${site}: ${number(Math.max(1, n))}`).join(' · ')}`),
    tally.silent.size > 0 && html('p', {}, html('span', { class: 'toned warn' }, `Not counted: callers at ${some([...tally.silent].sort(), mostNamed)}, while no report came from there`)),
    note(tally.from > secondOf(start) + 1 && `Counted only from ${moment(tally.from * 1000)}`),
    note(shared && `Part of its time is ${shared}`),
  ];
}
