package sim

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

// A seed from ChangingSites on adds a site, removes one or does both, amid its faults. Half of them have regions.
const ChangingSites = 3 * AnySites

// siteChanges is an operator who follows the manual, and waits only for what init and the controller demand.
type siteChanges struct {
	on bool
	// joiner and leaver may be cell.NoSite.
	joiner, leaver cell.Site
	// files has every configuration that has been written.
	files []*cell.Topology
	// steps has those that are left. Each is repeated until it reports that it is done.
	steps []func() bool
}

// drawSiteChanges also takes a site that is to join out of the first configuration.
func (w *world) drawSiteChanges() {
	c := &w.siteChanges
	c.joiner, c.leaver = cell.NoSite, cell.NoSite
	if c.on {
		joins, leaves := w.chance(0.7), w.chance(0.7)
		w.lateStores = 0
		if leaves || !joins {
			c.leaver = cell.Site(w.rand.IntN(w.sites - 1))
		}
		if joins {
			c.joiner = cell.Site(w.sites - 1)
			for w.moveMemberFrom(c.joiner) {
				continue
			}
			w.leaveRegions(c.joiner)
			w.list(c.joiner, false)
		}
	}
	c.files = []*cell.Topology{w.topology}
}

// gatewaySites leaves out the sites that come and go, whose callers are promised nothing.
func (w *world) gatewaySites() (sites []cell.Site) {
	c := &w.siteChanges
	order := slices.DeleteFunc(w.rand.Perm(w.sites), func(site int) bool { return site == int(c.joiner) || site == int(c.leaver) })
	for i := range gatewayCount {
		sites = append(sites, cell.Site(order[i%len(order)]))
	}
	return sites
}

// revise writes the next configuration, of the nodes as they now are.
func (w *world) revise() {
	next := *w.topology
	next.Revision, next.Nodes, next.SiteNames, next.Localities = next.Revision+1, nil, make([]string, w.sites), maps.Clone(next.Localities)
	for _, n := range w.nodes {
		if n.ID.Role().KeepsData() && !n.unlisted {
			next.Nodes, next.SiteNames[n.Site] = append(next.Nodes, n.Node), geography.Names(w.sites)[n.Site]
		} else if n.ID.Role() == cell.RoleStore && n.Site == w.siteChanges.leaver {
			next.LastRemoved = n.ID
		}
	}
	w.topology, w.siteChanges.files = &next, append(w.siteChanges.files, &next)
}

func (w *world) list(site cell.Site, listed bool) {
	for _, n := range w.atSite(site) {
		n.stop()
		n.unlisted = !listed
	}
	w.revise()
}

// moveMemberFrom reports whether the site had one. It keeps its folder, since a run may be spoiling another's.
func (w *world) moveMemberFrom(site cell.Site) bool {
	members := w.topology.MembersAt(site)
	if members == nil {
		return false
	}
	roomy := slices.DeleteFunc(slices.Collect(w.topology.Sites().Without(site).All), func(s cell.Site) bool {
		return len(w.topology.MembersAt(s)) == cell.MaxMembersAtSite
	})
	n := w.node(members[0])
	running := n.up
	n.stop()
	n.Site = pick(w, roomy...)
	w.revise()
	n.file = w.topology
	if running {
		n.start()
	}
	return true
}

// leaveRegions gives each region that lists a site another in its place.
func (w *world) leaveRegions(site cell.Site) {
	w.revise()
	others := w.topology.Sites().Without(site)
	for _, region := range w.regions.Named() {
		l := w.topology.Localities[region.Name]
		l.Sites &= others
		if l.Sites.Count() == cell.MinSites-1 {
			l.Sites.Add(pick(w, slices.Collect((others &^ l.Sites).All)...))
		}
		l.Home, l.Near = cmp.Or(l.Home&others, l.Sites, others), l.Near&others
		w.topology.Localities[region.Name] = l
	}
}

func (w *world) startSiteChanges() {
	c := &w.siteChanges
	if !c.on {
		return
	}
	if c.joiner != cell.NoSite {
		c.steps = append(c.steps, w.listJoiner, w.addStayers)
	}
	if c.leaver != cell.NoSite {
		c.steps = append(c.steps,
			func() bool { return w.mayRevise() && !w.moveMemberFrom(c.leaver) },
			func() bool { w.leaveRegions(c.leaver); return true },
			w.removeLeaver)
	}
	reach := pick(w, 0.2, 1)
	w.repeat(500*time.Millisecond, func() bool {
		w.spreadFile(reach)
		if len(c.steps) > 0 && w.leader() != nil && c.steps[0]() {
			c.steps = c.steps[1:]
			w.logf("OPERATOR revision %d has the sites %v; %d steps are left", w.topology.Revision, w.topology.NamesOf(w.topology.Sites()), len(c.steps))
			w.count(fmt.Sprint("steps of a change of sites, amid faults: ", w.faults.on))
		}
		return true
	})
}

func (w *world) spreadFile(reach float64) {
	for _, n := range w.nodes {
		if n.file == w.topology || w.faults.on && (w.now < n.fileDue || !w.chance(reach)) {
			continue
		}
		n.file = w.topology
		switch host := n.program.(type) {
		case *gatewayHost:
			host.layout.Topology = n.file
			n.later(0, func() { host.core.SetLayout(host.layout) })
		case *routerHost:
			host.layout.Topology = n.file
			n.later(0, func() { host.core.SetLayout(host.layout) })
		}
	}
}

// sitesWhere counts the listed sites that have such a store.
func (w *world) sitesWhere(such func(*storeHost) bool) int {
	var sites cell.SiteSet
	for _, s := range w.stores {
		if !s.unlisted && such(s) {
			sites.Add(s.Site)
		}
	}
	return sites.Count()
}

func (w *world) mayRevise() bool {
	return w.leader().core.State().Started() && w.sitesWhere(func(s *storeHost) bool { return s.file != w.topology }) <= 1
}

func (w *world) listJoiner() bool {
	if !w.mayRevise() {
		return false
	}
	w.list(w.siteChanges.joiner, true)
	for _, n := range w.atSite(w.siteChanges.joiner) {
		n.file = w.topology
		w.after(w.upTo(2*time.Second), n.start)
	}
	return true
}

func (w *world) askOfSite(op failover.Op, site cell.Site) {
	w.ask(func(*failover.State) failover.Request {
		return failover.Request{Op: op, Site: geography.Names(w.sites)[site], ConfirmStopped: op == failover.OpRetire}
	})
}

// addStayers reports whether every store that is to stay takes cells. Other operators drain them at random.
func (w *world) addStayers() bool {
	state := w.leader().core.State()
	idle := slices.DeleteFunc(slices.Clone(w.stores), func(s *storeHost) bool {
		return s.Site == w.siteChanges.leaver || state.Added(s.ID) && state.Mode(s.ID) == failover.ModeActive
	})
	if len(idle) > 0 {
		w.askOfSite(failover.OpAdd, pick(w, idle...).Site)
	}
	return len(idle) == 0
}

func (w *world) removeLeaver() bool {
	leader, site := w.leader().core, w.siteChanges.leaver
	state := leader.State()
	anyThere := func(such func(*storeHost) bool) bool {
		return w.sitesWhere(func(s *storeHost) bool { return s.Site == site && such(s) }) > 0
	}
	needed := func(s *storeHost) bool {
		return slices.ContainsFunc(w.histories, func(h *history) bool {
			return h.latest.Names(s.ID) || state.Record(h.id) != h.latest || leader.Doubts(h.id)
		})
	}
	switch {
	case !w.addStayers():
	case anyThere(func(s *storeHost) bool { return state.Mode(s.ID) == failover.ModeActive }):
		w.askOfSite(failover.OpDrain, site)
	case len(state.Holds(time.Time{})) > 0:
		w.ask(func(*failover.State) failover.Request { return failover.Request{Op: failover.OpRelease} })
	case anyThere(needed):
	case anyThere(func(s *storeHost) bool { return state.Mode(s.ID) != failover.ModeRetired }):
		w.askOfSite(failover.OpRetire, site)
	case w.mayRevise() && w.sitesWhere(func(s *storeHost) bool { return s.Site != site && !leader.Coordinator().Witnesses(state, s.ID) }) <= 1:
		w.list(site, false)
		return true
	}
	return false
}

func (w *world) awaitSiteChanges() {
	c := &w.siteChanges
	unfinished := func() bool {
		return len(c.steps) > 0 || slices.ContainsFunc(w.nodes, func(n *node) bool { return n.file != w.topology })
	}
	for limit := w.now + settleLimit; c.on && unfinished(); w.runFor(100 * time.Millisecond) {
		if w.now >= limit {
			w.fail("stuck", "%d steps of a change of sites are left after %v: %s%s", len(c.steps), settleLimit, w.unsettled(), w.describeCells())
		}
	}
}
