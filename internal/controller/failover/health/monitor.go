// Package health judges stores, the links between them, and whether a cell's pair or plan is getting anywhere.
//
// A Monitor gathers the evidence, from beats and from the failure detector. A Judge sums it up for one moment,
// in a Verdict on each store and a Link for each two. Placement sees nothing else of it. Safety rests on no verdict.
//
// Times are on the detector's attentive clock unless they are those of a beat's arrival. That clock stops
// while this member is stalled or cut off, so that it does not blame the stores for that time.
package health

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Monitor is one member's evidence. Every member keeps it, so that elections do not start it afresh.
type Monitor struct {
	detector *detect.Detector
	// stores is sorted by id. nobody stands in for any id that is not in byID.
	stores    []*store
	byID      map[cell.NodeID]*store
	nobody    *store
	penalties penalties
	// weighedAt is when slowness was last judged, and storm says that many stores were then shedding or strained.
	weighedAt time.Duration
	storm     bool
	// lags has the paths that have lately been late, as of pathsWeighedAt.
	lags           map[nodePair]pathLag
	pathsWeighedAt time.Duration
	watches        [cell.Count]watch
	// generation rises whenever the verdicts that stores have cached may be out of date.
	generation uint64
}

// NewMonitor returns a Monitor of no stores.
func NewMonitor(detector *detect.Detector) *Monitor {
	return &Monitor{
		detector: detector, nobody: &store{Store: facts.Nobody}, lags: make(map[nodePair]pathLag),
		penalties: penalties{detector.Attentive, make(map[charge]detect.Trust)},
	}
}

// SetStores says which stores there are.
func (m *Monitor) SetStores(now time.Duration, stores []*facts.Store) {
	known := m.byID
	m.stores, m.byID = nil, make(map[cell.NodeID]*store)
	for _, heard := range stores {
		s := known[heard.ID]
		if s == nil {
			s = &store{Store: heard, beatAt: now, contact: contact{closeAt: m.detector.Attentive()}}
		}
		m.stores, m.byID[s.ID] = append(m.stores, s), s
	}
}

func (m *Monitor) store(id cell.NodeID) *store {
	if s := m.byID[id]; s != nil {
		return s
	}
	return m.nobody
}

// HearDirect notes a beat that no other member relayed.
func (m *Monitor) HearDirect(now time.Duration, from cell.NodeID, beat *msg.Beat) {
	m.detector.HearStore(now, from, beat.Boot)
	if s := m.byID[from]; s != nil && beat.Whole {
		s.directAt = now
	}
}

// Hear takes the signs of health in a beat, and reports whether a move may be waiting for them.
func (m *Monitor) Hear(now time.Duration, from cell.NodeID, beat *msg.Beat, a facts.Arrival) (urgent bool) {
	s := m.byID[from]
	if s == nil {
		return false
	}
	if a.Restarted {
		// A restart is how an operator says that a slow machine or a program has been mended.
		m.penalties.forget(func(c charge) bool {
			return c.of[0] == s.ID && (c.offence == offenceSlow || c.offence == offenceOvertaxed || c.offence == offenceUnfitHome)
		})
		m.penalties.add(offenceDown.by(s))
	}
	return s.hear(now, beat, a)
}

// Tick brings the evidence up to date, and with it each store's Health. Call it after the detector's Tick.
func (m *Monitor) Tick(now time.Duration, sites cell.SiteSet) {
	m.judgeStores(now)
	m.weighStores(now)
	for x := range sites.All {
		for y := range sites.All {
			if y < x {
				m.penalties.set(cutBetween(x, y), m.cut(x, y))
			}
		}
	}
}

func (m *Monitor) cut(x, y cell.Site) bool {
	return m.detector.LinkCut(x, y) || m.detector.LinkCut(y, x)
}

// StoreStatus is what a member knows of a store.
type StoreStatus struct {
	Health        facts.Health
	Leaving, Full bool
	// Slow says that the store has lost its cells for slowness, or is to.
	Slow bool
	Load msg.Load
	// Stall is from its latest beat, and Age is the time since that.
	Stall, Age time.Duration
	DiskFault  bool
	// Measured says that it has told of its disk: of its FreeBytes, and of the StateBytes of its copies.
	Measured              bool
	FreeBytes, StateBytes uint64
}

// Status describes a store.
func (m *Monitor) Status(now time.Duration, id cell.NodeID) StoreStatus {
	s := m.store(id)
	health := s.Health
	if s.lagging {
		health = facts.HealthStalled
	}
	return StoreStatus{health, s.beat.Leaving, s.beat.Full, s.slow, s.beat.Load, s.beat.Stall, now - s.beatAt, s.beat.DiskFault, s.cores > 0, s.freeBytes, s.stateBytes}
}
