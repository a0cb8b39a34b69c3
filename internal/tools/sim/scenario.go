package sim

import (
	"fmt"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/geography"
)

const gatewayCount = 3

// mode says which losses of data a run may have.
type mode string

const (
	// modeSafe keeps to the design's assumptions, so nothing may be lost and no
	// cell may need an operator.
	modeSafe mode = "safe"
	// modeWipe empties both disks of a pair at once. The cell must stop rather
	// than answer wrongly, and is forced only after the faults have ended.
	modeWipe mode = "wipe"
	// modeForce has an operator who forces any cell that is stuck.
	modeForce mode = "force"
	// modeRecover loses all five controller disks.
	modeRecover mode = "recover"
	// modeRestore puts any members back on backups; see restore.go.
	modeRestore mode = "restore"
)

// scenario is the shape of a run. Each seed has its own, and only some kinds of
// fault: with all of them at once, few runs would get far into any one.
type scenario struct {
	mode                 mode
	cells, storesPerSite int
	withRouters          bool
	geography            string
	oneWay               [cell.MaxSites][cell.MaxSites]time.Duration
	// syncTime is a typical fsync, and copyTime a slow snapshot.
	syncTime, copyTime time.Duration
	// hiccups is the chance that a process is busy for a moment after a tick.
	hiccups float64
	// requestGap, faultGap and trimGap are the longest times between two of each.
	requestGap, faultGap, trimGap time.Duration
	faultTime                     time.Duration
	faultsAtBoot                  bool
	kinds                         []faultKind
	// firstFault, if set, comes before those that are drawn from kinds.
	firstFault faultKind
	// lateStores is how many stores the first configuration lacks.
	lateStores int
	// restoreGap is the longest time between two restores of members.
	restoreGap time.Duration
	// emptiesStores lets stores' disks be emptied or damaged beside those restores.
	emptiesStores bool
	// logsSurvive says that damage spoils only a copy's state, and not its log too.
	logsSurvive bool
	// gapsStay loses all the log that is sent for the gap in a standby's.
	gapsStay bool
	// noBridges has log sources act as those of 7952cbfe, which fill no gap of a next home.
	noBridges bool
	// loadTime is the longest that a hot state takes to load, and auditPolls how long an audit takes.
	loadTime   time.Duration
	auditPolls int
	// missChance is that of a read missing in memory, and missTime the longest that the disk then takes.
	missChance float64
	missTime   time.Duration
	// ambush is the chance that a move draws a fault on those who take part in it.
	ambush float64
}

// Seeds from LargeSites on have largeSite stores in each site, where gateways take
// their routes from stores. They cost more, so they have a range of their own.
const (
	LargeSites = 1_000_000_000_000
	largeSite  = cell.FewStores + 1
)

// A seed from AnySites on draws another number of sites than five. It is otherwise of the same kind as the seed so much lower.
const AnySites = 1000 * LargeSites

// drawSites returns the seed that says which kind the run is of.
func (w *world) drawSites(seed uint64) uint64 {
	if seed >= AnySites {
		w.sites = pick(w, 3, 3, 3, 3, 3, 4, 4, 6, 7, 7, 8, 9)
		if seed >= WithRegions && w.sites == cell.MinSites {
			w.sites = pick(w, 4, 4, 5)
		}
		w.logf("seed %d: %d sites", seed, w.sites)
	}
	w.siteChanges.on = seed >= ChangingSites
	w.withRegions = seed >= WithRegions && (!w.siteChanges.on || w.chance(0.5))
	return seed % AnySites
}

// Seeds from AggregatedSites on have stores that beat through aggregators.
const (
	AggregatedSites = 9 * LargeSites
	aggregatedSite  = 5
)

func (w *world) drawScenario(seed uint64) scenario {
	const ms = time.Millisecond
	s := scenario{
		mode:          pick(w, modeSafe, modeSafe, modeSafe, modeSafe, modeSafe, modeWipe, modeForce, modeRecover),
		cells:         2 + w.rand.IntN(4),
		storesPerSite: pick(w, 1, 1, 2),
		geography:     pick(w, "1x", "2x", "uneven"),
		syncTime:      pick(w, ms/2, 4*ms, 40*ms),
		copyTime:      pick(w, 100*ms, 1000*ms, 3000*ms),
		hiccups:       pick(w, 0, 0.01, 0.1),
		requestGap:    pick(w, 20*ms, 60*ms, 200*ms),
		faultGap:      pick(w, 500*ms, 1500*ms, 4000*ms),
		trimGap:       pick(w, 200*ms, 2000*ms, time.Minute),
		faultTime:     3*time.Second + w.upTo(6*time.Second),
		faultsAtBoot:  w.chance(0.1),
		ambush:        pick(w, 0, 0.05, 0.2),
	}
	s.withRouters = seed/LargeSites == WithRouters/LargeSites
	if seed >= LargeSites && (!s.withRouters || seed%4 == 0) {
		s.storesPerSite = largeSite
	}
	if seed/LargeSites == AggregatedSites/LargeSites {
		s.storesPerSite = aggregatedSite
	}
	if w.chance(0.002) {
		s.faultTime, s.faultGap = 2*time.Minute, 20*time.Second // long enough for a lost spare to be replaced
	}
	w.maybeRestore(&s, seed)
	w.maybeLosePromotions(&s, seed)
	w.maybeDamageFills(&s, seed)
	w.maybeSpoilRows(&s, seed)
	w.maybeLosePair(&s, seed)
	w.maybeStrandPlans(&s, seed)
	w.maybeMiss(&s, seed)
	w.maybeGoCold(&s, seed)
	s.maybeTrade(seed)
	s.faultsAtBoot = s.faultsAtBoot && s.mode == modeSafe && s.firstFault.inject == nil
	for a := range cell.Site(w.sites) {
		s.oneWay[a][a] = ms / 4
		for b := range a {
			d := geography.RoundTrip(a, b) / 2
			switch s.geography {
			case "2x":
				d *= 2
			case "uneven": // from 1 to 90 ms, and so a quorum may be far quicker than a pair
				d = time.Duration(math.Pow(90, w.rand.Float64()) * float64(ms))
			}
			s.oneWay[a][b], s.oneWay[b][a] = d, d
		}
	}
	for len(s.kinds) == 0 {
		for _, k := range faultKinds {
			if w.chance(0.4) {
				s.kinds = append(s.kinds, k)
			}
		}
	}
	if s.withRouters {
		s.kinds = append(s.kinds, faultKind{"router", upsetRouter})
	}
	return s
}

func (s *scenario) String() string {
	return fmt.Sprintf("mode %s, %d cells, %d stores a site, %s round trips, fsync %v, %.1fs of faults",
		s.mode, s.cells, s.storesPerSite, s.geography, s.syncTime, s.faultTime.Seconds())
}
