package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// siteDoubt is how long a site may leave a call unanswered before other
	// stores and other paths are tried, and siteLost before it is out of reach.
	siteDoubt = 300 * time.Millisecond
	siteLost  = 2 * siteDoubt
	// Quiet sites are called in turn, callGap apart. After cutOffCalls with no word
	// from any other site, the node's own is taken to be cut off.
	callGap     = 80 * time.Millisecond
	cutOffCalls = 8
	// fewCallers can all keep calling at that pace. More begin only at each pulse.
	fewCallers = 20
	// A gateway is ready once it lacks a connection for only fewCells, or after maxWarmUp.
	fewCells  = cell.Count / 32
	maxWarmUp = 15 * time.Second
)

// siteState says whether a site can be reached. It is kept by site and not by
// store, so that the calls do not grow with the cluster.
type siteState struct {
	stores []cell.NodeID
	// contact is the store to call: the last that was heard, or the next to try.
	contact cell.NodeID
	// reached is false until the site is heard, and once calls have failed for siteLost.
	reached              bool
	heard, heardDirectly time.Duration
	// calls counts the unanswered calls, the first of which went at called.
	calls  int
	called time.Duration
}

// watch looks for a cut of the node's own site. It counts calls and not time, so
// a process that was itself paused does not blame the network.
type watch struct {
	// at is when the site in turn is next called, unless it has just been heard.
	at time.Duration
	// turn counts from the own site.
	turn cell.Site
	// missed counts the turns since something last came from another site.
	missed int
}

func (w *watch) cutOff() bool { return w.missed >= cutOffCalls }

func (r *Router) heardSite(l *link, from msg.Addr) {
	if l.site == cell.Sites {
		return
	}
	s := &r.sites[l.site]
	s.reached, s.heard, s.calls, s.contact = true, r.now, 0, from.Node
	if from.Via == 0 {
		s.heardDirectly = r.now
	}
	if l.site != r.cfg.Site {
		r.watch.missed = 0
		r.restWatch()
	}
}

// SetTopology replaces Config's Topology and Callers.
func (r *Router) SetTopology(t *cell.Topology, callers int) {
	r.cfg.Topology, r.cfg.Callers = t, callers
	for i := range r.sites {
		r.sites[i].stores = nil
	}
	for _, n := range t.Stores() {
		r.link(n.ID).site = n.Site
		r.sites[n.Site].stores = append(r.sites[n.Site].stores, n.ID)
	}
	for i := range r.sites {
		r.drawContact(&r.sites[i])
	}
	r.pulse.own = r.drawSource(r.cfg.Site)
}

func (r *Router) drawContact(s *siteState) {
	if s.contact = 0; len(s.stores) > 0 {
		s.contact = s.stores[r.rand.IntN(len(s.stores))]
	}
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

// unconnected counts the cells whose home is in a site that answers directly, and has no connection.
func (r *Router) unconnected() (n int) {
	for i := range r.cells {
		if home := r.cells[i].route.Home; r.cfg.Connected != nil && r.reaches(home) && r.link(home).addr.Via == 0 && !r.cfg.Connected(home) {
			n++
		}
	}
	return n
}

func (r *Router) reaches(store cell.NodeID) bool {
	l := r.links[store]
	return l != nil && l.site < cell.Sites && r.sites[l.site].reached
}

// inReach reports whether every cell that is promised writes can be reached.
//
// Such a cell has a store among three sites that all reach each other. Any three
// sites include one of those, and detours lead on from there. With two sites in
// reach, the homes of all the cells that are not stuck must be in them.
func (r *Router) inReach() bool {
	sites, homes, lost := r.sitesReached(), 0, 0
	for i := range r.cells {
		switch route := &r.cells[i].route; {
		case route.Epoch == 0 || route.Stuck:
		case r.reaches(route.Home):
			homes++
		default:
			lost++
		}
	}
	return !r.watch.cutOff() && homes > 0 && (sites > cell.Sites/2 || sites > 1 && lost == 0)
}

func (r *Router) sitesReached() (n int) {
	for i := range r.sites {
		if r.sites[i].reached {
			n++
		}
	}
	return n
}

func (r *Router) reachesAbroad(s cell.Site) bool { return s != r.cfg.Site && r.sites[s].reached }

// checkSites is the sites' share of a pulse. It calls those that are out of reach or
// in doubt, and tries the shorter paths to each store that is on a detour.
func (r *Router) checkSites() {
	r.Ready() // A cut must be noted even if nobody asks during it.
	for i := range r.sites {
		// The own site matters only when few others are left.
		if s := &r.sites[i]; !s.reached || s.calls > 0 || cell.Site(i) == r.cfg.Site && r.sitesReached() <= cell.Sites/2+1 {
			r.call(s)
		}
	}
	r.watch.at = min(r.watch.at, r.now)
	for _, n := range r.cfg.Topology.Stores() {
		path := r.link(n.ID).addr
		if path.Via != 0 {
			r.query(msg.To(n.ID), probeCells)
		}
		if path.Far != 0 {
			r.query(msg.Addr{Node: n.ID, Via: path.Via}, probeCells)
			r.query(msg.Addr{Node: n.ID, Via: path.Far}, probeCells)
		}
	}
}

// call probes one store of a site. Once that is overdue, each further call tries
// another store and another path.
func (r *Router) call(s *siteState) {
	if s.calls == 0 {
		s.called = r.now
	}
	s.calls++
	s.reached = s.reached && (s.calls <= 2 || r.now < s.called+siteLost)
	switch {
	case s.contact == 0:
	case r.now < s.called+siteDoubt:
		r.query(r.link(s.contact).addr, probeCells)
	default:
		r.drawContact(s)
		r.tryPaths(r.link(s.contact))
	}
}

func (r *Router) tickWatch() {
	w := &r.watch
	if r.now >= w.at {
		w.missed++
		w.turn, w.at = w.turn%(cell.Sites-1)+1, max(w.at+callGap, r.now+callGap/2)
		if s := &r.sites[(r.cfg.Site+w.turn)%cell.Sites]; r.now-s.heard >= callGap {
			r.call(s)
		}
		if w.cutOff() {
			r.restWatch()
		}
	}
	r.wakeAt(w.at)
}

// restWatch has one of many callers call no more until its next pulse.
func (r *Router) restWatch() {
	if r.cfg.Callers > fewCallers {
		r.watch.at = never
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
