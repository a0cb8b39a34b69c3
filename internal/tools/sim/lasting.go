package sim

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/geography"
	"github.com/ferrowise/cellgate/wallet"
)

// This file checks the fourth promise while a fault of the network lasts. A run
// starts from a calm cluster, so that it is known which cells the promise covers.

const (
	// probeGap is the pause between two rounds of writes. It counts as outage.
	probeGap = time.Second
	// A fault is watched until no cell has moved for stillFor, which outlasts the wait
	// for a pair that does not answer. If cells go on moving, it is watched for watchFor.
	stillFor, watchFor = 6 * time.Second, 90 * time.Second
	// burstWrites to one cell at once make requests and log entries of some kilobytes.
	burstWrites = 40
	// A caller waits so long for an answer, if it is patient and if it is not.
	patientWait, impatientWait = 5 * time.Second, 2 * time.Second
)

// Cuts says from which site to which nothing passes.
type Cuts [cell.MaxSites][cell.MaxSites]bool

func (c Cuts) String() string {
	var list []string
	for from := range c {
		for to, cut := range c[from] {
			if cut {
				list = append(list, fmt.Sprintf("%c>%c", 'a'+from, 'a'+to))
			}
		}
	}
	return strings.Join(list, ",")
}

func (c Cuts) linked(a, b cell.Site) bool { return !c[a][b] && !c[b][a] }

// Quorums lists the sets of sites that all reach each other, and that have three members between
// them. If some sites have no member, a set may also have one of those.
func (c Cuts) Quorums(sites int) (all [][]cell.Site) {
	add := func(set ...cell.Site) bool {
		for _, a := range set {
			if slices.ContainsFunc(set, func(b cell.Site) bool { return a != b && !c.linked(a, b) }) {
				return false
			}
		}
		all = append(all, set)
		return true
	}
	siteOf := func(member int) cell.Site {
		site, _ := geography.MemberSite(member, sites)
		return site
	}
	for x := range cell.Members {
		for y := range x {
			for z := range y {
				joined := add(siteOf(z), siteOf(y), siteOf(x))
				for other := cell.Members; joined && other < sites; other++ {
					add(siteOf(z), siteOf(y), siteOf(x), cell.Site(other))
				}
			}
		}
	}
	return all
}

// Lasting describes a run with a fault that never ends.
type Lasting struct {
	// Seed decides the timing, and all that the other fields leave open.
	Seed          uint64
	StoresPerSite int
	// Sites is five unless set.
	Sites int
	// Cells is 60 at most unless set, and those few are placed on the first stores of each site.
	Cells int
	// Leader is the site that leads when the fault begins.
	Leader cell.Site
	Cuts   Cuts
	// Closing has each one-way cut stop the other way too after a time, as it does to TCP.
	Closing bool
	// Paths is how many faults are drawn, each at one site, that depend on a message's size
	// or connection, or are thin links. Callers then avoid those sites, and write in bursts.
	Paths int
	// Thin makes each of those a nearly dead link that all of the site's nodes share.
	Thin bool
	// Kbit, unless zero, makes each instead a site whose links carry so many kbit/s. Callers
	// are then impatient, and those at every sound site must be served.
	Kbit int
	// Kill has a store die once the cells have come to rest: Victim, or else any in a pair.
	Kill   bool
	Victim string
	// Routers puts routers between the gateways and the stores.
	Routers bool
	// TwoStandbys asks for those. It needs five sites.
	TwoStandbys bool
	// Wait, unless zero, is how long callers wait for an answer, and Limit how long a cell may take no write.
	Wait, Limit time.Duration
}

// RunLasting runs a cluster under a fault that never ends. The result's Reopen is
// the longest time in which a cell that the promise covers took no write.
func RunLasting(l Lasting, trace Trace) Result {
	return run(l.Seed, trace, func(w *world) {
		// Twenty cells have every pair of sites as home and standby.
		w.withRouters, w.sites, w.seconds.on = l.Routers, cmp.Or(l.Sites, w.sites), l.TwoStandbys
		w.startCalm(cmp.Or(l.Cells, 20*min(l.StoresPerSite, 3)), l.StoresPerSite, pick[time.Duration](w, 1, 1, 2))
		w.elect(l.Leader)
		w.awaitAggregation()
		if l.TwoStandbys {
			w.await("three sites", w.allOnThree)
		}
		w.runFor(w.upTo(time.Second))
		avoided := l.Cuts
		w.cutSites(l.Cuts, l.Closing)
		spoil := w.spoilPaths
		if l.Thin {
			spoil = w.thinSite
		} else if l.Kbit > 0 {
			spoil = func() cell.Site { return w.limitSite(l.Kbit) }
		}
		for range l.Paths {
			site := spoil()
			for other := range avoided {
				avoided[site][other], avoided[other][site] = true, true
			}
		}
		w.keepWriting(l, avoided)
		if l.Kill {
			r := pick(w, w.histories...).latest
			victim := w.node(pick(w, r.Home.Store, r.Standby.Store))
			if named, ok := w.topology.Named(l.Victim); ok {
				victim = w.node(named.ID)
			}
			w.logf("FAULT crash: %s", victim.Name)
			victim.stop()
			w.keepWriting(l, avoided)
		}
	})
}

// startCalm starts a cluster on the reference network, with a gateway in each
// site, and returns when all its cells serve.
func (w *world) startCalm(cells, storesPerSite int, delayScale time.Duration) {
	w.scenario = scenario{mode: modeSafe, cells: cells, storesPerSite: storesPerSite, syncTime: time.Millisecond, copyTime: time.Second, trimGap: time.Minute, withRouters: w.withRouters}
	for a := range cell.Site(w.sites) {
		for b := range cell.Site(w.sites) {
			w.oneWay[a][b] = delayScale * geography.RoundTrip(a, b) / 2
		}
	}
	w.build()
	for site := range cell.Site(w.sites) {
		if !slices.ContainsFunc(w.gateways, func(g *gatewayHost) bool { return g.Site == site }) {
			first := len(w.nodes)
			w.addGateway(cell.Node{ID: cell.FirstGuest + cell.NodeID(len(w.gateways)), Name: w.topology.SiteNames[site] + "-gw", Site: site})
			for _, n := range w.nodes[first:] {
				n.start()
			}
		}
	}
	w.clients.orders = map[string]*order{}
	w.await("the first boot", w.allServing)
}

// elect leaves only a site's first member with a quorum, until it leads.
func (w *world) elect(site cell.Site) {
	others := w.nodesWhere(func(n *node) bool { return n.ID.Role() == cell.RoleController && n.ID != cell.Member(site) })
	mend := setPath(w.links(others, others, outward), path{deadLanes: [msg.Lanes]bool{msg.LaneMain: true}})
	w.await("the chosen leader", func() bool { return w.allServing() && w.leader().ID == cell.Member(site) })
	mend()
}

func (w *world) cutSites(cuts Cuts, closing bool) {
	w.logf("FAULT cuts: %v", cuts)
	for from := range cell.Site(w.sites) {
		for to := range cell.Site(w.sites) {
			if !cuts[from][to] {
				continue
			}
			w.cut(w.atSite(from), w.atSite(to), outward)
			if closing {
				w.after(w.upTo(redialAfter*2), func() { w.cut(w.atSite(from), w.atSite(to), inward) })
			}
		}
	}
}

// spoilPaths draws a fault for the links of one site, or of its member or one of its stores.
func (w *world) spoilPaths() cell.Site {
	site := pick(w, w.leader().Site, cell.Site(w.rand.IntN(w.sites)))
	near := pick(w, w.atSite(site), w.atSite(site), w.atSite(site)[:1], []*node{w.stores[site].node})
	far := w.awayFrom(site)
	if w.chance(0.2) {
		far = w.atSite(pick(w, far...).Site)
	}
	var p path
	var what string
	switch w.rand.IntN(3) {
	case 0:
		// From a size that only Raft's heartbeats stay under, to one that only bursts exceed.
		p.maxBytes = pick(w, 250, 400, 700, 1400, 2500)
		what = fmt.Sprintf("packets over %d bytes are lost", p.maxBytes)
	case 1:
		lane := pick(w, msg.LaneMain, msg.LaneMain, msg.LaneBeat, msg.LaneBeat, msg.LaneSpare)
		p.deadLanes[lane] = true
		what = fmt.Sprintf("lane %d is dead", lane)
	default:
		p.bottleneck = &bottleneck{bytesPerSecond: 1000 << w.rand.IntN(9)}
		what = fmt.Sprintf("%d bytes a second pass", p.bottleneck.bytesPerSecond)
	}
	d := pick(w, bothWays, outward, inward)
	w.logf("FAULT path: %s between %s and %s, %s", what, names(near), names(far), d)
	setPath(w.links(near, far, d), p)
	return site
}

// thinSite leaves a site a link that is too thin for its work. As with TCP, connections fare
// unequally: each has its own delay, callers' starve, and to some sites even the signs of life are lost.
func (w *world) thinSite() cell.Site {
	site, d := cell.Site(w.rand.IntN(w.sites)), pick(w, bothWays, outward, inward, inward)
	w.logf("FAULT path: a trickle passes between site %s and the rest, %s", w.topology.SiteNames[site], d)
	isMember := func(n *node) bool { return n.ID.Role() == cell.RoleController }
	for _, l := range w.links(slices.DeleteFunc(w.atSite(site), isMember), slices.DeleteFunc(w.awayFrom(site), isMember), d) {
		l.path = &path{trickle: time.Millisecond + w.upTo(maxQueueTime)}
	}
	for range w.rand.IntN(4) {
		w.cut(w.atSite(site), w.atSite(pick(w, w.awayFrom(site)...).Site), d)
	}
	return site
}

// limitSite holds each of a site's links to a rate, behind a queue of a random depth.
func (w *world) limitSite(kbit int) cell.Site {
	site, d := cell.Site(w.rand.IntN(w.sites)), pick(w, bothWays, outward, inward)
	standing := 200*time.Millisecond + w.upTo(2300*time.Millisecond)
	w.logf("FAULT path: %d kbit/s pass between site %s and each other, %s, with a queue of %v", kbit, w.topology.SiteNames[site], d, standing)
	for other := range cell.Site(w.sites) {
		for _, way := range []direction{outward, inward} {
			if other != site && (d == way || d == bothWays) {
				setPath(w.links(w.atSite(site), w.atSite(other), way), path{bottleneck: &bottleneck{bytesPerSecond: kbit * 125, standing: standing}})
			}
		}
	}
	return site
}

// covered reports whether a cell meets the promise's three conditions.
func (w *world) covered(h *history, cuts Cuts) bool {
	r := h.latest
	return slices.ContainsFunc(cuts.Quorums(w.sites), func(sites []cell.Site) bool {
		holds := func(p cell.Proc) bool { return w.verified(h.id, p) && slices.Contains(sites, w.node(p.Store).Site) }
		// Only one store dies in a run, so a quorum always has a second.
		return r.State.Active() && holds(r.Home) || r.State == cell.Serving && slices.ContainsFunc(r.Standbys(), holds)
	})
}

// keepWriting writes to the cells that are covered now, in rounds, until the
// controller has come to rest. Its own moves must not take a cell out of the promise.
func (w *world) keepWriting(l Lasting, cuts Cuts) {
	w.keepWritingTo(slices.DeleteFunc(slices.Clone(w.histories), func(h *history) bool { return !w.covered(h, cuts) }), l, cuts)
}

func (w *world) keepWritingTo(covered []*history, l Lasting, cuts Cuts) {
	if len(covered) == 0 {
		return
	}
	w.count("lasting faults that leave some cell covered")
	start, movedAt, moves := w.now, w.now, w.moves.count
	for lastRound := false; !lastRound; w.runFor(probeGap) {
		if w.moves.count != moves {
			movedAt, moves = w.now, w.moves.count
		}
		lastRound = w.now-movedAt >= stillFor || w.now-start >= watchFor
		if l.Paths > 0 {
			w.burst(pick(w, covered...), cuts)
		}
		w.writeRound(l, covered, cuts)
	}
}

func (w *world) burst(h *history, cuts Cuts) {
	site := pick(w, pick(w, cuts.Quorums(w.sites)...)...)
	g := w.gateways[slices.IndexFunc(w.gateways, func(g *gatewayHost) bool { return g.Site == site })]
	for range burstWrites {
		w.submit(w.newOrder(wallet.Command{Op: wallet.OpDeposit, Account: w.accountNames[h.id][0], Amount: 1}), g)
	}
}

// writeRound writes to each of the cells from every gateway, until enough have succeeded.
func (w *world) writeRound(l Lasting, cells []*history, cuts Cuts) {
	start, waiting := w.now, slices.Clone(cells)
	var writes [cell.Count][cell.MaxSites]*order
	wait, limit := cmp.Or(l.Wait, patientWait), cmp.Or(l.Limit, reopenLimit)
	if l.Kbit > 0 {
		wait = impatientWait
	}
	for len(waiting) > 0 {
		if w.now-start >= limit-probeGap {
			w.fail("stuck", "cell %d and %d more take no write for %v while the fault lasts:%s", waiting[0].id, len(waiting)-1, limit, w.describeCells())
		}
		for _, h := range waiting {
			for _, g := range w.gateways {
				o := &writes[h.id][g.Site]
				if *o == nil {
					*o = w.newOrder(wallet.Command{Op: wallet.OpOpen, Account: w.accountNames[h.id][0]})
				}
				if !(*o).acked && (*o).waiting == 0 {
					g.submitPlainly(*o, wait)
				}
			}
		}
		w.runFor(100 * time.Millisecond)
		waiting = slices.DeleteFunc(waiting, func(h *history) bool { return w.written(l, h, &writes[h.id], cuts) })
	}
	w.result.Reopen = max(w.result.Reopen, w.now-start)
}

// written reports whether a cell has taken a write through each gateway that is ready,
// and through at least one in a quorum or in its home's site.
func (w *world) written(l Lasting, h *history, bySite *[cell.MaxSites]*order, cuts Cuts) bool {
	joined, some := slices.Concat(cuts.Quorums(w.sites)...), false
	for _, g := range w.gateways {
		site := g.Site
		needed := l.Paths == 0 && g.core.Ready() || l.Kbit > 0 && slices.Contains(joined, site)
		if needed && !bySite[site].acked {
			return false
		}
		counts := slices.Contains(joined, site) || l.Paths == 0 && site == w.node(h.latest.Home.Store).Site
		some = some || counts && bySite[site].acked
	}
	return some
}

// submitPlainly sends an order once, with no stamp.
func (g *gatewayHost) submitPlainly(o *order, wait time.Duration) {
	g.w.beginTry(o)
	request := route.Request{Cell: o.CellIn(g.w.regions), Write: o.Op.Writes(), Timeout: wait, Body: o.Encode(nil)}
	g.later(0, func() { g.core.Submit(g.clock(), request, &call{order: o, gateway: g, request: request}) })
}
