// Package rules has what the controller's safety rests on: which record may follow which, whose log may
// be taken as the truth, what a force may keep, and when members that may have lost records can go on.
// They build on the compare-and-set in meta.State.Apply, and on what facts.Moment calls fresh, behind or rivalled.
//
// They import no verdict on a store but whether it is up. Other packages choose
// among the moves that these rules allow. Names in brackets are those of the model in spec/.
package rules

import (
	"cmp"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// Successor starts the record that follows r.
func Successor(r cell.Record, state cell.State) cell.Record {
	invariant.Check(r.State.MayBecome(state), "a cell's states follow in their order")
	r.Epoch++
	r.State, r.Plan, r.Stuck = state, cell.Plan{}, false
	return r
}

// Isolate seals a cell.
func Isolate(m *facts.Moment, r cell.Record) cell.Record {
	next := isolated(r, base(m, r))
	next.Holders = neededHolders(m, next)
	return next
}

// neededHolders leaves out of a sealed cell's holders those with a gap whose tail is within the log of each of the pair
// [holder-covered]. Such a store has no state to put its tail in, and so could otherwise never skip.
func neededHolders(m *facts.Moment, r cell.Record) cell.StoreSet {
	if r.Holders == 0 || r.Served() || r.Forcing() {
		return r.Holders
	}
	from := r.Base // They may trim all beneath it.
	for _, member := range r.Members() {
		log := m.Store(member.Store).Report(r.Cell)
		if !Verified(m, r.Cell, member) || log.Last.Less(r.Marker) {
			return r.Holders
		}
		from = max(from, log.Beneath.Position)
	}
	var covered, others cell.StoreSet
	for _, s := range m.Stores {
		if c := s.Report(r.Cell); c.Applied.Position < c.Beneath.Position && c.Beneath.Position >= from {
			covered = covered.With(s.ID)
		} else {
			others = others.With(s.ID) // It may share a bit with one that is covered.
		}
	}
	// An empty set would stand for all stores.
	return cmp.Or(r.Holders&^(covered&^others), cell.StoreSet(0).With(r.Home.Store))
}

// base is the last one that a home reported, unless the pair or a next home has since trimmed its log past that, as it may
// while no member hears it. A copy trims only committed entries, and no tail could be fetched from beneath them.
func base(m *facts.Moment, r cell.Record) cell.Mark {
	base := m.News(r.Cell).Base
	// The spare has gone on since the home last spoke, and a plan sends it all above the base.
	if applied := m.Store(r.Spare).Report(r.Cell).Applied; applied.Epoch >= r.Marker.Epoch && base.Epoch >= r.Marker.Epoch {
		base.Position = max(base.Position, applied.Position)
	}
	for _, id := range [...]cell.NodeID{r.Home.Store, r.Standby.Store, r.Second.Store, r.Plan.Home.Store} {
		report, ok := m.Fresh(r, id)
		if ok && m.Store(id).Up() && report.Beneath.Epoch >= r.Marker.Epoch && (base.Epoch < r.Marker.Epoch || base.Position < report.Beneath.Position) {
			base = report.Beneath
		}
	}
	return base
}

// isolated seals the cell. heard is as for rebased.
func isolated(r cell.Record, heard cell.Mark) cell.Record {
	next := Successor(r, cell.Isolated)
	if r.State == cell.Serving {
		next.Base = r.Marker.Position
	}
	return rebased(next, heard)
}

// rebased raises a closed cell's base. heard is a committed position, and the epoch in which it was known to be.
//
// The base rises only while the record's pair is the last that served [tail-from-base]: both are complete,
// so each can reach a tail that starts there. A pair that has not served has its marker above the base.
func rebased(r cell.Record, heard cell.Mark) cell.Record {
	// An earlier pair's positions may have been lost to a force.
	if r.Served() && heard.Epoch >= r.Marker.Epoch {
		r.Base = max(r.Base, heard.Position)
	}
	return r
}

// OnFloor saves a closed cell's floor as its base. Those that reported it may not be there when it is next needed.
func OnFloor(m *facts.Moment, r cell.Record) cell.Record {
	return rebased(r, cell.Mark{Epoch: r.Epoch, Position: Floor(m, r)})
}

// Stuck marks an isolated cell for which no plan is found, and reports whether that says more than r does.
// A higher floor counts once both of the pair have sealed, since until then it may go on rising.
func Stuck(m *facts.Moment, r cell.Record) (next cell.Record, news bool) {
	next = OnFloor(m, Isolate(m, r))
	next.Stuck = true
	return next, !r.Stuck || next.Base > r.Base && m.PairSealed(r)
}

// CatchingUp starts a plan. The pair stays as it is [pair-at-promoted].
func CatchingUp(r cell.Record, plan cell.Plan) cell.Record {
	next := Successor(r, cell.CatchingUp)
	next.Plan = plan
	if r.Holders == 0 && r.Marker.Epoch != 0 && !r.Served() {
		next.Holders = cell.AllStores // The pair was promoted by a release that listed none.
	}
	return next
}

// Promoted makes the plan's pair the cell's pair.
func Promoted(r cell.Record, marker cell.Mark, spare cell.NodeID) cell.Record {
	home, standby, second := r.Plan.Home.Store, r.Plan.Standby.Store, r.Plan.Second.Store
	invariant.Check(home != standby && home != second && standby != second, "a write waits for separate stores")
	next := Successor(r, cell.Promoted)
	if r.ForcedPlan() {
		next.Base = marker.Position - 1 // The old one may be lost, or of another branch.
	} else {
		next = Unforced(next)
	}
	for _, member := range r.Members() {
		next.Holders = next.Holders.With(member.Store) // [holders-keep, each-holder]
	}
	next.Home, next.Standby, next.Second, next.Spare, next.Marker = r.Plan.Home, r.Plan.Standby, r.Plan.Second, spare, marker
	return next
}

// Forced starts a plan on a log that may lack acknowledged writes, and that ends at kept.
// It leaves the base, to which the old pair is still held if the force comes to nothing.
//
// The plan may change the logs of its next pair and then fail, so a member that joins it is no longer verified.
func Forced(r cell.Record, plan cell.Plan, kept cell.Mark) cell.Record {
	next := CatchingUp(r, plan)
	next.Forced, next.Kept, next.Earlier = next.Epoch, kept, r.LastForce()
	for _, member := range [...]*cell.Proc{&next.Home, &next.Standby, &next.Second} {
		if plan.HasStore(member.Store) {
			member.Boot = 0
		}
	}
	return next
}

// Unforced ends a force that has not been promoted, and so has lost nothing.
func Unforced(r cell.Record) cell.Record {
	last := r.LastForce()
	r.Forced, r.Kept = last.Epoch, last.Kept
	return r
}

// Serving ends a move, and lets the stores that r does not name drop their copies.
func Serving(r cell.Record) cell.Record {
	next := Successor(r, cell.Serving)
	next.Base, next.Holders = 0, 0
	return next
}
