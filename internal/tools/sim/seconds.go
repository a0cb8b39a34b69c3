package sim

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// WithTwoStandbys, added to any seed that plays the usual script or is of Runaways, asks for two standbys. Some of those runs begin with one,
// or change the setting amid their faults. Most end by losing two sites together.
const WithTwoStandbys = 10 * WithSales

// seconds is the setting of a run's standbys.
type seconds struct {
	on bool
	// changes says that the operator keeps changing it.
	changes bool
}

func (w *world) drawStandbys() {
	if w.seconds.on {
		w.topology.TwoStandbys = map[string]bool{}
		w.setTwoStandbys(!w.seconds.changes || w.chance(0.7))
	}
}

// setTwoStandbys changes every configuration at once. Only a leader reads it, so that shows as much as a rollout would.
func (w *world) setTwoStandbys(on bool) {
	w.logf("OPERATOR two standbys: %t", on)
	for id := range w.cells {
		w.topology.TwoStandbys[w.regions.Holding(cell.ID(id)).Name] = on
	}
}

func (w *world) startChangingStandbys() {
	if !w.seconds.changes {
		return
	}
	w.repeat(4*time.Second, func() bool {
		w.setTwoStandbys(!w.faults.on || w.chance(0.6))
		w.count("settings of standbys")
		return w.faults.on
	})
}

// allOnThree reports whether every cell serves on three verified members.
func (w *world) allOnThree() bool {
	return w.allServing() && !slices.ContainsFunc(w.histories, func(h *history) bool { return !h.latest.HasSecond() })
}

// maybeOutlastTwoSites loses two sites, at once or up to 2 s apart, and keeps them away. The others must reopen every cell.
// Operators and lasting verdicts may keep a cell on two sites, and the run then goes without.
func (w *world) maybeOutlastTwoSites() {
	if !w.seconds.on || w.sites != geography.UsualSites || w.siteChanges.on || w.withRegions {
		return
	}
	ready := func() bool {
		return w.allOnThree() && !w.leader().core.State().InDoubt() && !slices.ContainsFunc(w.members, func(m *memberHost) bool { return m.core == nil || m.core.Raft().Booting })
	}
	for end := w.now + reopenLimit; !ready(); w.runFor(50 * time.Millisecond) {
		if w.now >= end {
			w.count("runs that ended with a cell on two sites")
			return
		}
	}
	r := pick(w, w.histories...).latest
	order := w.rand.Perm(w.sites)
	sites := []cell.Site{cell.Site(order[0]), cell.Site(order[1])}
	if w.chance(0.7) {
		members := r.Members()
		order = w.rand.Perm(len(members))
		sites = []cell.Site{w.node(members[order[0]].Store).Site, w.node(members[order[1]].Store).Site}
	}
	wipes, gap := w.mode == modeSafe && w.rotten == nil && w.chance(0.4), pick(w, 0, w.upTo(500*time.Millisecond), w.upTo(2*time.Second))
	wipes = wipes && !slices.ContainsFunc(w.histories, func(h *history) bool { return !w.exposureOver(h) })
	var ends []func()
	if !wipes && w.chance(0.3) {
		ends = append(ends, w.cutTogether(sites))
	} else {
		for _, site := range sites {
			ends = append(ends, w.takeSiteAway(site, wipes))
			w.runFor(gap)
		}
	}
	w.count("lasting fault: two sites")
	w.reopen(w.gatewaysOutside(sites))
	callAll(ends)
	w.await("a complete pair for every cell", w.allServing)
}

func (w *world) gatewaysOutside(sites []cell.Site) []*gatewayHost {
	return slices.DeleteFunc(slices.Clone(w.gateways), func(g *gatewayHost) bool { return slices.Contains(sites, g.Site) })
}

// cutTogether parts some sites from the rest, and leaves them in touch with each other.
func (w *world) cutTogether(sites []cell.Site) (end func()) {
	inside := w.nodesWhere(func(n *node) bool { return slices.Contains(sites, n.Site) })
	w.logf("FAULT cut off together: %s", names(inside))
	return w.cut(inside, w.nodesWhere(func(n *node) bool { return !slices.Contains(inside, n) }), bothWays)
}

// takeSiteAway cuts a site off or stops it, and may then empty its stores' disks.
func (w *world) takeSiteAway(site cell.Site, wipe bool) (end func()) {
	var what string
	if !wipe && w.chance(0.5) {
		what, end = w.cutSomeWay(w.atSite(site), w.awayFrom(site))
	} else {
		what, end = w.stopAll(w.atSite(site))
	}
	w.logf("FAULT one of two sites, wiped: %t: %s", wipe, what)
	for _, s := range w.stores {
		if wipe && s.Site == site {
			s.swapped, s.disk = true, new(memdisk.Disk).Image()
			w.count("stores wiped with two sites")
		}
	}
	return end
}
