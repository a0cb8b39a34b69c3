// What callers felt of each episode, as their gateways reported it. That includes its detection.
//
// Gateways do not count by cell, so each second is charged to one episode: of those that had a
// cell closed, a failover before a planned move, and then the earliest. No failure counts twice.
// A lost site's own failures are charged to its loss, for as long as they go on.

import { duration, html, moment, number, plural, some } from './dom.js';
import { secondOf, total } from './flows.js';

// A wait is reported by a gateway, by each router on its way and by a member, each
// once a second. One that ends in an episode has been sampled by reportSeconds after.
const reportSeconds = 4;
// No member has more to say of a second that is older than keptSeconds.
const keptSeconds = 310;
const mostNamed = 4;

export const openedAt = steps => steps.find(step => step.state === 'open' || step.state === 'serving')?.at ?? Infinity;

const emptyTally = () => ({ from: Infinity, until: -Infinity, seconds: 0, answered: 0, failed: 0, failing: 0, slowest: 0,
  failedAt: new Map(), silent: new Set(), sharedWith: new Set() });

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

// charge shares one second's sites out among the episodes. Seconds must come in order.
function charge(claims, tallies, second, sites) {
  const current = claims.filter(claim => claim.spans.some(({ from, to }) => from <= second && second <= to));
  const lasting = claims.filter(claim => current.includes(claim) || second - tallies.get(claim.start).until <= reportSeconds);
  const ownerOf = ([site, flow]) => (flow?.failed && lasting.findLast(claim => claim.lost?.includes(site))) || current[0];
  for (const [owner, own] of Map.groupBy(sites, ownerOf)) {
    if (owner) count(Object.assign(tallies.get(owner.start), { until: second }), new Map(own));
  }
  for (const claim of current) {
    const tally = tallies.get(claim.start);
    [tally.from, tally.until] = [Math.min(tally.from, second), second];
    if (claim !== current[0]) tally.sharedWith.add(current[0].start);
  }
}

export class Tallies {
  // settled has each episode's sums of the seconds that have been taken out of the flows.
  #settled = new Map();

  // update returns the tally of each episode, by its start. It takes old seconds out of the flows, so an outage may last for any time.
  update(episodes, flows, present) {
    const claims = episodes.filter(episode => episode.passages).sort((a, b) => b.failover - a.failover).map(episode => ({ ...episode, spans: spans(episode) }));
    this.#settled = new Map(claims.map(({ start }) => [start, this.#settled.get(start) ?? emptyTally()]));
    const inOrder = () => [...flows.seconds].sort(([a], [b]) => a - b);
    for (const [second, sites] of inOrder()) {
      if (second < present - keptSeconds && flows.seconds.delete(second)) charge(claims, this.#settled, second, sites);
    }
    const tallies = structuredClone(this.#settled);
    for (const [second, sites] of inOrder()) charge(claims, tallies, second, sites);
    return tallies;
  }
}

export function describeCallers({ start, passages }, tally, present) {
  const note = text => text && html('p', {}, text);
  const shared = tally.sharedWith.size > 0 && `counted under the episode of ${some([...tally.sharedWith].map(moment), 1)}`;
  const stuck = passages.find(steps => openedAt(steps) === Infinity);
  if (tally.seconds === 0) return [note(shared ? `Its callers are ${shared}` : 'What callers felt is not known')];
  const failed = tally.failed ? `about ${number(Math.max(1, tally.failed))} failed, in ${plural(tally.failing, 'second')}` : `none failed${tally.silent.size ? ' at the sites that reported' : ''}`;
  // The callers of a stuck cell are refused at once, so no wait measures its outage.
  const closed = Math.max(...passages.map(steps => openedAt(steps) - steps[0].at));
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
