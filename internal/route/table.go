package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// The pulse starts fast, as the first messages may find no connection, and
	// slows to about pulsePeriod.
	firstPulse  = 200 * time.Millisecond
	pulsePeriod = 900 * time.Millisecond
)

type cellState struct {
	route cell.Route
	jobs  jobList
	// waiting counts the callers of jobs.
	waiting int
	// askAt is when a store may next be asked about the cell, and pairAskAt when its pair may.
	askAt, pairAskAt time.Duration
	// homeSaid and standbySaid are when each last gave its route.
	homeSaid, standbySaid time.Duration
}

// pulse is all that an idle gateway does: it renews its subscription and sees
// that it can still reach another site.
type pulse struct {
	next, period time.Duration
	// confirmAt is when to tell the sources of a change, by subscribing.
	confirmAt time.Duration
	// own is the source of routes in this site. other is used while that is silent, or is zero.
	own, other cell.NodeID
	// feeder is the source that routes last came from, and counter the one that was last
	// asked to count this gateway. However many it tries, only one has been.
	feeder, counter cell.NodeID
	// ownSilent and otherSilent say that nothing has come since the last pulse.
	ownSilent, otherSilent bool
}

func (r *Router) onRoutes(from cell.NodeID, routes []cell.Route) {
	switch from {
	case r.pulse.own:
		r.pulse.ownSilent, r.pulse.feeder = false, from
	case r.pulse.other:
		if r.pulse.otherSilent = false; r.pulse.ownSilent {
			r.pulse.feeder = from
		}
	}
	for _, route := range routes {
		r.learn(route)
		c := &r.cells[route.Cell]
		if from == c.route.Home {
			c.homeSaid = r.now
		}
		if from == c.route.Standby {
			c.standbySaid = r.now
		}
	}
	if (from == r.pulse.own || from == r.pulse.other) && r.pulse.confirmAt != never {
		// At once, since waking again later would cost as much as the push did.
		r.subscribe()
	}
}

// learn keeps a route if it is the newest, whoever brought it.
func (r *Router) learn(route cell.Route) {
	c := &r.cells[route.Cell]
	if route.Epoch <= c.route.Epoch {
		return
	}
	r.liftIfIdle(route.Home, route.Standby, route.NextHome)
	r.epochSum += uint64(route.Epoch - c.route.Epoch)
	c.route = route
	c.homeSaid, c.standbySaid = 0, 0
	c.askAt = r.now + askEvery
	r.pulse.confirmAt = min(r.pulse.confirmAt, r.now+sweepGap)
	r.reroute(c)
}

func (r *Router) tickPulse() {
	p := &r.pulse
	switch {
	case r.now >= p.next:
		r.chooseSources()
		r.subscribe()
		r.checkSites()
		p.next = r.now + p.period - p.period/8 + r.jitter(p.period/8)
		p.period = min(2*p.period, pulsePeriod)
	case r.now >= p.confirmAt:
		r.subscribe()
	}
	r.wakeAt(min(p.next, p.confirmAt))
}

// chooseSources falls back from the gateway's own source to one at another site,
// and from there to any store, each of which knows every route.
func (r *Router) chooseSources() {
	p := &r.pulse
	switch {
	case !p.ownSilent:
		p.other = 0
	case p.otherSilent:
		if stores := r.sites[r.cfg.Site].stores; p.own.Role() == cell.RoleStore {
			p.own = stores[(slices.Index(stores, p.own)+1)%len(stores)]
		}
		p.other = r.drawSource((r.cfg.Site + 1 + cell.Site(r.rand.IntN(cell.Sites-1))) % cell.Sites)
		if store := r.anyStore(func(cell.Site) bool { return true }); store != 0 && p.other.Role() == cell.RoleController {
			r.query(r.link(store).addr, nil)
		}
	}
	p.ownSilent, p.otherSilent = true, true
}

// drawSource picks whom to subscribe to in a site. Many stores share the work of
// pushing, but one or two have more on their hands than the member has.
func (r *Router) drawSource(site cell.Site) cell.NodeID {
	if stores := r.sites[site].stores; len(stores) > cell.FewStores {
		return stores[r.rand.IntN(len(stores))]
	}
	return cell.Member(site)
}

func (r *Router) subscribe() {
	p := &r.pulse
	sources := []cell.NodeID{p.own, p.other, 0}
	if p.counter != p.feeder && !slices.Contains(sources, p.counter) {
		sources[2] = p.counter // It would go on counting until the subscription ran out.
	}
	for _, source := range sources {
		m := &msg.Subscribe{Sum: r.epochSum}
		if source == p.feeder {
			m.Gateways.Count = 1
		}
		if source != 0 {
			r.cfg.Send(msg.To(source), m)
		}
	}
	p.counter, p.confirmAt = p.feeder, never
}
