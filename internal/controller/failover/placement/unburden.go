package placement

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file has an overtaxed store hand some of its roles to their cells' other copies. Unlike balance, that waits for
// no measurement and for no lost site. It copies nothing, since the store would have to send the copy.

const (
	// A store whose machine is full counts for fullCapacity at most. Each step that finds it strained halves its capacity.
	fullCapacity = 0.7
	// A step's effect shows settleFor after its last move.
	settleFor = 2 * time.Second
	// A cell with hotFactor times the mean cell's requests could overtax its next store too.
	hotFactor = 4
)

// unburdenDue reports whether some store is overtaxed, and may be relieved now. Its callers do not wait for the next sample of load.
func (d *Round) unburdenDue() bool {
	return d.clock >= d.nextUnburden && slices.ContainsFunc(d.Stores, func(s *facts.Store) bool { return d.overtaxed(s.ID) })
}

// lowerCapacities takes a step for each store that is still overtaxed, and reports whether there was one.
// It waits for an operator's moves, since the command that follows them fails if one of its cells is sent elsewhere.
func (d *Round) lowerCapacities() (lowered bool) {
	if !d.unburdenDue() || slices.ContainsFunc(d.Records, d.operatorAsked) || d.allAnswers() < leastLoad*float64(len(d.Stores)) {
		return false
	}
	for _, s := range d.Stores {
		if d.overtaxed(s.ID) && !d.health.Gauges(s).AtEase && !d.servesMostlyOneCell(s.ID) {
			most := fullCapacity
			if d.health.Of(s).Has(health.Strained) {
				most = d.loads.capacity(s.ID) / 2
			}
			most = max(most, leastCapacity)
			if most < d.loads.capacity(s.ID) {
				d.countAsFull(s.ID)
				d.loads.lower(s.ID, most)
			}
			lowered = true
		}
	}
	return lowered
}

// countAsFull raises the load of the cells that a store is home to, until it is as full as the median store. A lower capacity
// then always takes work from it. The estimates may be minutes old, and have only the answers that it managed to give.
func (d *Round) countAsFull(store cell.NodeID) {
	carried := d.loads.carried(d.Records)
	var fullness []float64
	for _, s := range d.Stores {
		fullness = append(fullness, carried[s.ID]/d.loads.capacity(s.ID))
	}
	var homed []cell.ID
	var asHome float64
	for _, r := range d.Records {
		if r.Home.Store == store {
			homed, asHome = append(homed, r.Cell), asHome+d.loads.cells[r.Cell][0].Mean
		}
	}
	lacks := place.Median(fullness)*d.loads.capacity(store) - carried[store]
	if lacks <= 0 || asHome == 0 {
		return
	}
	for _, id := range homed {
		for role := range d.loads.cells[id] {
			d.loads.cells[id][role].Scale(1 + lacks/asHome)
		}
	}
}

// unburden is balance, by only those swaps of roles that take work from an overtaxed store to stores with room.
func (d *Round) unburden(p *place.Planner, from *place.Table) {
	allowed, hot := p.Allows, d.hotAnswers()
	p.Allows = func(id cell.ID, to place.Placement) bool {
		sameStores := to.Spare == from[id].Spare || from[id].Has(to.Spare)
		return sameStores && d.lightens(from[id], to) && d.readyFor(from[id], to) && d.answers(&d.Records[id]) < hot && allowed(id, to)
	}
	p.Balance(interimMoves)
}

// unburdenWanted takes a step in the wanted placement.
func (d *Round) unburdenWanted(p *place.Planner) {
	wanted := &d.State.Settings().Wanted
	p.Allows = func(id cell.ID, _ place.Placement) bool { return d.plannerMayMove(id) }
	d.unburden(p, wanted)
	d.nextUnburden = d.clock + settleFor
	for _, r := range d.Records {
		if p.Placement(r.Cell) != wanted[r.Cell] {
			d.nextUnburden += failbackEvery
		}
	}
}

// lightens reports whether a swap of roles gives an overtaxed store a lesser one.
func (d *Round) lightens(from, to place.Placement) bool {
	if !from.Has(to.Home) || !from.Has(to.Standby) {
		return false
	}
	return d.overtaxed(from.Home) && to.Home != from.Home && to.Has(from.Home) || d.overtaxed(from.Standby) && to.Spare == from.Standby
}

// relievedBy reports whether a next pair would give a cell's overtaxed store a lesser role. Its callers are then
// better served by a store with room, even one that has yet to load the cell's accounts.
func (d *Round) relievedBy(r cell.Record, home, standby *facts.Store) bool {
	return d.overtaxed(r.Home.Store) && home.ID != r.Home.Store ||
		d.overtaxed(r.Standby.Store) && home.ID != r.Standby.Store && standby.ID != r.Standby.Store
}

// readyFor reports whether a next pair is up, and those of it that gain work have room.
func (d *Round) readyFor(from, to place.Placement) bool {
	before := from.Stores()
	for role, id := range [...]cell.NodeID{to.Home, to.Standby} {
		s, was := d.Store(id), slices.Index(before[:], id)
		if !s.Up() || role < was && (!d.health.Gauges(s).AtEase || d.barred(s) != obstacle{}) {
			return false
		}
	}
	return d.trusted(d.Store(to.Home), d.Store(to.Standby))
}

// followers returns what a cell's home says of them. An overtaxed home reads their answers late, which must not keep it from leaving.
func (d *Round) followers(r cell.Record) *msg.HomeReport {
	h := d.HomeReport(r)
	if h == nil || !d.overtaxed(r.Home.Store) {
		return h
	}
	excused, own := *h, d.health.QueueDelay(r.Home.Store)
	excuse := func(f *msg.Follower, s *facts.Store) {
		if max(f.Quiet, f.LagTime) < own && s.HasCopy(r.Cell) && d.health.Gauges(s).AtEase {
			f.Quiet, f.Current = 0, true
		}
	}
	excuse(&excused.Standby, d.Store(r.Standby.Store))
	excuse(&excused.Spare, d.Store(r.Spare))
	return &excused
}

func (d *Round) overtaxed(store cell.NodeID) bool {
	return d.health.Of(d.Store(store)).Has(health.Overtaxed)
}

// servesMostlyOneCell reports whether a hot cell has over half of a store's requests. Its others are then not worth moving in haste.
func (d *Round) servesMostlyOneCell(store cell.NodeID) bool {
	var most, sum float64
	for id := range d.Records {
		if r := &d.Records[id]; r.Home.Store == store {
			most, sum = max(most, d.answers(r)), sum+d.answers(r)
		}
	}
	return most >= d.hotAnswers() && 2*most > sum
}

func (d *Round) hotAnswers() float64 { return hotFactor * d.allAnswers() / float64(len(d.Records)) }

// answers counts a cell's in the last second.
func (d *Round) answers(r *cell.Record) float64 {
	return float64(d.Store(r.Home.Store).Usage(r.Cell).Answers)
}

func (d *Round) allAnswers() (sum float64) {
	for id := range d.Records {
		sum += d.answers(&d.Records[id])
	}
	return sum
}
