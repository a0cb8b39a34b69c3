// Package sim runs a whole cluster in one goroutine, on a clock, a network and
// disks that a seed decides.
//
// The controller members, the copies, the wallet and the gateways' routing are
// the product's own pure cores. This package stands in for their drivers
// (member.go, store.go, gateway.go), injects faults (faults.go, operator.go),
// and watches from outside. The watchers see only what crosses a core's ports:
// history.go checks records and logs, ledger.go the money, and client.go what
// callers are told.
//
// Nothing here reads a real clock, ranges over a map or shares state between
// runs, so a seed always gives the same run. The exception is the range of seeds
// that run the real storage engine (engine.go).
//
// # Kinds of run
//
// In TestSeeds, five runs in eight spoil one disk at a time, and everything must hold. The others wipe
// both disks of a pair, force stuck cells, or lose all the members' disks. After a force, answers are
// no longer held against the ledgers. Adding 10^15 to a seed draws from three to nine sites.
//
//   - TestRestoredMembers starts members on earlier folders and configurations.
//   - TestLostPromotions does so just after a promotion, and empties the disk of a store that knew of it.
//   - TestIncarnations founds a cluster anew, and then brings the old one's folders and processes back.
//   - TestUpgrades does so for two clusters that an earlier release founded.
//   - TestRegions and TestChangingSites draw regions, and add and remove sites.
//   - TestWrongRows spoils rows in memory and on disk.
//   - TestMarkets and TestCards add the commerce workload.
//   - TestColdHistory has history go cold, to places that fail.
//   - TestConsumers adds readers of events to several of these kinds.
//   - TestSales adds bursts of transfers to several, so that payees get lanes.
//   - TestTwoStandbys gives most of these kinds a second standby, changes that setting, and loses two sites together.
//   - TestRunaways has one call hang whichever store runs it.
//   - TestLasting makes a fault that never ends. It runs one case in 397, or all with -stride 1.
//   - TestFaultsOfSingleMachines slows syncs, starves and stops loops, and cuts single links, all for good.
//   - TestRealEngine adds power loss inside writes, failed calls and damaged files. It takes -engine-seeds.
//
// # Checks
//
//	not-durable         an entry is applied before each member's site has synced it
//	record-not-durable  a copy speaks in an epoch that is not on its disk, but to copy the log within a next pair
//	lost-write          an applied entry or acknowledged write is missing
//	doubled             one key makes two lines
//	refused-applied     a refused or cancelled write is applied
//	stale-applied       an entry outside the promoted log is applied
//	outside-region      a record names a store at a site that the cell's region has never listed
//	two-writers         any but the home answers or writes, early writes aside
//	two-records         members disagree
//	stale-read          a read misses what any client had seen
//	false-answer        an answer was never true
//	out-of-order        a cell skips a state or an epoch, or a leap falls short
//	incomplete-standby  a cell is serving while its standby has a gap
//	force               a force keeps less than it said, or than the reachable stores hold
//	diverged            a sound copy is discarded
//	money, torn-cut     a ledger, or a backup's cut, does not add up
//	events              a consumer misses an event, or gets one twice, out of order or uncommitted
//	quarantine          a call that hangs hits a second store, or a sound one is barred
//	stuck, unsettled    a wait runs out, or a cell never comes to rest
//	panic               an invariant breaks
//	leak                at rest, a count of bytes or of callers is not zero
//	engine              the real engine misreads, loses synced data, or stops without cause
package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"runtime/debug"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

// reopenLimit is how long cells may take to serve once faults have stopped.
const reopenLimit = 30 * time.Second

// Violation is a broken promise.
type Violation struct {
	// Promise is the short name under which the package's comment lists it.
	Promise string
	At      time.Duration
	Detail  string
}

func (v *Violation) Error() string { return fmt.Sprintf("%s at %v: %s", v.Promise, v.At, v.Detail) }

// Result describes a run.
type Result struct {
	// Violation is the first one, which ends the run, or nil.
	Violation *Violation
	Elapsed   time.Duration
	// Reopen is how long it took, after the last fault, for every gateway to
	// have a write acknowledged by every cell.
	Reopen time.Duration
	// Counts says how often each fault, move and answer occurred.
	Counts map[string]int
	// Digest sums up the time and place of every event.
	Digest uint64
}

// Trace says where a run tells its story. The zero Trace is silent.
type Trace struct {
	To io.Writer
	// Messages adds each message about a cell.
	Messages bool
}

// world is one run.
type world struct {
	scenario
	schedule
	rand        *rand.Rand
	trace       Trace
	result      Result
	sites       int
	withRegions bool
	withSales   bool
	// concentrated gives each site a third level of routers.
	concentrated bool

	// topology is the newest configuration.
	topology *cell.Topology
	regions  cell.Regions
	// accountNames is by cell.
	accountNames [][]string
	siteChanges  siteChanges
	net          network
	// nodes has the members, then the stores, then the gateways and their routers.
	nodes    []*node
	members  []*memberHost
	stores   []*storeHost
	gateways []*gatewayHost
	routers  []*routerHost
	// lastBoot makes boot ids rise, so that a fault can tell which came later.
	lastBoot cell.BootID
	// rotten is the store whose engine has had a file damaged, if any.
	rotten *storeHost

	// twin is another incarnation on the same machines, if the run has one.
	twin *world

	histories []*history
	moves     moves
	// images has backups of the members' machines.
	images    []backup
	archive   archive
	books     books
	clients   clients
	trade     trade
	consumers consumers
	places    places
	faults    faults
	runaways  runaways
	seconds   seconds
}

// Run runs the cluster that a seed describes.
func Run(seed uint64, trace Trace) Result {
	if seed/LargeSites == Upgrades/LargeSites {
		return run(seed, trace, func(w *world) { w.playUpgrade(w.drawSites(seed)) })
	}
	if seed%WithTwoStandbys/LargeSites == Runaways/LargeSites {
		return run(seed, trace, func(w *world) {
			w.seconds.on = seed >= WithTwoStandbys
			w.playRunaways(seed % LargeSites)
		})
	}
	if seed/LargeSites == Incarnations/LargeSites {
		return run(seed, trace, func(w *world) { w.playIncarnations(w.drawSites(seed)) })
	}
	return run(seed, trace, func(w *world) {
		w.withSales = seed%WithTwoStandbys >= WithSales
		w.consumers.on = seed%WithSales >= WithConsumers
		w.seconds.on = seed >= WithTwoStandbys
		w.seconds.changes = w.seconds.on && w.chance(0.4)
		seed := w.drawSites(seed % WithConsumers)
		w.scenario = w.drawScenario(seed)
		w.logf("seed %d: %v", seed, &w.scenario)
		w.concentrated = w.withRouters && seed >= WithConcentrators
		w.build()
		if seed >= RealEngine && seed < LargeSites {
			defer w.closeEngines()
			w.addEngines()
		}
		if seed/LargeSites == WithCuts/LargeSites || seed/LargeSites == UnfinishedPlans/LargeSites {
			w.startCuts()
		}
		if w.mode == modeRestore || w.mode == modeSafe && seed/LargeSites == WithCuts/LargeSites {
			w.startArchive()
		}
		if hasMarket(seed) {
			w.startMarket(seed)
		}
		w.play()
		w.checkEngines()
		w.checkCuts()
	})
}

func newWorld(seed uint64) *world {
	return &world{rand: rand.New(rand.NewPCG(seed, 0)), sites: geography.UsualSites, result: Result{Counts: map[string]int{}}}
}

func run(seed uint64, trace Trace, script func(*world)) (result Result) {
	w := newWorld(seed)
	w.trace = trace
	defer func() {
		if cause := recover(); cause != nil {
			v, ok := cause.(*Violation)
			if !ok {
				v = &Violation{"panic", w.now, fmt.Sprintf("%v\n%s", cause, debug.Stack())}
			}
			w.result.Violation = v
		}
		w.result.Elapsed = w.now
		result = w.result
	}()
	script(w)
	return w.result
}

func (w *world) build() {
	w.net = newNetwork(w.sites, w.storesPerSite)
	w.topology = &cell.Topology{SiteNames: geography.Names(w.sites), Idle: cell.Count - w.cells, LastAggregate: true, NoBackup: true}
	for i := range cell.Members {
		site, suffix := geography.MemberSite(i, w.sites)
		w.addMember(cell.Node{ID: cell.Member(i), Name: w.topology.SiteNames[site] + "-ctl" + suffix, Site: site})
	}
	for i := range w.storesPerSite * w.sites {
		site, nth := i%w.sites, i/w.sites
		if w.siteChanges.on { // The last site may join, and so must have the highest ids.
			site, nth = i/w.storesPerSite, i%w.storesPerSite
		}
		w.addStore(cell.Node{ID: cell.FirstStore + cell.NodeID(i), Name: fmt.Sprint(w.topology.SiteNames[site], 1+nth), Site: cell.Site(site)})
	}
	for _, n := range w.nodes {
		w.topology.Nodes = append(w.topology.Nodes, n.Node)
	}
	w.drawRegions()
	w.drawStandbys()
	w.drawSiteChanges()
	file := w.firstFile()
	for _, n := range w.nodes {
		n.file = file
	}
	for i, site := range w.gatewaySites() {
		w.addGateway(cell.Node{ID: cell.FirstGuest + cell.NodeID(i), Name: w.topology.SiteNames[site] + "-gw", Site: site})
	}
	for id := range w.cells {
		w.histories = append(w.histories, newHistory(w, cell.ID(id)))
	}
	w.openBooks()
	for _, n := range w.nodes {
		w.after(w.upTo(200*time.Millisecond), n.start)
	}
}

// play is the run's script: faults under load, and then proof of recovery.
func (w *world) play() {
	w.startClients()
	w.startConsumers()
	w.startSales()
	if !w.faultsAtBoot {
		w.await("the first boot", w.allServing)
		w.awaitAggregation()
	}
	w.startFaults()
	w.startSiteChanges()
	w.startChangingStandbys()
	w.runFor(w.faultTime)
	w.stopFaults()
	w.reopen(w.gateways)
	w.await("the end of wrong rows", w.mended)
	w.awaitSiteChanges()
	w.await("a complete pair for every cell", w.allServing)
	if w.chance(0.4) {
		w.outlast(pick(w, lastingKinds...))
	}
	w.maybeOutlastTwoSites()
	w.tradeCalmly()
	w.clients.stopped = true
	w.judgeMarket()
	w.await("the settling of transfers", w.settled)
	w.closeBooks()
	w.checkConsumers()
	w.checkRest()
}

// awaitAggregation outlasts the time for which stores that have just started go direct.
func (w *world) awaitAggregation() {
	if w.topology.Aggregated(cell.FirstStore) {
		w.runFor(6 * time.Second)
	}
}

// reopen demands an acknowledged write in every cell from each of the gateways.
func (w *world) reopen(gateways []*gatewayHost) {
	start := w.now
	w.await("a write to every cell", w.probe(gateways))
	w.result.Reopen = max(w.result.Reopen, w.now-start)
}

// outlast injects one fault while every pair is verified, and keeps it in force.
// The other sites must reopen every cell, and deliver transfers, in spite of it.
func (w *world) outlast(kind faultKind) {
	n := w.anyVictim()
	if w.chance(0.6) {
		n = w.catchMidMove()
	}
	wholeSite := kind.name == "site cut" || kind.name == "site down"
	if silencesAStore := wholeSite || kind.name != "link cut" && n.ID.Role() == cell.RoleStore; silencesAStore && w.unprovenWithout(n.Site) {
		w.await("the end of a founding beside a store that has restarted", func() bool { return w.leader() != nil && !w.unprovenWithout(n.Site) })
	}
	what, end := kind.inject(w, n)
	w.logf("FAULT %s, until the cells reopen: %s", kind.name, what)
	w.count("lasting fault: " + kind.name)
	gateways := slices.Clone(w.gateways)
	if kind.name != "link cut" {
		gateways = slices.DeleteFunc(gateways, func(g *gatewayHost) bool { return g.Site == n.Site })
	}
	w.reopen(gateways)
	debited := slices.DeleteFunc(slices.Clone(w.clients.writes), func(o *order) bool { return !o.unpaid() })
	w.await("transfers during the fault", func() bool { return !slices.ContainsFunc(debited, (*order).unpaid) })
	end()
}

// unprovenWithout reports whether the fourth promise would let cells wait for an operator, if a store at a site fell silent:
// the members have yet to confirm their records, and no controller has vouched for the process of a store at another site.
func (w *world) unprovenWithout(site cell.Site) bool {
	leader := w.leader()
	restarted := func(s *storeHost) bool { return s.Site != site && s.copies != nil && !s.vouched }
	return leader != nil && leader.core.State().InDoubt() && slices.ContainsFunc(w.stores, restarted)
}

// allServing reports whether every cell is serving on a verified pair, and a leader knows it.
func (w *world) allServing() bool {
	leader := w.leader()
	return leader != nil && !slices.ContainsFunc(w.histories, func(h *history) bool {
		r := h.latest
		return r != leader.core.State().Record(h.id) || r.State != cell.Serving || slices.ContainsFunc(r.Members(), func(p cell.Proc) bool { return !w.verified(h.id, p) })
	})
}

func (w *world) await(what string, done func() bool) { w.awaitWithin(reopenLimit, what, done) }

func (w *world) awaitWithin(limit time.Duration, what string, done func() bool) {
	for end := w.now + limit; !done(); w.runFor(50 * time.Millisecond) {
		if w.now >= end {
			w.fail("stuck", "%v was not enough for %s:%s", limit, what, w.describeCells())
		}
	}
	w.logf("done waiting for %s", what)
}

// fail ends the run.
func (w *world) fail(promise, format string, args ...any) {
	panic(&Violation{promise, w.now, fmt.Sprintf(format, args...)})
}

func (w *world) count(what string) { w.result.Counts[what]++ }

func (w *world) chance(p float64) bool { return p > 0 && w.rand.Float64() < p }

func (w *world) upTo(d time.Duration) time.Duration {
	return time.Duration(w.rand.Int64N(int64(d) + 1))
}

func pick[T any](w *world, from ...T) T { return from[w.rand.IntN(len(from))] }
