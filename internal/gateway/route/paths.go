package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// The gap between probes of a silent store doubles between these.
	firstProbeGap = 100 * time.Millisecond
	maxProbeGap   = 800 * time.Millisecond
	// detourSlack is how much later than another path a detour may answer, and be kept.
	detourSlack = firstProbeGap * 3 / 4
	// busyPatience is the wait before each probe of a store that seems overloaded, not unreachable.
	busyPatience = 2 * time.Second
)

// probeCells is what a probe asks about: any one cell makes a short answer.
var probeCells = []cell.ID{0}

// stores is the way of a site's routers, and of gateways that have none: straight
// to each store, or round a cut through one or two others.
type stores struct {
	*uplink
	sources        sources
	pendingQueries pendingQueries
	// ring lists the cluster's sites by id.
	ring  []cell.Site
	sites cell.BySite[siteState]
	// detourOver has, for each site, the place in ring of the one through which it was last tried.
	detourOver cell.BySite[int]
	watch      watch
	remoteness remoteness
	// warmBy is when the node is ready even without its connections, or never while it is out of reach.
	warmBy time.Duration
}

// silence is what the direct way knows of a store's answering.
type silence struct {
	// heard is when the last message came by the path in use. missed is when the first unanswered request
	// since then was sent, or zero. It outlives that request.
	heard, missed time.Duration
	// probes counts the probes since heard, and probeAt is when the next may go,
	// or never while it waits for its turn. probed is when the last one went.
	probes          int
	probeAt, probed time.Duration
	// rival, unless it is zero, is the first path to have answered in place of a silent detour. It did so at rivalAt.
	rival   msg.Addr
	rivalAt time.Duration
	// doubtedUntil is some time after the direct path was last left for its silence.
	doubtedUntil time.Duration
}

// followStores keeps what is known of the paths, if the node had no routers before either.
func followStores(u *uplink) *stores {
	s, ok := u.way.(*stores)
	if !ok {
		s = &stores{uplink: u, warmBy: never, pendingQueries: pendingQueries{asks: allowance{gap: askGap}, probes: allowance{gap: probeGap}}}
		for _, l := range u.links {
			l.addr, l.usual, l.silence, l.shun = msg.To(l.store), msg.To(l.store), silence{}, shun{}
		}
	}
	for i := range s.sites {
		s.sites[i].stores = nil
	}
	for _, n := range u.layout.Topology.Stores() {
		s.sites[n.Site].stores = append(s.sites[n.Site].stores, n.ID)
	}
	s.ring = slices.Collect(u.layout.Topology.Sites().All)
	for _, site := range s.ring {
		s.drawContact(&s.sites[site])
	}
	s.sources.own = s.drawSource(u.layout.Site)
	return s
}

func (s *stores) pulse() {
	s.chooseSources()
	s.confirm()
	s.checkSites()
	s.weighRemoteness()
	s.refreshForSenders()
}

func (s *stores) tick() {
	s.tickWatch()
	s.tickAsks()
	s.tickProbes()
}

func (s *stores) sent(_ *link, fresh bool) {
	if fresh {
		s.pendingQueries.asks.earn()
		s.pendingQueries.probes.earn()
	}
}

func (s *stores) overdue(l *link, since time.Duration) (silent bool) {
	since = max(l.heard, since)
	silent = s.now-since >= s.patience(l)
	if silent {
		s.probe(l, since)
	}
	return silent
}

func (s *stores) disconnected(store cell.NodeID) {
	if l := s.links[store]; l != nil && l.addr.Via == 0 {
		s.owner.abandon(store)
	}
}

// heard notes a sign of life. A better path is taken whenever it answers,
// and any other only while the one in use is silent.
func (s *stores) heard(from msg.Addr) {
	if from.Node.Role() != cell.RoleStore {
		return
	}
	l := s.link(from.Node)
	s.heardSite(l, from)
	old, silent, moved := l.addr, l.probes > 0, from != l.addr
	if l.keepsDetour() && moved && silent {
		if l.rival.Node == 0 {
			l.rival, l.rivalAt = from, s.now
		}
		// It may just be longer. A store that has stood still answers all its probes at once.
		silent = l.probes > 1 && s.now-l.rivalAt >= detourSlack
	}
	if moved && !silent && !l.prefers(s.now, from) {
		return
	}
	l.addr, l.heard, l.missed, l.probes, l.probeAt, l.rival = from, s.now, 0, 0, 0, msg.Addr{}
	if moved && !silent && old.Via == 0 {
		s.stats.Detours++
	}
	if !moved || !silent {
		return
	}
	s.owner.abandon(from.Node)
	if from.Via == 0 || l.site == cell.NoSite {
		return
	}
	s.stats.Detours++
	if old.Via == 0 {
		if s.now < l.doubtedUntil {
			s.shunUsual(l) // It flaps, and each return to it loses the attempts that are under way.
		}
		l.doubtedUntil = s.now + firstShun
	}
	// A cut is usually of a whole link between sites, so the store's quiet neighbours follow it.
	for _, store := range s.sites[l.site].stores {
		if n := s.link(store); store != from.Via && n.addr.Via == old.Via && n.addr.Far == old.Far && s.now-n.heard > siteDoubt {
			n.addr.Via, n.addr.Far = from.Via, from.Far
			s.owner.abandon(store)
		}
	}
}

// keepsDetour reports whether a link is to stay on its detour while that works. A store with a slow disk is silent
// for a time after each write, and a change of path would give that write up.
func (l *link) keepsDetour() bool { return l.addr.Via != 0 }

// prefers reports whether a path is better than the one in use, though that answers.
func (l *link) prefers(now time.Duration, path msg.Addr) bool {
	if now < l.shunUntil && (path.Via == 0 || l.addr.Via == 0) {
		return path.Via != 0
	}
	return relays(path) < relays(l.addr)
}

// detours has none while a store of another site sheds. Relaying would then add to an overload.
func (s *stores) detours(l *link) (all []msg.Addr) {
	for _, other := range s.links {
		if other.site != l.site && (s.bands.Sheds(s.now, other.store) || s.pathOf(other).Full(s.now)) {
			return nil
		}
	}
	for range len(s.ring) - 2 {
		if path, ok := s.nextDetour(l); ok && !slices.Contains(all, path) {
			all = append(all, path)
		}
	}
	return all
}

func (s *stores) leadsTo(l *link, path msg.Addr) bool { return path.Node == l.store }

func relays(path msg.Addr) int { return int(min(path.Via, 1) + min(path.Far, 1)) }

// tryPaths asks a silent store directly, and by a detour.
func (s *stores) tryPaths(l *link) {
	s.query(msg.To(l.store), probeCells)
	l.probes++
	path, ok := s.nextDetour(l)
	if ok {
		s.query(path, probeCells)
	}
	if l.keepsDetour() && path != l.addr {
		s.query(l.addr, probeCells)
	}
	if l.rival.Via != 0 && path != l.rival {
		s.query(l.rival, probeCells)
	}
	if ok && l.probes < len(s.ring) {
		return
	}
	if relay := s.neighbour(l); relay != 0 {
		s.query(msg.Addr{Node: l.store, Via: relay}, probeCells)
	}
}

// neighbour draws another store that answers directly, at a silent store's site or at the node's own, or returns zero.
// That is the way round a cut between two machines when no third site has one.
func (s *stores) neighbour(l *link) cell.NodeID {
	near := slices.DeleteFunc(slices.Concat(s.sites[l.site].stores, s.sites[s.layout.Site].stores), func(id cell.NodeID) bool {
		n := s.link(id)
		return n == l || n.probes > 0 || n.addr.Via != 0 || !s.sites[n.site].reached
	})
	if len(near) == 0 {
		return 0
	}
	return near[s.rand.IntN(len(near))]
}

// nextDetour returns the next of the detours that may lead to a store: the way to another site
// that answers, and one step on from there.
func (s *stores) nextDetour(l *link) (_ msg.Addr, ok bool) {
	store := l.store
	for range s.ring {
		s.detourOver[l.site] = (s.detourOver[l.site] + 1) % len(s.ring)
		site := s.ring[s.detourOver[l.site]]
		if site == l.site || !s.reachesAbroad(site) {
			continue
		}
		switch relay := s.link(s.sites[site].contact).addr; {
		case relay.Via == 0:
			return msg.Addr{Node: store, Via: relay.Node}, true
		case relay.Far == 0 && s.link(relay.Via).site != l.site:
			return msg.Addr{Node: store, Via: relay.Via, Far: relay.Node}, true
		}
	}
	return msg.Addr{}, false
}
