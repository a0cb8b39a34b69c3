// Reads the cluster from whichever member leads.

import { Tallies } from './callers.js';
import { Flows } from './flows.js';

// A call that has been silent for hedgeMillis goes on while others are tried, since the link or the
// member may only be slow. It is given up at askMillis, or when its answer is of no more use.
const [hedgeMillis, askMillis] = [1500, 30000];
// The history is read in pages, each of which a slow link can carry in that time.
const [maxEvents, pageEvents] = [8192, 512];

export class Unauthorized extends Error {}
// Invalid is a member's reason for refusing a question.
export class Invalid extends Error {}

export const sleep = millis => new Promise(resolve => setTimeout(resolve, millis));

// mostTelling picks one of the errors of several members.
const mostTelling = ({ errors }) => errors.find(error => error instanceof Unauthorized || error instanceof Invalid) ?? new Error('no member answers');

const fromLeader = status => status.leader === status.member;

const membersHeard = status => status.sites.reduce((sum, site) => sum + site.members_heard, 0);

// worth ranks the views of members that do not lead: one with records, then one that
// hears more of the others, since a member that is cut off takes all the rest for dead.
const worth = status => (status.cells[0].epoch > 0 ? membersHeard(status) : 0);

// The members are remembered for a page that is loaded while its own server is down.
const membersKey = 'cellgate-members';

export const knownMembers = () => JSON.parse(localStorage.getItem(membersKey)) ?? [];

export class Source {
  // members, controls and config are from the server of the page, and member is the one in use.
  members = [];
  controls = '';
  config = '';
  member = null;
  status = null;
  // askedAt dates the status. It may have been made at once, and then been long on its way.
  askedAt = 0;
  // heardAt is when the last piece of any status came.
  heardAt = 0;
  // unanswered says that every member has been asked, to no avail.
  unanswered = false;
  // events is null until the end of the history has been read, and older says that there may be more before them.
  events = null;
  older = false;
  flows = new Flows();
  tallies = new Tallies();
  // inUse ends the calls to the member in use when another takes its place.
  #inUse = new AbortController();
  #askedForTraffic = new Set();

  constructor(token) {
    this.token = token;
  }

  async ask(url, { method, signal, onPiece } = {}) {
    const response = await fetch(url, {
      method,
      headers: { Authorization: `Bearer ${this.token}` },
      signal: AbortSignal.any([AbortSignal.timeout(askMillis), signal].filter(Boolean)),
    });
    if (response.status === 401) throw new Unauthorized();
    if (response.status === 400) throw new Invalid((await response.json()).detail);
    if (!response.ok) throw new Error(`${url} answered ${response.status}`);
    const transform = (piece, rest) => {
      onPiece?.();
      rest.enqueue(piece);
    };
    return new Response(response.body.pipeThrough(new TransformStream({ transform }))).json();
  }

  async readMembers() {
    const recall = () => {
      if (this.members.length === 0) this.members = knownMembers();
    };
    const hedge = setTimeout(recall, hedgeMillis);
    try {
      const { members, controls, config } = await this.ask('/v1/members').catch(error => {
        if (error instanceof Unauthorized) throw error;
        recall();
        this.unanswered ||= this.members.length === 0;
        return this.#askAny('/v1/members');
      });
      localStorage.setItem(membersKey, JSON.stringify(members));
      // The browser may know this server by another name than the configuration does.
      this.members = controls ? members : [...members, { url: '' }];
      [this.controls, this.config] = [controls ?? '', config];
    } finally {
      clearTimeout(hedge);
    }
  }

  async #askAny(path) {
    const calls = new AbortController();
    try {
      return await Promise.any(this.members.map(({ url }) => this.ask(url + path, calls)));
    } catch (failure) {
      throw mostTelling(failure);
    } finally {
      calls.abort();
    }
  }

  // readStatus stays with a member while it leads. Otherwise it takes the first leader
  // to answer, or else the best view. Of equal views it keeps to the one that it has.
  async readStatus() {
    if (this.members.length === 0) return;
    const [answers, calls, answered] = [[], new AbortController(), Promise.withResolvers()];
    const inUse = ({ status }) => status.member === this.status?.member;
    const askLeader = async member => {
      const askedAt = Date.now();
      const status = await this.ask(`${member.url}/v1/status`, { signal: calls.signal, onPiece: () => { this.heardAt = Date.now(); } });
      const answer = { member, status, askedAt };
      answers.push(answer);
      answered.resolve();
      if (fromLeader(status)) return answer;
      // A view that is already no leader's is renewed without the wait for a better one.
      if (inUse(answer) && !fromLeader(this.status)) Object.assign(this, answer);
      throw new Error('not the leader');
    };
    const bestView = () => answers.sort((a, b) => worth(b.status) - worth(a.status) || inUse(b) - inUse(a) || b.status.applied - a.status.applied)[0];
    const usual = this.status && fromLeader(this.status) && askLeader(this.member);
    let best = usual && await Promise.race([usual.catch(() => null), this.#silence(calls.signal)]);
    try {
      best ||= await Promise.race([
        Promise.any(this.members.map(member => (usual && member.url === this.member.url ? usual : askLeader(member)))),
        answered.promise.then(() => this.#silence(calls.signal)).then(bestView),
      ]);
    } catch (failure) {
      best = bestView();
      this.unanswered = !best;
      if (!best) throw mostTelling(failure);
    } finally {
      calls.abort();
    }
    if (best.status.member !== this.status?.member) {
      this.#inUse.abort();
      this.#inUse = new AbortController();
    }
    Object.assign(this, best);
  }

  // #silence waits until no status is coming in. To ask others before then would only share a slow link
  // among them, and to settle for another view would cut off the leader's.
  async #silence(signal) {
    await sleep(hedgeMillis);
    while (!signal.aborted && Date.now() < this.heardAt + hedgeMillis) await sleep(this.heardAt + hedgeMillis - Date.now());
  }

  async locate(id) {
    return (await this.#askAny(`/v1/locate?id=${encodeURIComponent(id)}`)).cell;
  }

  // readEvents begins with the latest page. From then on it reads what is new, and one older page.
  async readEvents() {
    if (!this.status) return;
    const { last_event: last } = this.status;
    const read = async query => (await this.ask(`${this.member.url}/v1/events?${query}`, this.#inUse)).events;
    const newest = this.events?.at(-1)?.seq;
    // The numbers start again if the controller's disks are lost.
    if (!newest || (fromLeader(this.status) && last < newest)) {
      this.events = last > 0 ? await read(`after=${Math.max(0, last - pageEvents)}`) : [];
      this.older = this.events[0]?.seq > 1;
    } else if (last > newest) {
      const limit = last - newest > pageEvents ? `&limit=${pageEvents}` : '';
      this.events = [...this.events, ...await read(`after=${newest}${limit}`)].slice(-maxEvents);
    }
    if (!this.older) return;
    const oldest = this.events[0].seq;
    const page = (await read(`after=${Math.max(0, oldest - 1 - pageEvents)}&limit=${pageEvents}`)).filter(event => event.seq < oldest);
    this.events = [...page, ...this.events].slice(-maxEvents);
    this.older = page[0]?.seq > 1 && this.events.length < maxEvents;
  }

  // readTraffic asks each member for its new samples, and waits for none. One that is out of reach is caught up with later.
  readTraffic() {
    if (!this.status) return;
    for (const { name, url } of [{ ...this.member, name: this.status.member }, ...this.members]) {
      if (!name || this.#askedForTraffic.has(name)) continue;
      this.#askedForTraffic.add(name);
      this.ask(`${url}/v1/traffic?after=${this.flows.after(name)}`)
        .then(traffic => this.flows.add(name, traffic), () => {})
        .finally(() => this.#askedForTraffic.delete(name));
    }
  }
}
