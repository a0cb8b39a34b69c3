package placement

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/controller/failover/health"
	"github.com/ferrowise/cellgate/internal/controller/failover/meta"
	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/controller/failover/rules"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file puts two questions to place.Planner. Where do cells belong, given their load
// and the operators' constraints? That is the wanted placement, which is replicated and
// outlasts faults and evacuations.
// And where should those be that cannot be there now? That is the interim
// placement, which only the leader keeps.

const (
	// Balance by load goes in small steps, each measured before the next: its estimates
	// may be wrong, and a cell that is being copied has no spare.
	movesPerStep, copiesPerStep = 16, 2
	// interimMoves bounds the time that a member spends on one interim placement.
	interimMoves = 128
	// interimEvery is how often the interim placement is worked out.
	interimEvery = 500 * time.Millisecond
	// swapAfter outlasts a first probation, after which a cell simply goes back.
	swapAfter = 5 * time.Second
)

// newPlanner describes the cluster under some settings. adjust may amend each store.
func (d *Round) newPlanner(s *meta.Settings, from *place.Table, pinned func(cell.ID) bool, adjust func(*facts.Store, *place.Store)) *place.Planner {
	stores := make([]place.Store, len(d.Stores))
	for i, known := range d.Stores {
		stores[i] = place.Store{
			Node: known.Node, Limit: s.Limit(known.Node), Capacity: d.loads.capacity(known.ID),
			Receives: known.Up() && !d.leaving(known), FreeBytes: d.health.Gauges(known).Room,
		}
		adjust(known, &stores[i])
	}
	cells := make([]place.Cell, d.Topology.Cells())
	for i, r := range d.Records {
		cells[i] = place.Cell{Load: d.loads.of(r.Cell), Bytes: d.copyBytes(r), Pinned: pinned(r.Cell), Held: d.holders(r), Locality: d.Topology.Locality(r.Cell)}
	}
	return place.NewPlanner(stores, cells, from)
}

// Replan repairs the wanted placement of some settings, and then has improve work on it.
func (d *Round) Replan(s *meta.Settings, improve func(*place.Planner)) {
	p := d.newPlanner(s, &s.Wanted, func(id cell.ID) bool { return s.Pinned[id] }, func(_ *facts.Store, as *place.Store) {
		if as.Limit == place.SparesOnly {
			as.Limit = place.AnyRole // An evacuation is for the interim, like a fault.
		}
	})
	p.Repair()
	// A move must not wait for a store that is away.
	p.Allows = func(id cell.ID, to place.Placement) bool { return d.AllUp(s.Wanted[id]) && d.AllUp(to) }
	if !s.Paused {
		p.Localize()
	}
	if improve != nil {
		improve(p)
	}
	for id := range d.Topology.Cells() {
		if to := p.Placement(cell.ID(id)); to.Standby != 0 {
			s.Wanted[id] = to
		}
	}
}

func (d *Round) AllUp(p place.Placement) bool {
	stores := p.Stores()
	return !slices.ContainsFunc(stores[:], func(id cell.NodeID) bool { return id != 0 && !d.Store(id).Up() })
}

// MaybeReplan returns a new wanted placement, if the present one breaks a constraint that can
// now be met, or leaves some store outside the dead band.
func (d *Round) MaybeReplan() *meta.Replan {
	due := d.clock >= d.nextSample
	if !due && !d.unburdenDue() || d.steps != nil || d.LacksStores() || d.laterRegions != nil {
		return nil
	}
	if due {
		d.nextSample = d.clock + sampleEvery
	}
	now := d.State.Settings()
	var improve func(*place.Planner)
	switch measured, free := due && d.sample(), !now.Paused && !d.anySiteEvacuated(); {
	case free && measured && !d.inUnrest():
		improve = d.balance
	case free && d.lowerCapacities():
		improve = d.unburdenWanted
	case !due || !slices.ContainsFunc(now.Wanted[:d.Topology.Cells()], d.broken) && !slices.ContainsFunc(d.Records, d.misplaced):
		return nil
	}
	next := *now
	d.Replan(&next, improve)
	if next.Wanted == now.Wanted {
		return nil
	}
	change := &meta.Replan{Revision: now.Revision}
	for id, to := range next.Wanted {
		if to != now.Wanted[id] {
			change.Moves = append(change.Moves, meta.PlannedMove{Cell: cell.ID(id), To: to})
		}
	}
	return change
}

// broken reports whether a wanted placement lacks a store, or names one that takes no copies.
func (d *Round) broken(p place.Placement) bool {
	stores := p.Stores()
	return slices.ContainsFunc(stores[:], func(id cell.NodeID) bool { return d.State.Settings().Limit(d.Store(id).Node) == place.NoCopies })
}

// plannerMayMove leaves alone the cells that are held, or that an operator has sent somewhere.
func (d *Round) plannerMayMove(id cell.ID) bool {
	r := d.State.Record(id)
	return !d.operatorAsked(r) && d.Hold(r) == nil
}

func (d *Round) operatorAsked(r cell.Record) bool {
	asked := d.State.Asked(r.Cell)
	return asked != "" && asked != meta.ByPlanner
}

func (d *Round) balance(p *place.Planner) {
	allowed := p.Allows
	p.Allows = func(id cell.ID, to place.Placement) bool {
		return allowed(id, to) && d.plannerMayMove(id) && !d.overloads(d.State.Settings().Wanted[id], to)
	}
	p.MostCopies = copiesPerStep
	p.Balance(movesPerStep)
}

// overloads reports whether a move for balance would give more work to a saturated store. Among
// stores that are all saturated, moves only pass the queue around, and pause cells for nothing.
func (d *Round) overloads(from, to place.Placement) bool {
	saturated := func(id cell.NodeID) bool { return d.health.Of(d.Store(id)).Has(health.Saturated) }
	before := from.Stores()
	for role, id := range to.Stores() {
		was := slices.Index(before[:], id)
		copied := was < 0
		if (copied || role < was) && saturated(id) {
			return true
		}
		// The home sends the copy, which is worth its while only if it is then relieved.
		if copied && to.Home == from.Home && saturated(from.Home) {
			return true
		}
	}
	return false
}

func (d *Round) anySiteEvacuated() bool {
	return slices.ContainsFunc(d.Stores, func(s *facts.Store) bool {
		return d.State.Evacuated(s.Site) && d.State.Mode(s.ID) == meta.ModeActive
	})
}

// WithinLimits reports whether operators are content with each store's role.
func (d *Round) WithinLimits(p place.Placement) bool {
	limit := func(id cell.NodeID) place.Limit { return d.State.Settings().Limit(d.Store(id).Node) }
	return limit(p.Home) == place.AnyRole && limit(p.Standby) == place.AnyRole && (p.Spare == 0 || limit(p.Spare) != place.NoCopies)
}

// goal returns as much of the wanted placement as a cell can have now, and for the rest what
// it has. The spare is zero if neither will do.
func (d *Round) goal(r cell.Record) place.Placement {
	at, wanted := place.Of(r), d.facingSpare(r.Cell, d.Target(r.Cell))
	goal := at
	if !at.SamePair(wanted) && !d.repairsOnly(r) && d.pairObstacle(r, wanted) == (obstacle{}) {
		goal = wanted
	}
	home, standby := d.Store(goal.Home), d.Store(goal.Standby)
	// If the cell needs its spare in its pair, it cannot wait for one that is away, evacuated or cut off.
	patient := d.welcome(home) && d.welcome(standby)
	standsIn := func(s *facts.Store) bool {
		pairsWith := func(stay *facts.Store) bool { return !d.welcome(stay) || d.trusted(stay, s) }
		return s.Up() && d.welcome(s) && pairsWith(home) && pairsWith(standby)
	}
	kept := func(s *facts.Store) bool {
		return at.Has(s.ID) && d.State.Settings().Limit(s.Node) != place.NoCopies && (s.ID != at.Spare || !d.spareLost(r))
	}
	first := func(p place.Placement, suits func(*facts.Store) bool) bool {
		for _, id := range p.Stores() {
			if s := d.Store(id); s != facts.Nobody && s.Site != home.Site && s.Site != standby.Site && (patient || standsIn(s)) && suits(s) {
				goal.Spare = id
				return true
			}
		}
		return false
	}
	obtainable := func(s *facts.Store) bool { return !at.Has(s.ID) && d.copyObstacle(r, s) == obstacle{} }
	// A sound spare gives way to a store that belongs in the pair, but to another spare only at the end.
	coming := wanted
	if !goal.SamePair(wanted) {
		coming.Spare = 0
	}
	// A cell that must leave its pair stays with the spare that it is filling, or it would never finish one.
	if !patient && first(at, kept) {
		return goal
	}
	if !first(wanted, kept) && !first(coming, obtainable) && !first(at, kept) && !first(wanted, obtainable) {
		goal.Spare = 0
	}
	return goal
}

// detour says where a cell goes while its goal is the one named.
type detour struct{ goal, to place.Placement }

// planInterim finds spares for the goals that have none, takes stores that are not welcome
// out of pairs, and swaps the roles of cells that cannot go back yet, so that failovers do
// not pile up on whichever stores stay up. It copies nothing for balance.
func (d *Round) planInterim() {
	var goals place.Table
	var astray [cell.Count]bool
	for _, r := range d.Records {
		if r.State == cell.CatchingUp {
			r = rules.Promoted(r, cell.Mark{}, d.NextSpare(r))
		}
		goals[r.Cell] = d.goal(r)
		astray[r.Cell] = goals[r.Cell] != d.Target(r.Cell) || goals[r.Cell].Spare == 0 || !d.WithinLimits(goals[r.Cell]) ||
			d.overfull(d.Store(goals[r.Cell].Home)) || d.overfull(d.Store(goals[r.Cell].Standby))
	}
	d.detours = [cell.Count]detour{}
	if astray == [cell.Count]bool{} {
		return
	}
	repairing := true
	p := d.newPlanner(d.State.Settings(), &goals, func(cell.ID) bool { return false }, func(s *facts.Store, as *place.Store) {
		as.Limit, as.Receives, as.Away = d.limit(s), d.unfit(s) == obstacle{}, !s.Up()
	})
	p.Allows = func(id cell.ID, to place.Placement) bool {
		r, goal := &d.Records[id], goals[id]
		if repairing {
			keepsPair := to.SamePair(d.facingSpare(id, goal)) || !d.welcome(d.Store(goal.Home)) || !d.welcome(d.Store(goal.Standby))
			return keepsPair && d.maySupply(r, goal, to)
		}
		return goal == place.Of(*r) && !goal.SamePair(d.Target(id)) && d.maySwap(r, to)
	}
	p.Repair()
	repairing = false
	if !d.inUnrest() || d.pilesUp() {
		p.Balance(interimMoves)
	} else if slices.ContainsFunc(d.Stores, func(s *facts.Store) bool { return d.overtaxed(s.ID) }) {
		d.unburden(p, &goals)
	}
	for id := range d.Topology.Cells() {
		d.detours[id] = detour{goals[id], p.Placement(cell.ID(id))}
	}
}

// maySupply reports whether a cell can get to a placement, and its home there fill the spare.
func (d *Round) maySupply(r *cell.Record, from, to place.Placement) bool {
	home := d.Store(to.Home)
	switch {
	case to.Spare != 0 && !d.trusted(home, d.Store(to.Spare)):
		return false
	case to.SamePair(place.Of(*r)):
		return to.Spare == 0 || to.Spare != place.Of(*r).Spare || from.Has(to.Spare) // Otherwise it has been given up.
	}
	return d.trusted(home, d.Store(to.Standby)) && d.routeObstacle(*r, to) == obstacle{}
}

// maySwap reports whether a cell's stores may change roles for the sake of balance, which is not worth cutting its spare off.
func (d *Round) maySwap(r *cell.Record, to place.Placement) bool {
	at := place.Of(*r)
	return r.State == cell.Serving && d.clock-d.health.Since(r.Cell) >= swapAfter && at.Has(to.Home) && at.Has(to.Standby) && at.Has(to.Spare) &&
		d.linkCost(d.Store(to.Home), d.Store(to.Spare)) <= d.linkCost(d.Store(at.Home), d.Store(at.Spare)) &&
		d.Hold(*r) == nil && !d.overloads(at, to) && d.switchObstacle(*r, d.Store(to.Home), d.Store(to.Standby), meta.CauseUneven) == obstacle{}
}

// destination is where a serving cell should go now. Its spare is never taken away for nothing.
func (d *Round) destination(r cell.Record) place.Placement {
	to := d.goal(r)
	if way := d.detours[r.Cell]; way.goal == to && way.to.Standby != 0 {
		to = way.to
	}
	if at := place.Of(r); to.Spare == 0 && to.SamePair(at) {
		return at
	}
	return to
}
