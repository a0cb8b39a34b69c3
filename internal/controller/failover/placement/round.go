// Package placement chooses stores: a closed cell's next pair (plan.go), where cells belong (planner.go), and the
// steps that take them there at a bearable pace (step.go, tend.go). Package place does the arithmetic of balance.
//
// It knows a store's health only by its verdict, and chooses only among moves that package rules allows.
package placement

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// proposeAgain is how long a proposed move is left to commit.
	proposeAgain = time.Second
	// openFor is how long a cell stays open before it moves on to serving. That step starts a new epoch, in
	// which the requests that gateways have just released would be refused as stale.
	openFor = 500 * time.Millisecond
	// tendEvery is how often the moves that can wait are looked at.
	tendEvery = 50 * time.Millisecond
)

// Memory is what a member keeps from round to round. Losing it costs only time.
type Memory struct {
	term
	// lastOpened is when a cell was last seen to open.
	lastOpened time.Duration
	// openedAt has the same for each cell.
	openedAt [cell.Count]time.Duration
	// closedAt is when each closed cell was first seen so, and zero for the others.
	closedAt [cell.Count]time.Duration
}

// term is what only a leader has. Its times are on the attentive clock.
type term struct {
	nextTend, nextMove, nextSample, nextInterim time.Duration
	loads                                       loads
	detours                                     [cell.Count]detour
	proposals                                   [cell.Count]proposal
	// unindexedAt is when each cell was first seen with such a copy in its pair, or zero.
	unindexedAt [cell.Count]time.Duration
	// nextUnburden is the earliest next step for an overtaxed store.
	nextUnburden time.Duration
	// These make moves give way to callers; see giveway.go.
	watched []watchedMove
	pauses  map[cell.NodeID]pause
	// stormUntil and lossUntil outlast a storm and a site's loss.
	stormUntil, lossUntil time.Duration
	insistAt              time.Duration
}

// proposal is a cell's move from an epoch, which is taken to be on its way through the log until a time.
type proposal struct {
	epoch cell.Epoch
	until time.Duration
	// spare is set if the move is a change of spare, and members if it is a planned switch.
	spare   cell.NodeID
	members place.Placement
}

// EndTerm forgets what a leader has measured, and what it has proposed, which may have been lost.
func (m *Memory) EndTerm() { m.term = term{} }

// Round makes the choices of one moment.
type Round struct {
	*facts.Moment
	*memory
	health *health.Judge
	leap   *rules.Leap
	// clock is the attentive clock.
	clock time.Duration
	steps []meta.Step
	// laterRegions saves asking the Moment for each cell and store.
	laterRegions []facts.File
	// insisting has soft obstacles ignored.
	insisting bool
	// These are worked out when first needed.
	promised map[cell.NodeID]uint64
	trailing map[cell.NodeID]bool
	admitted map[cell.NodeID]bool
}

// memory lets a Round embed the Memory without handing it out.
type memory = Memory

// Round begins a round.
func (m *Memory) Round(judge *health.Judge, leap *rules.Leap) *Round {
	return &Round{Moment: judge.Moment, memory: m, health: judge, leap: leap, clock: judge.Clock(), laterRegions: judge.LaterRegions()}
}

// Follow takes a record that the member has not seen before.
func (d *Round) Follow(r *cell.Record) {
	d.proposals[r.Cell] = proposal{}
	if r.State.Active() {
		d.closedAt[r.Cell] = 0
	} else if d.closedAt[r.Cell] == 0 {
		d.closedAt[r.Cell] = d.clock
	}
	if r.State == cell.Open {
		d.lastOpened, d.openedAt[r.Cell] = d.clock, d.clock
	}
}

// Proposed reports whether a move of the cell is likely to be on its way through the log.
func (d *Round) Proposed(id cell.ID) bool { return d.clock < d.proposals[id].until }

// Free reports whether a move from r may be proposed.
func (d *Round) Free(r *cell.Record) bool {
	return !d.Proposed(r.Cell) && !d.Behind(*r) && !d.State.Unconfirmed(r.Cell) && !d.Unlisted(r)
}

// Propose adds a move to the round's Steps.
func (d *Round) Propose(from cell.Record, why meta.Reason, records ...cell.Record) {
	d.steps = append(d.steps, meta.NewStep(from, why, records...))
	p := &d.proposals[from.Cell]
	p.epoch, p.until = from.Epoch, d.clock+proposeAgain
}

// Steps returns the moves that have been proposed in this round.
func (d *Round) Steps() []meta.Step { return d.steps }

// NextPlacement is where a cell is, or where a switch is taking it.
func (d *Round) NextPlacement(r cell.Record) place.Placement {
	if r.State == cell.CatchingUp {
		r = rules.Promoted(r, cell.Mark{}, d.NextSpare(r))
	}
	return place.Of(r)
}

// Itinerary returns where a cell is, and where a switch that is under way or proposed is taking it.
func (d *Round) Itinerary(r cell.Record) []place.Placement {
	stops := []place.Placement{place.Of(r), d.NextPlacement(r)}
	if p := d.proposals[r.Cell]; p.epoch == r.Epoch && p.members != (place.Placement{}) {
		stops = append(stops, p.members)
	}
	return stops
}

// Settled reports whether a cell serves where it belongs, and its spare, if up, has a copy that is ready.
func (d *Round) Settled(r cell.Record) bool {
	at, target := place.Of(r), d.Target(r.Cell)
	if spare := d.Store(r.Spare); r.State != cell.Serving || spare.Up() && !spare.HasCopy(r.Cell) || d.firstUnindexed(r) != nil {
		return false
	}
	if d.health.FirstFault(r.Cell, r.Members()...).Cause != "" || d.wrongSize(r) && d.Store(at.Spare).Up() || d.State.Unconfirmed(r.Cell) {
		return false
	}
	// With two of its three sites evacuated, a cell has to borrow a store.
	standby := d.Store(target.Standby)
	borrows := standby != facts.Nobody && d.State.Evacuated(standby.Site)
	return (at == target || borrows) && d.WithinLimits(at) && d.outsider(r.Cell, at) == nil
}

// UpFirst swaps the spare for a member of the pair that is not up.
func (d *Round) UpFirst(p place.Placement) place.Placement {
	switch {
	case !d.Store(p.Spare).Up():
		return p
	case !d.Store(p.Home).Up():
		return place.From([...]cell.NodeID{p.Standby, p.Spare, p.Home})
	case !d.Store(p.Standby).Up():
		return place.From([...]cell.NodeID{p.Home, p.Spare, p.Standby})
	}
	return p
}

// mayUseUnasked reports whether a store that no operator has added may be given a copy in need.
func (d *Round) mayUseUnasked(store cell.NodeID) bool {
	if d.admitted == nil {
		d.admitted = make(map[cell.NodeID]bool)
		rolledOut := rules.RolledOut(d.Moment)
		for _, s := range d.Stores {
			d.admitted[s.ID] = rolledOut || rules.Admitted(d.Moment, s.ID)
		}
	}
	return d.admitted[store]
}
