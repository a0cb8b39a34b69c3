// Reads the cluster from whichever member leads.

// A poll is soon repeated. A lookup is made once, so it waits for a busy member or browser.
const askMillis = 1500;
const locateMillis = 30000;
const maxEvents = 8192;

export class Unauthorized extends Error {}

const fromLeader = status => status.leader === status.member;

const membersHeard = status => status.sites.reduce((sum, site) => sum + site.members_heard, 0);

// worth ranks the views of members that do not lead: one with records, then one that
// hears more of the others, since a member that is cut off takes all the rest for dead.
const worth = status => (status.cells[0].epoch > 0 ? membersHeard(status) : 0);

// The members are remembered for a page that is loaded while its own server is down.
const membersKey = 'cellgate-members';

export const knownMembers = () => JSON.parse(localStorage.getItem(membersKey)) ?? [];

export class Source {
  // members and controls are from the server of the page, and member is the one in use.
  members = [];
  controls = '';
  member = null;
  status = null;
  heardAt = 0;
  events = [];
  traffic = null;

  constructor(token) {
    this.token = token;
  }

  async ask(url, method = 'GET', millis = askMillis) {
    const response = await fetch(url, {
      method,
      headers: { Authorization: `Bearer ${this.token}` },
      signal: AbortSignal.timeout(millis),
    });
    if (response.status === 401) throw new Unauthorized();
    if (!response.ok) throw new Error(`${url} answered ${response.status}`);
    return response.json();
  }

  async readMembers() {
    try {
      const { members, controls } = await this.ask('/v1/members');
      localStorage.setItem(membersKey, JSON.stringify(members));
      // The browser may know this server by another name than the configuration does.
      this.members = controls ? members : [...members, { url: '' }];
      this.controls = controls ?? '';
    } catch (error) {
      if (this.members.length === 0 && !(error instanceof Unauthorized)) this.members = knownMembers();
      throw error;
    }
  }

  // readStatus stays with a member while it leads. Otherwise it takes the first leader
  // to answer, or else the best view. Of equal views it keeps to the one that it has.
  async readStatus() {
    const answers = [];
    const askLeader = async member => {
      const status = await this.ask(`${member.url}/v1/status`);
      answers.push({ member, status });
      if (!fromLeader(status)) throw new Error('not the leader');
      return { member, status };
    };
    const askAll = () => Promise.any(this.members.map(askLeader));
    const inUse = ({ status }) => status.member === this.status?.member;
    let best;
    try {
      best = await (this.status && fromLeader(this.status) ? askLeader(this.member).catch(askAll) : askAll());
    } catch (failure) {
      [best] = answers.sort((a, b) => worth(b.status) - worth(a.status) || inUse(b) - inUse(a) || b.status.applied - a.status.applied);
      if (!best) throw failure.errors.find(error => error instanceof Unauthorized) ?? failure;
    }
    Object.assign(this, best, { heardAt: Date.now() });
  }

  async locate(id) {
    const askOne = member => this.ask(`${member.url}/v1/locate?id=${encodeURIComponent(id)}`, 'GET', locateMillis);
    return (await Promise.any(this.members.map(askOne))).cell;
  }

  async readEvents() {
    let after = this.events.at(-1)?.seq ?? 0;
    // The numbers start again if the controller's disks are lost.
    if (fromLeader(this.status) && this.status.last_event < after) [this.events, after] = [[], 0];
    if (this.status.last_event <= after) return;
    const { events } = await this.ask(`${this.member.url}/v1/events?after=${after}`);
    this.events = [...this.events, ...events].slice(-maxEvents);
  }

  async readTraffic() {
    if (this.member) this.traffic = await this.ask(`${this.member.url}/v1/traffic`);
  }
}
