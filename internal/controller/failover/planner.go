package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/place"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file puts two questions to place.Planner. Where do cells belong, given their load
// and the operators' constraints? That is the wanted placement, which is replicated and
// outlasts faults and evacuations.
// And where should those be that cannot be there now? That is the interim
// placement, which only the leader keeps.

const (
	// byPlanner stands for an operator's name in a move that the planner asked for.
	byPlanner = "planner"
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
func (d *round) newPlanner(s *settings, from *place.Table, pinned func(cell.ID) bool, adjust func(*store, *place.Store)) *place.Planner {
	stores := make([]place.Store, len(d.stores))
	for i, known := range d.stores {
		stores[i] = place.Store{
			Node: known.Node, Limit: s.limit(known.Node), Capacity: d.loads.capacity(known.ID),
			Receives: known.up() && !known.beat.Leaving, FreeBytes: known.room(),
		}
		adjust(known, &stores[i])
	}
	cells := make([]place.Cell, d.topology.Cells())
	for i, r := range d.records(d.state) {
		cells[i] = place.Cell{Load: d.loads.of(r.Cell), Bytes: d.copyBytes(r), Pinned: pinned(r.Cell), Held: d.holders(r)}
	}
	return place.NewPlanner(stores, cells, from)
}

// replan repairs the wanted placement of some settings, and then has improve work on it.
func (d *round) replan(s *settings, improve func(*place.Planner)) {
	p := d.newPlanner(s, &s.wanted, func(id cell.ID) bool { return s.pinned[id] }, func(_ *store, as *place.Store) {
		if as.Limit == place.SparesOnly {
			as.Limit = place.AnyRole // An evacuation is for the interim, like a fault.
		}
	})
	p.Repair()
	if improve != nil {
		// A move must not wait for a store that is away.
		p.Allows = func(id cell.ID, to Placement) bool { return d.allUp(s.wanted[id]) && d.allUp(to) }
		improve(p)
	}
	for id := range d.topology.Cells() {
		if to := p.Placement(cell.ID(id)); to.Standby != 0 {
			s.wanted[id] = to
		}
	}
}

func (d *round) allUp(p Placement) bool {
	stores := p.Stores()
	return !slices.ContainsFunc(stores[:], func(id cell.NodeID) bool { return id != 0 && !d.store(id).up() })
}

// maybeReplan returns a new wanted placement, if the present one breaks a constraint that can
// now be met, or leaves some store outside the dead band.
func (d *round) maybeReplan() *replan {
	if d.clock < d.nextSample || d.steps != nil || d.lacksStores(d.state) {
		return nil
	}
	d.nextSample = d.clock + sampleEvery
	now := &d.state.settings
	var improve func(*place.Planner)
	if measured := d.sample(); measured && !now.paused && !d.anySiteAway() {
		improve = d.balance
	} else if !slices.ContainsFunc(now.wanted[:d.topology.Cells()], d.broken) {
		return nil
	}
	next := *now
	d.replan(&next, improve)
	if next.wanted == now.wanted {
		return nil
	}
	change := &replan{revision: now.revision}
	for id, to := range next.wanted {
		if to != now.wanted[id] {
			change.moves = append(change.moves, plannedMove{cell.ID(id), to})
		}
	}
	return change
}

// broken reports whether a wanted placement lacks a store, or names one that takes no copies.
func (d *round) broken(p Placement) bool {
	stores := p.Stores()
	return slices.ContainsFunc(stores[:], func(id cell.NodeID) bool { return d.state.settings.limit(d.store(id).Node) == place.NoCopies })
}

// balance leaves alone the cells that are held, or that an operator has sent somewhere.
func (d *round) balance(p *place.Planner) {
	allowed := p.Allows
	p.Allows = func(id cell.ID, to Placement) bool {
		asked := d.state.asked[id]
		return allowed(id, to) && (asked == "" || asked == byPlanner) && d.hold(d.state.Record(id)) == nil &&
			!d.overloads(d.state.settings.wanted[id], to)
	}
	p.MostCopies = copiesPerStep
	p.Balance(movesPerStep)
}

// overloads reports whether a move for balance would give more work to a saturated store. Among
// stores that are all saturated, moves only pass the queue around, and pause cells for nothing.
func (d *round) overloads(from, to Placement) bool {
	saturated := func(id cell.NodeID) bool { return d.clock < d.store(id).saturatedUntil }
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

func (d *round) anySiteAway() bool {
	return slices.ContainsFunc(d.stores, func(s *store) bool {
		return (d.SiteDead(s.Site) || d.state.Evacuated(s.Site)) && d.state.Mode(s.ID) == ModeActive
	})
}

// withinLimits reports whether operators are content with each store's role.
func (d *round) withinLimits(p Placement) bool {
	limit := func(id cell.NodeID) place.Limit { return d.state.settings.limit(d.store(id).Node) }
	return limit(p.Home) == place.AnyRole && limit(p.Standby) == place.AnyRole && (p.Spare == 0 || limit(p.Spare) != place.NoCopies)
}

// goal returns as much of the wanted placement as a cell can have now, and for the rest what
// it has. The spare is zero if neither will do.
func (d *round) goal(r cell.Record) Placement {
	at, wanted := place.Of(r), d.facingSpare(r.Cell, d.target(r.Cell))
	goal := at
	if !at.SamePair(wanted) && d.pairObstacle(r, wanted) == (obstacle{}) {
		goal = wanted
	}
	home, standby := d.store(goal.Home), d.store(goal.Standby)
	// If the cell needs its spare in its pair, it cannot wait for one that is away, evacuated or cut off.
	patient := d.welcome(home) && d.welcome(standby)
	standsIn := func(s *store) bool {
		pairsWith := func(stay *store) bool { return !d.welcome(stay) || d.trusted(stay, s) }
		return s.up() && d.welcome(s) && pairsWith(home) && pairsWith(standby)
	}
	kept := func(s *store) bool {
		return at.Has(s.ID) && d.state.settings.limit(s.Node) != place.NoCopies && (s.ID != r.Spare || !d.spareLost(r))
	}
	first := func(p Placement, suits func(*store) bool) bool {
		for _, id := range p.Stores() {
			if s := d.store(id); s != d.nobody && s.Site != home.Site && s.Site != standby.Site && (patient || standsIn(s)) && suits(s) {
				goal.Spare = id
				return true
			}
		}
		return false
	}
	obtainable := func(s *store) bool { return !at.Has(s.ID) && d.copyObstacle(r, s) == obstacle{} }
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
type detour struct{ goal, to Placement }

// planInterim finds spares for the goals that have none, takes stores that are not welcome
// out of pairs, and swaps the roles of cells that cannot go back yet, so that failovers do
// not pile up on whichever stores stay up. It copies nothing for balance.
func (d *round) planInterim() {
	var goals place.Table
	var astray [cell.Count]bool
	for _, r := range d.records(d.state) {
		if r.State == cell.CatchingUp {
			r = promoted(r, cell.Mark{}, d.nextSpare(r))
		}
		goals[r.Cell] = d.goal(r)
		astray[r.Cell] = goals[r.Cell] != d.target(r.Cell) || goals[r.Cell].Spare == 0 || !d.withinLimits(goals[r.Cell]) ||
			d.store(goals[r.Cell].Home).overfull || d.store(goals[r.Cell].Standby).overfull
	}
	d.detours = [cell.Count]detour{}
	if astray == [cell.Count]bool{} {
		return
	}
	repairing := true
	p := d.newPlanner(&d.state.settings, &goals, func(cell.ID) bool { return false }, func(s *store, as *place.Store) {
		as.Limit, as.Receives, as.Away = d.limit(s), d.unfit(s) == obstacle{}, !s.up()
	})
	p.Allows = func(id cell.ID, to Placement) bool {
		r, goal := &d.state.records[id], goals[id]
		if repairing {
			keepsPair := to.SamePair(d.facingSpare(id, goal)) || !d.welcome(d.store(goal.Home)) || !d.welcome(d.store(goal.Standby))
			return keepsPair && d.maySupply(r, goal, to)
		}
		return goal == place.Of(*r) && !goal.SamePair(d.target(id)) && d.maySwap(r, to)
	}
	p.Repair()
	repairing = false
	p.Balance(interimMoves)
	for id := range d.topology.Cells() {
		d.detours[id] = detour{goals[id], p.Placement(cell.ID(id))}
	}
}

// maySupply reports whether a cell can get to a placement, and its home there fill the spare.
func (d *round) maySupply(r *cell.Record, from, to Placement) bool {
	home := d.store(to.Home)
	switch {
	case to.Spare != 0 && !d.trusted(home, d.store(to.Spare)):
		return false
	case to.SamePair(place.Of(*r)):
		return to.Spare == 0 || to.Spare != r.Spare || from.Has(r.Spare) // Otherwise it has been given up.
	}
	return d.trusted(home, d.store(to.Standby)) && d.routeObstacle(*r, to) == obstacle{}
}

// maySwap reports whether a cell's stores may change roles for the sake of balance, which is not worth cutting its spare off.
func (d *round) maySwap(r *cell.Record, to Placement) bool {
	at := place.Of(*r)
	return r.State == cell.Serving && d.clock-d.watch(r.Cell).since >= swapAfter && at.Has(to.Home) && at.Has(to.Standby) && at.Has(to.Spare) &&
		d.linkCost(d.store(to.Home), d.store(to.Spare)) <= d.linkCost(d.store(at.Home), d.store(at.Spare)) &&
		d.hold(*r) == nil && !d.overloads(at, to) && d.switchObstacle(*r, d.store(to.Home), d.store(to.Standby), CauseUneven) == obstacle{}
}

// destination is where a serving cell should go now. Its spare is never taken away for nothing.
func (d *round) destination(r cell.Record) Placement {
	to := d.goal(r)
	if way := d.detours[r.Cell]; way.goal == to && way.to.Standby != 0 {
		to = way.to
	}
	if at := place.Of(r); to.Spare == 0 && to.SamePair(at) {
		return at
	}
	return to
}
