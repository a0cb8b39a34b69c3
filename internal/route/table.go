package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// askEvery is the time between questions about one cell, and the head
	// start that the push gets after each change. It bounds what a blocked
	// push adds to an outage.
	askEvery = 200 * time.Millisecond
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
	pace    pace
	// These are starveTime after the first of a run of refusals by a pace, or zero.
	readsStarveAt, writesStarveAt time.Duration
	// asked is when the cell's stores were last asked, and askAt when they may be again.
	asked, askAt time.Duration
	// homeSaid and standbySaid are when each last gave its route.
	homeSaid, standbySaid time.Duration
}

// pulse is all that an idle gateway does: it renews its subscription and sees
// that it can still reach another site.
type pulse struct {
	next, period time.Duration
	// confirmAt is when to tell the members of a change, by subscribing.
	confirmAt time.Duration
	// other is the member used while the site's own is silent, or zero.
	other cell.NodeID
	// recheckAt is when to see that the traffic which spared a call has gone on.
	recheckAt time.Duration
	// ownSilent and otherSilent say that nothing has come since the last pulse.
	ownSilent, otherSilent bool
}

func (r *Router) onRoutes(from cell.NodeID, routes []cell.Route) {
	switch from {
	case cell.Member(r.cfg.Site):
		r.pulse.ownSilent = false
	case r.pulse.other:
		r.pulse.otherSilent = false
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
	if from.Role() == cell.RoleController && r.pulse.confirmAt != never {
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
	if route.Home != c.route.Home {
		c.pace = pace{}
	}
	r.epochSum += uint64(route.Epoch - c.route.Epoch)
	c.route = route
	c.homeSaid, c.standbySaid = 0, 0
	c.askAt = r.now + askEvery
	r.pulse.confirmAt = min(r.pulse.confirmAt, r.now+sweepGap)
	r.reroute(c)
}

// ask has the cell's stores asked for its route at the next tick, in one
// message to each store however many cells and requests want to know.
func (r *Router) ask(id cell.ID) {
	c := &r.cells[id]
	if r.now < c.askAt {
		return
	}
	c.asked, c.askAt = r.now, r.now+askEvery
	for _, store := range [...]cell.NodeID{c.route.Home, c.route.Standby, c.route.Spare, c.route.NextHome} {
		if store == 0 {
			continue
		}
		l := r.link(store)
		if len(l.questions) == 0 {
			r.asking = append(r.asking, l)
		}
		if n := len(l.questions); n < cell.Count && (n == 0 || l.questions[n-1] != id) {
			l.questions = append(l.questions, id)
		}
	}
}

func (r *Router) flushQueries() {
	for _, l := range r.asking {
		r.query(l.addr, l.questions)
		l.questions = nil
	}
	r.asking = r.asking[:0]
}

func (r *Router) query(to msg.Addr, cells []cell.ID) {
	r.stats.Queries++
	r.cfg.Send(to, &msg.RouteQuery{Cells: cells})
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
	if r.now >= p.recheckAt {
		p.recheckAt = never
		r.callOutIfQuiet()
	}
	r.wakeAt(min(p.next, p.confirmAt, p.recheckAt))
}

// chooseSources falls back from the site's own member to another, and from the
// controller to any store, each of which knows every route.
func (r *Router) chooseSources() {
	p := &r.pulse
	switch {
	case !p.ownSilent:
		p.other = 0
	case p.otherSilent:
		p.other = cell.Member((r.cfg.Site + 1 + cell.Site(r.rand.IntN(cell.Sites-1))) % cell.Sites)
		if store := r.anyStore(func(cell.Site) bool { return true }); store != 0 {
			r.query(r.link(store).addr, nil)
		}
	}
	p.ownSilent, p.otherSilent = true, true
}

func (r *Router) subscribe() {
	m := &msg.Subscribe{Sum: r.epochSum}
	r.cfg.Send(msg.To(cell.Member(r.cfg.Site)), m)
	if r.pulse.other != 0 {
		r.cfg.Send(msg.To(r.pulse.other), m)
	}
	r.pulse.confirmAt = never
}
