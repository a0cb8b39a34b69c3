package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// TickEvery is the longest that a member should leave between calls of Tick.
const TickEvery = 10 * time.Millisecond

const (
	// A store is stalled once its oldest work has waited stallFactor times as
	// long as is usual among the stores, within these bounds.
	minStall, maxStall = 2 * time.Second, 15 * time.Second
	stallFactor        = 4
	// calmStall is the wait above which a store is no better than a stalled one.
	calmStall = msg.BusyStall
	// beatFresh is how long a store's latest beat is taken to describe it.
	beatFresh = 2 * time.Second
)

// Coordinator has what one member has heard from stores and other members, and decides from it which cells
// should move. Every member keeps one, so that a new leader starts informed.
type Coordinator struct {
	self     cell.Site
	topology *cell.Topology
	detector *detect.Detector
	// stores is sorted by id. nobody stands in for any id that is not in byID.
	stores    []*store
	byID      map[cell.NodeID]*store
	nobody    *store
	penalties penalties
	cells     [cell.Count]cellNews
	// weighedAt is when slowness was last judged, on the attentive clock.
	weighedAt time.Duration

	gossiper
	vigil
	// lead is nil unless this member leads. A follower describes cells by blank, which never changes.
	lead, blank *leadership
	history     uint64
	// mayTrail is as SetMayTrail last said.
	mayTrail bool
	// origin is the highest heard, and heardHome says that even zero can be believed; see origin.go.
	origin    cell.Epoch
	heardHome bool
}

// cellNews has the highest epoch, record and base that any store has reported for a cell. It outlives the store.
type cellNews struct {
	// epoch was first heard of at epochAt.
	epoch   cell.Epoch
	epochAt time.Duration
	record  cell.Record
	// base is a committed position, and the epoch in which a home said so.
	base cell.Mark
	// applied is the last entry that any copy has applied.
	applied cell.Mark
}

// NewCoordinator returns the coordinator of the member at a site.
func NewCoordinator(self cell.Site, t *cell.Topology, now time.Duration) *Coordinator {
	b := &Coordinator{self: self, detector: detect.New(self, t, now), nobody: &store{health: HealthDead}, blank: new(leadership)}
	b.penalties = penalties{b.detector.Attentive, make(map[charge]detect.Trust)}
	b.nobody.Site, b.lags = cell.Sites, make(map[nodePair]pathLag)
	b.SetTopology(now, t)
	return b
}

// SetTopology takes a new list of nodes. A store that is not in it is dead.
func (b *Coordinator) SetTopology(now time.Duration, t *cell.Topology) {
	known := b.byID
	b.topology, b.stores, b.byID = t, nil, make(map[cell.NodeID]*store)
	for _, n := range t.Stores() {
		s := known[n.ID]
		if s == nil {
			s = &store{health: HealthUnknown, beatAt: now}
		}
		s.Node = n
		b.stores, b.byID[n.ID] = append(b.stores, s), s
	}
	b.detector.SetTopology(t)
}

func (b *Coordinator) store(id cell.NodeID) *store {
	if s := b.byID[id]; s != nil {
		return s
	}
	return b.nobody
}

// HearBeat takes a store's beat, and reports whether a move may be waiting for it.
func (b *Coordinator) HearBeat(now time.Duration, from cell.NodeID, beat *msg.Beat) (urgent bool) {
	b.detector.HearStore(now, from)
	s := b.byID[from]
	if s != nil && beat.Whole {
		s.directAt = now
	}
	if b.detector.Aggregated(from) && s.life == (life{beat.Boot, beat.Seq}) {
		return false // The other aggregator was quicker.
	}
	urgent = b.learn(now, from, beat)
	b.maybeRelay(now, from, beat, urgent)
	return urgent
}

// learn takes what a beat says, whether it came straight or through a member.
func (b *Coordinator) learn(now time.Duration, from cell.NodeID, beat *msg.Beat) (urgent bool) {
	s := b.byID[from]
	if s == nil || beat.Boot == 0 {
		return false
	}
	for i := range beat.Reports {
		r := &beat.Reports[i]
		b.noteEpoch(now, r.Cell, r.Epoch)
		b.noteOrigin(r)
		b.cells[r.Cell].noteCommitted(r)
		if h := &b.cells[r.Cell]; r.Home != nil && h.base.Less(cell.Mark{Epoch: r.Epoch, Position: r.Home.Base}) {
			h.base = cell.Mark{Epoch: r.Epoch, Position: r.Home.Base}
		}
	}
	before := s.boot
	urgent = s.hear(now, beat)
	if before != 0 && s.boot != before {
		// A restart is how an operator says that a slow machine has been mended.
		b.penalties.forget(func(c charge) bool { return c == offenceSlow.by(s) })
		b.penalties.add(offenceDown.by(s))
	}
	return urgent
}

// HearRecords takes the records that a store sends to a member that is behind.
// They change nothing by themselves, and are kept for a recovery, and to find rivals.
func (b *Coordinator) HearRecords(now time.Duration, from cell.NodeID, m *msg.Records) {
	if b.byID[from] == nil {
		return
	}
	for _, r := range m.Records {
		b.noteEpoch(now, r.Cell, r.Epoch)
		if h := &b.cells[r.Cell]; r.Epoch > h.record.Epoch {
			h.record = r
		}
	}
}

func (b *Coordinator) noteEpoch(now time.Duration, id cell.ID, e cell.Epoch) {
	if h := &b.cells[id]; e > h.epoch {
		h.epoch, h.epochAt = e, now
	}
}

// Tick brings the verdicts up to date, and returns the gossip to send, if any.
func (b *Coordinator) Tick(now time.Duration) *msg.Gossip {
	view := b.detector.Tick(now)
	b.judgeStores(now)
	b.weighStores(now)
	for x := range cell.Site(cell.Sites) {
		for y := range x {
			b.penalties.set(cutBetween(x, y), b.cut(x, y))
		}
	}
	return b.maybeGossip(now, view)
}

func (b *Coordinator) judgeStores(now time.Duration) {
	for _, s := range b.stores {
		b.judgeContact(now, s)
	}
	for _, s := range b.stores {
		if s.up() && s.beat.Stall >= minStall && b.stalledAlone(now, s) {
			s.health = HealthStalled
		}
		if s.health != HealthUnknown {
			b.penalties.set(offenceDown.by(s), !s.up())
		}
	}
}

// stalledAlone tells a store that has stopped from a cluster that is slow. It
// must stand out from the rest, and two other sites must be fit to take over.
func (b *Coordinator) stalledAlone(now time.Duration, s *store) bool {
	var waits []time.Duration
	var calm siteSet
	for _, o := range b.stores {
		if o != s && o.health != HealthDead {
			waits = append(waits, o.stalls.At(now))
		}
		if o.calm() {
			calm.add(o.Site)
		}
	}
	if calm.count() < 2 {
		return false
	}
	slices.Sort(waits)
	return s.beat.Stall >= min(stallFactor*waits[len(waits)/2], maxStall)
}

// SiteDead reports whether a majority of members hear nothing from a site.
func (b *Coordinator) SiteDead(site cell.Site) bool { return b.detector.SiteDead(site) }

// Suspects reports whether this member hears nothing from a site.
func (b *Coordinator) Suspects(site cell.Site) bool { return b.detector.Suspects(site) }

// LinkCut reports whether the member at to says that it hears nothing from from.
func (b *Coordinator) LinkCut(from, to cell.Site) bool { return b.detector.LinkCut(from, to) }

func (b *Coordinator) cut(x, y cell.Site) bool { return b.LinkCut(x, y) || b.LinkCut(y, x) }

// Patience returns the silence after which this member would now suspect a site.
func (b *Coordinator) Patience(site cell.Site) time.Duration { return b.detector.Patience(site) }

// Behind counts the cells of which a store knows a higher epoch than the state
// does, or a rival record. A leader leaves such a cell alone. Either the state has yet to
// catch up, or the members have lost committed records, and need a recovery.
func (b *Coordinator) Behind(state *State) int {
	n := 0
	for _, r := range b.records(state) {
		if b.behind(r) || b.rivalled(state, r) {
			n++
		}
	}
	return n
}

// Epochs has an epoch for each cell.
type Epochs [cell.Count]cell.Epoch

// Known returns the highest epochs that stores have reported.
func (b *Coordinator) Known() *Epochs {
	known := new(Epochs)
	for id := range known {
		known[id] = b.cells[id].epoch
	}
	return known
}

// Lacks is Behind, less the cells that are behind only by what was heard after Known returned known.
func (b *Coordinator) Lacks(state *State, known *Epochs) int {
	n := 0
	for _, r := range b.records(state) {
		if known[r.Cell] > max(r.Epoch, 1) || b.rivalled(state, r) && !b.behind(r) {
			n++
		}
	}
	return n
}

// records returns the records of the cells in use.
func (b *Coordinator) records(state *State) []cell.Record { return state.records[:b.topology.Cells()] }

// behind lets epoch 1 pass: a seeded store may know it, and no write precedes it.
func (b *Coordinator) behind(r cell.Record) bool { return b.cells[r.Cell].epoch > max(r.Epoch, 1) }

// siteSet has room for the site of Coordinator.nobody.
type siteSet [cell.Sites + 1]bool

func (s *siteSet) add(site cell.Site) { s[site] = true }

func (s *siteSet) count() int {
	n := 0
	for _, in := range s[:cell.Sites] {
		if in {
			n++
		}
	}
	return n
}
