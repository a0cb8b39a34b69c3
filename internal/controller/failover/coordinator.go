package failover

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/operator"
	"github.com/ferrowise/cellgate/internal/controller/failover/placement"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// TickEvery is the longest that a member should leave between calls of Tick.
const TickEvery = 10 * time.Millisecond

// requestBeatsEvery paces the search for stores that should beat directly.
const requestBeatsEvery = 20 * time.Millisecond

// Coordinator has what one member has heard from stores and other members, and decides from it which cells
// should move. Every member keeps one, so that a new leader starts informed.
type Coordinator struct {
	self      cell.NodeID
	heard     *facts.Heard
	detector  *detect.Detector
	monitor   *health.Monitor
	placement placement.Memory
	gossiper

	// These are as SetLeading, SetHistory and SetMayTrail last said.
	leading  bool
	history  uint64
	mayTrail bool
	// awaitsWord is as SetAwaitsWord last said.
	awaitsWord bool
	// watchedAt is when Decide or Watch last ran, and majorityAt when most stores of
	// a new cluster had been heard. Both are on the attentive clock.
	watchedAt  time.Duration
	majorityAt *time.Duration
}

// NewCoordinator returns a member's coordinator.
func NewCoordinator(self cell.NodeID, t *cell.Topology, now time.Duration) *Coordinator {
	b := &Coordinator{self: self, heard: facts.New(self, t), detector: detect.New(self, t, now)}
	b.monitor = health.NewMonitor(b.detector)
	b.monitor.SetStores(now, b.heard.Stores)
	return b
}

// SetTopology takes a new list of nodes. A store that is not in it is dead.
func (b *Coordinator) SetTopology(now time.Duration, t *cell.Topology) {
	b.heard.SetTopology(t)
	b.detector.SetTopology(t)
	b.monitor.SetStores(now, b.heard.Stores)
}

// HearBeat takes a store's beat, and reports whether a move may be waiting for it.
func (b *Coordinator) HearBeat(now time.Duration, from cell.NodeID, beat *msg.Beat) (urgent bool) {
	b.monitor.HearDirect(now, from, beat)
	if b.detector.Aggregated(from) && b.heard.Store(from).Repeats(beat) {
		return false // The other aggregator was quicker.
	}
	urgent = b.learn(now, from, beat)
	b.maybeRelay(now, from, beat, urgent)
	return urgent
}

// learn takes what a beat says, whether it came straight or through a member.
func (b *Coordinator) learn(now time.Duration, from cell.NodeID, beat *msg.Beat) (urgent bool) {
	arrival := b.heard.HearBeat(now, from, beat)
	return b.monitor.Hear(now, from, beat, arrival) || arrival.Urgent
}

// HearRecords takes the records that a store sends to a member that is behind.
func (b *Coordinator) HearRecords(now time.Duration, from cell.NodeID, m *msg.Records) {
	b.heard.HearRecords(now, from, m)
}

// HearGateways takes the epochs that gateways and routers know.
func (b *Coordinator) HearGateways(c msg.RouteCoverage) { b.heard.HearGateways(c) }

// HearArchive takes what this member has read of the backup.
func (b *Coordinator) HearArchive(r Reading) { b.heard.HearArchive(r) }

// HearOrigin takes an origin from this member's disk.
func (b *Coordinator) HearOrigin(origin cell.Epoch) { b.heard.HearOrigin(origin) }

// KeepCommits takes what an earlier coordinator of this member knew to be committed.
func (b *Coordinator) KeepCommits(earlier *Coordinator) { b.heard.KeepCommits(earlier.heard) }

// forgetGivenUp has this member forget the commits of lost histories that forces have given up.
func (b *Coordinator) forgetGivenUp(m *facts.Moment) {
	for id := range m.Records {
		r := &m.Records[id]
		b.heard.GiveUp(r.Cell, r.Epoch, rules.GivenUpThrough(m, r))
	}
}

// Tick brings the verdicts up to date, and returns the gossip to send, if any.
func (b *Coordinator) Tick(now time.Duration) *msg.Gossip {
	view := b.detector.Tick(now)
	b.monitor.Tick(now, b.heard.Topology.Sites())
	return b.maybeGossip(now, view)
}

// RequestBeats returns the stores that are to be sent a BeatRequest.
func (b *Coordinator) RequestBeats(now time.Duration, state *State) []cell.NodeID {
	if now-b.beatsRequestedAt < requestBeatsEvery {
		return nil
	}
	b.beatsRequestedAt = now
	return b.monitor.Judge(b.heard.At(now, time.Time{}, state)).RequestBeats()
}

// Change checks an operator's request against the state and the health of the
// stores, and changes neither. An error is a *Refusal.
func (b *Coordinator) Change(now time.Duration, wall time.Time, state *State, req Request) (Change, error) {
	d := b.newRound(now, wall, state)
	change, err := operator.Check(d.cluster(), req)
	if err == nil && req.Op == OpFound && b.firstSettings(d) == nil {
		return Change{}, &Refusal{Code: CodeNotNow, Detail: d.explainGathering().Detail}
	}
	return change, err
}
