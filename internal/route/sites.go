package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// siteDoubt is how long a site may leave a call unanswered before every
	// site is called: this gateway's own may be the one that is cut off.
	siteDoubt = 300 * time.Millisecond
	// siteLost is how long it takes for the site to count as out of reach.
	siteLost = 2 * siteDoubt
	// A gateway is ready once it lacks a connection for only fewCells, or after maxWarmUp.
	fewCells  = cell.Count / 32
	maxWarmUp = 15 * time.Second
)

// siteState says whether a site can be reached. It is kept by site and not by
// store, so that an idle gateway sends one probe a pulse in a cluster of any size.
type siteState struct {
	stores []cell.NodeID
	// contact is the index in stores of the one to call.
	contact int
	// reached is false until the site is heard, and once a call has failed.
	reached              bool
	heard, heardDirectly time.Duration
	// calls counts the unanswered calls to a reached site, the first at called.
	calls  int
	called time.Duration
}

func (s *siteState) noteHeard(now time.Duration, from msg.Addr) {
	s.reached, s.heard, s.calls = true, now, 0
	if from.Via == 0 {
		s.heardDirectly = now
	}
}

// SetTopology replaces the list of nodes.
func (r *Router) SetTopology(t *cell.Topology) {
	r.cfg.Topology = t
	for i := range r.sites {
		r.sites[i].stores = nil
	}
	for _, n := range t.Stores() {
		r.link(n.ID).site = n.Site
		r.sites[n.Site].stores = append(r.sites[n.Site].stores, n.ID)
	}
	for i := range r.sites {
		r.sites[i].contact = r.rand.IntN(max(len(r.sites[i].stores), 1))
	}
	r.pulse.own = r.drawSource(r.cfg.Site)
}

// Ready reports whether requests should come here. After a start or a cut they should
// not until the connections are made. Stores let a crowd in slowly, and meanwhile each
// request would wait, and then go round by another store at twice the cost.
func (r *Router) Ready() bool {
	switch {
	case !r.inReach():
		r.warmBy = never
	case r.now < r.warmBy && r.unconnected() <= fewCells:
		r.warmBy = r.now
	default:
		r.warmBy = min(r.warmBy, r.now+maxWarmUp)
	}
	return r.now >= r.warmBy
}

// unconnected counts the cells whose home is in a site that answers, and has no connection.
func (r *Router) unconnected() (n int) {
	for i := range r.cells {
		if home := r.cells[i].route.Home; r.cfg.Connected != nil && r.reaches(home) && !r.cfg.Connected(home) {
			n++
		}
	}
	return n
}

func (r *Router) reaches(store cell.NodeID) bool {
	l := r.links[store]
	return l != nil && l.site < cell.Sites && r.sites[l.site].reached
}

// inReach reports whether the homes of most cells are in sites that can be reached.
// Another site must be in reach too: after many failovers this one may have most
// of the homes, and cut off from their standbys they serve nothing.
func (r *Router) inReach() bool {
	reached := 0
	for i := range r.cells {
		if r.reaches(r.cells[i].route.Home) {
			reached++
		}
	}
	for s := range cell.Site(cell.Sites) {
		if r.reachesAbroad(s) {
			return reached > cell.Count/2
		}
	}
	return false
}

func (r *Router) reachesAbroad(s cell.Site) bool { return s != r.cfg.Site && r.sites[s].reached }

// checkSites is the sites' share of a pulse. It calls those that are out of
// reach, and sees that the way out is open. It also tries the direct path to
// each store that is on a detour.
func (r *Router) checkSites() {
	r.Ready() // A cut must be noted even if nobody asks during it.
	for i := range r.sites {
		if s := &r.sites[i]; !s.reached {
			r.call(s)
		}
	}
	if !r.callOutIfQuiet() {
		// That traffic may have been the last before a cut.
		r.pulse.recheckAt = r.now + siteDoubt
	}
	for _, n := range r.cfg.Topology.Stores() {
		if r.link(n.ID).addr.Via != 0 {
			r.query(msg.To(n.ID), probeCells)
		}
	}
}

// callOutIfQuiet calls another site, unless traffic shows that the way out is open.
func (r *Router) callOutIfQuiet() (quiet bool) {
	for s := range cell.Site(cell.Sites) {
		if r.reachesAbroad(s) && r.now-r.sites[s].heard < siteDoubt {
			return false
		}
	}
	if site, ok := r.anySite(r.reachesAbroad); ok && r.sites[site].calls == 0 {
		r.call(&r.sites[site])
	}
	return true
}

// call probes one store of a site: the same one for as long as it answers.
func (r *Router) call(s *siteState) {
	if len(s.stores) == 0 {
		return
	}
	if !s.reached || s.calls > 0 {
		s.contact++
	}
	r.query(r.link(s.stores[s.contact%len(s.stores)]).addr, probeCells)
	if s.calls == 0 {
		s.called = r.now
	}
	if s.reached {
		s.calls++
	}
}

func (r *Router) tickSites() {
	rollCall := false
	for i := range r.sites {
		switch s := &r.sites[i]; {
		case s.calls == 1 && r.now >= s.called+siteDoubt:
			rollCall = true
			r.call(s)
		case s.calls > 1 && r.now >= s.called+siteLost:
			s.reached, s.calls = false, 0
		}
	}
	for i := range r.sites {
		s := &r.sites[i]
		if rollCall && s.reached && s.calls == 0 {
			r.call(s)
		}
		if s.calls > 0 {
			r.wakeAt(s.called + time.Duration(s.calls)*siteDoubt)
		}
	}
}

// anySite draws a site that fits and has a store, one within reach if it can.
func (r *Router) anySite(fits func(cell.Site) bool) (site cell.Site, ok bool) {
	first := r.rand.IntN(cell.Sites)
	for i := range cell.Sites {
		s := cell.Site((first + i) % cell.Sites)
		if len(r.sites[s].stores) == 0 || !fits(s) {
			continue
		}
		if r.sites[s].reached {
			return s, true
		}
		if !ok {
			site, ok = s, true
		}
	}
	return site, ok
}

// anyStore draws a store of such a site, or returns zero.
func (r *Router) anyStore(fits func(cell.Site) bool) cell.NodeID {
	site, ok := r.anySite(fits)
	if !ok {
		return 0
	}
	stores := r.sites[site].stores
	return stores[r.rand.IntN(len(stores))]
}
