package load

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

// schedule is when the next request and the next probe fall due, which no answer
// has a say in.
type schedule struct {
	trafficDue, probeDue time.Duration
	// Each round of probes writes from each of the sites to each of the accounts.
	probed []history.Account
	sites  [][]*gateway
	probes int // how many accounts have been probed, over all rounds
}

// plan sets the schedules going. The Hot workload's callers use the home gateways.
func (l *loop) plan(home []*gateway) {
	l.trafficDue, l.probeDue = never, never
	l.probed, l.sites = l.probeAccounts(), slices.Collect(maps.Values(l.bySite))
	if len(l.probed) > 0 {
		l.planProbe()
	}
	if l.opts.Workload != Hot {
		if l.rate() > 0 {
			l.trafficDue = 0
		}
		return
	}
	for _, g := range home {
		g.traffic.room = 0
	}
	for i := l.opts.Client; i < l.opts.Callers; i += l.opts.Clients {
		g := home[i/l.opts.Clients%len(home)]
		g.traffic.room, g.traffic.warm = g.traffic.room+1, l.opts.connsFor(g.traffic.room+1)
		l.callHot(g, 0)
	}
}

// within returns due, or never if that is past the run's end.
func (l *loop) within(due time.Duration) time.Duration {
	if l.opts.Duration > 0 && due >= l.opts.Duration {
		return never
	}
	return due
}

// exhausted reports whether no new request will fall due.
func (l *loop) exhausted(now time.Duration) bool {
	return l.trafficDue == never && l.probeDue == never && (l.within(now) == never || l.stopping.Err() != nil)
}

// sendTraffic sends this client's share of the rate, as a Poisson process, and
// returns when the next request is due.
func (l *loop) sendTraffic(now time.Duration) time.Duration {
	for n := 0; l.trafficDue <= now && n < turnRequests; n++ {
		j := l.requests.next(l.trafficDue)
		if j.Op == history.Transfer {
			l.recorder.add(j.notice(0))
		}
		if j.race {
			l.later.add(pending{job: j.question(), at: now})
		}
		l.dispatch(l.pick(l.gatewaysFor(j.Account)), &j, now)
		l.worked()
		l.trafficDue = l.within(l.trafficDue + l.requests.gap(l.rate()*l.opts.multiple(l.trafficDue)))
	}
	return l.trafficDue
}

// gatewaysFor returns those to which a new request may go.
func (l *loop) gatewaysFor(account history.Account) []*gateway {
	if l.opts.Workload == Regional {
		if home := l.homes[account.Cell(l.opts.Regions)]; home != nil {
			return home
		}
	}
	return l.gateways
}

// sendProbes writes from each site to each of this client's cells that is due.
func (l *loop) sendProbes(now time.Duration) {
	for n := 0; l.probeDue <= now && n < turnRequests; n += len(l.sites) {
		for _, gateways := range l.sites {
			j := l.requests.deposit(l.probed[l.probes%len(l.probed)], history.Probe, l.probeDue)
			l.dispatch(l.pick(gateways), &j, now)
		}
		l.probes++
		l.planProbe()
	}
}

// planProbe spreads the cells evenly over the interval.
func (l *loop) planProbe() {
	round, account := time.Duration(l.probes/len(l.probed)), l.probed[l.probes%len(l.probed)]
	l.probeDue = l.within(l.opts.ProbeAfter + l.opts.ProbeEvery*round + l.opts.ProbeEvery*time.Duration(account.Cell(l.opts.Regions))/cell.Count)
}

func (r *Run) probeAccounts() (accounts []history.Account) {
	probers := cmp.Or(r.opts.Probers, r.opts.Clients)
	for id, account := range history.ProbeAccounts(r.opts.Regions) {
		if r.opts.ProbeEvery > 0 && (r.opts.ProbeAll || r.opts.Clients-probers+id%probers == r.opts.Client) {
			accounts = append(accounts, account)
		}
	}
	return accounts
}

// callHot is the next deposit of one of the Hot workload's callers, each of whom
// waits for the answer to the last.
func (l *loop) callHot(g *gateway, due time.Duration) {
	if l.within(due) != never {
		l.later.add(pending{l.requests.deposit(history.Hot, history.Traffic, due), g, due})
	}
}
