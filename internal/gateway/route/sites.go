package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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
	// wordLife is how long a word from another site shows that the node's own is not cut off. With the word's
	// time on the way, it is under the second within which readiness must end.
	wordLife = 900 * time.Millisecond
	// A node is ready once it lacks a connection for only fewCells, or after maxWarmUp.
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

// watch detects that the node's own site is cut off. It counts unanswered probes ("calls"), not time, so a
// process that was itself paused does not blame the network.
type watch struct {
	// at is when the site in turn is next called, unless it has just been heard.
	at time.Duration
	// turn counts from the own site.
	turn int
	// missed counts the turns since something last came from another site, which it did at heard.
	missed int
	heard  time.Duration
}

func (w *watch) cutOff() bool { return w.missed >= cutOffCalls }

func (s *stores) heardSite(l *link, from msg.Addr) {
	if l.site == cell.NoSite {
		return
	}
	site := &s.sites[l.site]
	site.reached, site.heard, site.calls, site.contact = true, s.now, 0, from.Node
	if from.Via == 0 {
		site.heardDirectly = s.now
	}
	if l.site != s.layout.Site {
		s.watch.missed, s.watch.heard = 0, s.now
		s.restWatch()
	}
}

func (s *stores) drawContact(site *siteState) {
	site.contact = 0
	if len(site.stores) > 0 {
		site.contact = site.stores[s.rand.IntN(len(site.stores))]
	}
}

// Unsure reports whether Ready rests on old news. It does until the next word from another site, or until
// the cut is seen. Those who must know should wait for that, which costs an idle node nothing.
func (d *Dispatcher) Unsure(now time.Duration) bool {
	s, direct := d.way.(*stores)
	return direct && now-s.watch.heard >= wordLife && d.Ready()
}

func (s *stores) cutOff() bool { return s.watch.cutOff() }

// reach is not Ready, after a start or a cut, until the connections to the stores are made. Stores limit
// their rate of handshakes. Meanwhile each request would wait, and then be relayed by another store at
// twice the cost.
func (s *stores) reach() msg.Reach {
	switch {
	case !s.inReach():
		s.warmBy = never
	case s.now < s.warmBy && s.unconnected() <= fewCells:
		s.warmBy = s.now
	default:
		s.warmBy = min(s.warmBy, s.now+maxWarmUp)
	}
	switch {
	case s.cutOff():
		return msg.CutOff
	case s.now < s.warmBy || s.remoteness.remote:
		return msg.Unready
	}
	return msg.Ready
}

// unconnected counts the cells whose home is in a site that answers directly, and has no connection.
func (s *stores) unconnected() (n int) {
	for i := range s.routes {
		if home := s.routes[i].Home; s.net.Connected != nil && s.reaches(home) && s.link(home).addr.Via == 0 && !s.net.Connected(home) {
			n++
		}
	}
	return n
}

func (s *stores) reaches(store cell.NodeID) bool {
	l := s.links[store]
	return l != nil && s.sites[l.site].reached
}

// inReach reports whether every cell that is promised writes can be reached.
//
// Such a cell has a store that reaches three members. The sites of any three
// include one of theirs, and detours lead on from there. With fewer members' sites in
// reach, the homes of all the cells that are not stuck must be in them.
func (s *stores) inReach() bool {
	sites, homes, lost := s.sitesReached(), 0, 0
	for i := range s.routes {
		switch route := &s.routes[i]; {
		case route.Epoch == 0 || route.Stuck:
		case s.reaches(route.Home):
			homes++
		default:
			lost++
		}
	}
	return !s.watch.cutOff() && homes > 0 && (s.hasQuorum(s.leadOn(sites)) || sites.Count() > 1 && lost == 0)
}

func (s *stores) sitesReached() (reached cell.SiteSet) {
	for _, id := range s.ring {
		reached.Set(id, s.sites[id].reached)
	}
	return reached
}

// leadOn leaves out the sites that take two relays to reach, as no detour has a third.
func (s *stores) leadOn(reached cell.SiteSet) cell.SiteSet {
	for id := range reached.All {
		if l := s.links[s.sites[id].contact]; l != nil && l.addr.Far != 0 {
			reached = reached.Without(id)
		}
	}
	return reached
}

func (s *stores) hasQuorum(sites cell.SiteSet) bool {
	return s.layout.Topology.Votes(sites) >= cell.Quorum
}

// siteAfter counts round the ring from the node's own site.
func (s *stores) siteAfter(steps int) cell.Site {
	return s.ring[(slices.Index(s.ring, s.layout.Site)+steps)%len(s.ring)]
}

func (s *stores) reachesAbroad(site cell.Site) bool {
	return site != s.layout.Site && s.sites[site].reached
}

// checkSites is the sites' share of a pulse. It calls those that are out of reach or
// in doubt, and tries the shorter paths to each store that is on a detour.
func (s *stores) checkSites() {
	s.reach() // A cut must be noted even if nobody asks during it.
	for _, id := range s.ring {
		// The own site matters only when few others are left.
		if site := &s.sites[id]; !site.reached || site.calls > 0 || id == s.layout.Site && !s.hasQuorum(s.sitesReached().Without(id)) {
			s.call(site)
		}
	}
	s.watch.at = min(s.watch.at, s.now)
	for _, n := range s.layout.Topology.Stores() {
		path := s.link(n.ID).addr
		if path.Via != 0 {
			s.query(msg.To(n.ID), probeCells)
		}
		if path.Far != 0 {
			s.query(msg.Addr{Node: n.ID, Via: path.Via}, probeCells)
			s.query(msg.Addr{Node: n.ID, Via: path.Far}, probeCells)
		}
	}
}

// call probes one store of a site. Once that is overdue, each further call tries
// another store and another path.
func (s *stores) call(site *siteState) {
	if site.calls == 0 {
		site.called = s.now
	}
	site.calls++
	site.reached = site.reached && (site.calls <= 2 || s.now < site.called+siteLost)
	switch {
	case site.contact == 0:
	case s.now < site.called+siteDoubt:
		s.query(s.link(site.contact).addr, probeCells)
	default:
		s.drawContact(site)
		s.tryPaths(s.link(site.contact))
	}
}

func (s *stores) tickWatch() {
	w := &s.watch
	if s.now >= w.at {
		w.missed++
		w.turn, w.at = w.turn%(len(s.ring)-1)+1, max(w.at+callGap, s.now+callGap/2)
		if site := &s.sites[s.siteAfter(w.turn)]; s.now-site.heard >= callGap {
			s.call(site)
		}
		if w.cutOff() {
			s.restWatch()
		}
	}
	s.wakeAt(w.at)
}

// restWatch stops the probes until the next pulse, if the site has too many nodes for all to keep probing.
func (s *stores) restWatch() {
	if s.layout.Callers > fewCallers {
		s.watch.at = never
	}
}

// anySite draws a site that fits and has a store, one within reach if it can.
func (s *stores) anySite(fits func(cell.Site) bool) (found cell.Site, ok bool) {
	first := s.rand.IntN(len(s.ring))
	for i := range s.ring {
		site := s.ring[(first+i)%len(s.ring)]
		if len(s.sites[site].stores) == 0 || !fits(site) {
			continue
		}
		if s.sites[site].reached {
			return site, true
		}
		if !ok {
			found, ok = site, true
		}
	}
	return found, ok
}

// anyStore draws a store of such a site, or returns zero.
func (s *stores) anyStore(fits func(cell.Site) bool) cell.NodeID {
	site, ok := s.anySite(fits)
	if !ok {
		return 0
	}
	there := s.sites[site].stores
	return there[s.rand.IntN(len(there))]
}
