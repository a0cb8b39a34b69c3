package sim

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file checks the fourth promise under lasting faults of single machines: slow syncs, starved and stopped loops,
// and cuts that are steady or flap, one way or both. Which cells it covers follows from the faults alone.

// The syncs of a slow disk take between these times.
const quickestSlowSync, slowestSync = 100 * time.Millisecond, 3 * time.Second

// slowWait is a caller's patience with such disks. A write can wait for two syncs at each of its stores.
const slowWait = 5 * slowestSync

// ailments is what has been done to the machines.
type ailments struct {
	*world
	// severed has the links that are cut, be it only some of the time.
	severed map[*link]bool
}

// RunMachines runs a cluster under the faults that a seed draws. The result is as for RunLasting.
func RunMachines(seed uint64, trace Trace) Result {
	return run(seed, trace, func(w *world) {
		a := w.startMachines(seed)
		callers, lost := a.draw()
		w.keepWritingTo(slices.DeleteFunc(slices.Clone(w.histories), func(h *history) bool { return !a.promised(h) }), callers, lost)
	})
}

// startMachines starts a calm cluster of a random layout.
func (w *world) startMachines(seed uint64) ailments {
	w.sites, w.withRouters = pick(w, 3, 3, 4, 5, 5), w.chance(0.3)
	w.withRegions = w.sites > cell.MinSites && w.chance(0.3)
	storesPerSite := pick(w, 1, 1, 1, 2, aggregatedSite)
	w.logf("seed %d: %d sites of %d stores", seed, w.sites, storesPerSite)
	w.startCalm(w.sites*(w.sites-1), storesPerSite, 1)
	w.awaitAggregation()
	w.runFor(time.Second + w.upTo(time.Second))
	return ailments{w, map[*link]bool{}}
}

// draw begins the faults. It returns what callers may expect, and the cuts of a site that is lost.
func (a ailments) draw() (callers Lasting, lost Cuts) {
	if a.chance(0.5) {
		lost = a.loseSite(pick(a.world, a.leader().Site, cell.Site(a.rand.IntN(a.sites))))
	}
	if a.chance(0.6) {
		callers = a.slowDisks()
	}
	if a.chance(0.3) {
		a.hinderLoop()
	}
	if a.chance(0.6) {
		a.cutMachines()
	}
	return callers, lost
}

func (w *world) loseSite(site cell.Site) (cuts Cuts) {
	for other := range cell.Site(w.sites) {
		cuts[site][other], cuts[other][site] = other != site, other != site
	}
	w.cutSites(cuts, false)
	return cuts
}

// slowDisks returns what callers may expect of them.
func (a ailments) slowDisks() Lasting {
	share := pick(a.world, 0.15, 0.4, 1)
	draw := func(n *node) time.Duration {
		if !a.chance(share) {
			return 0
		}
		each := quickestSlowSync + a.upTo(slowestSync-quickestSlowSync)
		a.logf("FAULT slow disk: each sync of %s takes %v", n.Name, each)
		return each
	}
	for _, m := range a.members {
		m.writer.SyncTime = draw(m.node)
	}
	for _, s := range a.stores {
		s.slowBy = draw(s.node)
	}
	return Lasting{Wait: slowWait, Limit: reopenLimit}
}

func (a ailments) hinderLoop() {
	r := pick(a.world, a.histories...).latest
	s := a.store(pick(a.world, r.Home.Store, r.Standby.Store))
	if a.chance(0.5) {
		a.logf("FAULT stopped loop: %s", s.Name)
		s.asleep = true
		return
	}
	a.logf("FAULT slow store: %s", s.Name)
	starveStore(a.world, s.node)
}

// cutMachines cuts links among the members and stores, most of one store's, and a few of those that callers use.
func (a ailments) cutMachines() {
	stores := a.inRole(cell.RoleStore)
	machines, share := append(a.inRole(cell.RoleController), stores...), pick(a.world, 0, 0.05, 0.15, 0.3)
	for i, x := range machines {
		for _, y := range machines[:i] {
			if a.chance(share) {
				a.sever(x, y)
			}
		}
	}
	lonely, share := a.node(pick(a.world, a.histories...).latest.Standby.Store), pick(a.world, 0, 0.5, 0.85)
	for _, s := range except(stores, lonely) {
		if a.chance(share) {
			a.sever(lonely, s)
		}
	}
	for _, caller := range append(a.inRole(cell.RoleGateway), a.inRole(cell.RoleRouter)...) {
		if a.chance(0.2) {
			a.sever(caller, pick(a.world, stores...))
		}
	}
}

func (a ailments) sever(x, y *node) {
	near, far, d := []*node{x}, []*node{y}, pick(a.world, bothWays, bothWays, outward, inward)
	period := pick(a.world, 0, 0, 0, time.Second, 10*time.Second)
	a.logf("FAULT cut: %s from %s, %s, flapping within %v", x.Name, y.Name, d, period)
	for _, l := range a.links(near, far, bothWays) {
		a.severed[l] = true
	}
	heal := a.cut(near, far, d)
	if period == 0 {
		return
	}
	a.repeat(period, func() bool {
		if heal == nil {
			heal = a.cut(near, far, d)
		} else {
			heal()
			heal = nil
		}
		return true
	})
}

// promised reports whether a member of a serving cell's pair, a store at a second site of its region, and
// three members all reach each other.
func (a ailments) promised(h *history) bool {
	for _, p := range [...]cell.Proc{h.latest.Home, h.latest.Standby} {
		holder := a.store(p.Store)
		for _, second := range a.stores {
			allowed := second.Site != holder.Site && a.topology.Locality(h.id).Allows(second.Site)
			if allowed && !holder.asleep && !second.asleep && a.joins(second.node, holder.node) &&
				a.gathers(cell.Quorum, a.inRole(cell.RoleController), holder.node, second.node) {
				return true
			}
		}
	}
	return false
}

// gathers reports whether so many of the candidates reach each other, and all of a group.
func (a ailments) gathers(count int, candidates []*node, group ...*node) bool {
	for i, n := range candidates {
		if count > 0 && a.joins(n, group...) && a.gathers(count-1, candidates[i+1:], append(slices.Clone(group), n)...) {
			return true
		}
	}
	return count == 0
}

func (a ailments) joins(n *node, group ...*node) bool {
	return !slices.ContainsFunc(group, func(o *node) bool { return !a.reach(n, o) || a.severed[a.link(n, o)] })
}
