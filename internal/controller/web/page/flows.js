// Each site's requests, second by second, put together from every member's samples.
//
// A site's gateways report to one member, which tells the others. That member's word
// stands above theirs: it has the site's figures through a cut, and whoever leads.

export const secondOf = millis => Math.floor(millis / 1000);

export class Flows {
  // seconds maps a second to each site's flow, which is null if the site has gateways and none reported.
  seconds = new Map();
  // revision rises with each answer that is added.
  revision = 0;
  #members = new Map();

  // after gives the time, in milliseconds, of a member's latest sample.
  after = member => this.#members.get(member)?.after ?? 0;

  // present is the latest second that a member has sampled and the others have had time to.
  present = member => this.#members.get(member)?.second - 1;

  add(member, { samples, collects }) {
    for (const sample of samples ?? []) {
      const time = Date.parse(sample.time);
      // Counting from a member's first sample keeps two that straddle a second's edge apart.
      const first = this.#members.get(member)?.first ?? time;
      const second = secondOf(first) + Math.round((time - first) / 1000);
      this.#members.set(member, { first, second, after: time });
      const sites = this.seconds.get(second) ?? new Map();
      this.seconds.set(second, sites);
      for (const site of sample.silent ?? []) if (!sites.has(site)) sites.set(site, null);
      for (const [site, flow] of Object.entries(sample.sites)) if (!sites.get(site) || collects?.includes(site)) sites.set(site, flow);
    }
    this.revision++;
  }
}

// total adds up a second's sites, and is null if none reported.
export function total(sites) {
  const flows = [...sites?.values() ?? []].filter(Boolean);
  const sum = field => flows.reduce((n, flow) => n + flow[field], 0);
  if (flows.length === 0) return null;
  return { sites: flows.length, answered: sum('answered'), failed: sum('failed'), slowest: Math.max(...flows.map(flow => flow.slowest_ms)) };
}
