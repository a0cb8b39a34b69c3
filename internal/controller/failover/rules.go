package failover

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file holds the rules that safety rests on, and nothing that depends on
// timing or on a guess about health. Names in brackets are the model's.

// successor starts the record that follows r.
func successor(r cell.Record, state cell.State) cell.Record {
	r.Epoch++
	r.State, r.Plan, r.Stuck = state, cell.Plan{}, false
	return r
}

// isolated seals the cell. heard is as for rebased.
func isolated(r cell.Record, heard cell.Mark) cell.Record {
	next := successor(r, cell.Isolated)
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
	served := r.Marker.Epoch != 0 && r.Base >= r.Marker.Position
	// An earlier pair's positions may have been lost to a force.
	if served && heard.Epoch >= r.Marker.Epoch {
		r.Base = max(r.Base, heard.Position)
	}
	return r
}

// catchingUp starts a plan. The pair stays as it is [pair-at-promoted].
func catchingUp(r cell.Record, plan cell.Plan) cell.Record {
	next := successor(r, cell.CatchingUp)
	next.Plan = plan
	return next
}

// promoted makes the plan's pair the cell's pair.
func promoted(r cell.Record, marker cell.Mark, spare cell.NodeID) cell.Record {
	next := successor(r, cell.Promoted)
	if r.ForcedPlan() {
		next.Base = marker.Position - 1 // The old one may be lost, or of another branch.
	} else {
		next = unforced(next)
	}
	next.Home, next.Standby, next.Spare, next.Marker = r.Plan.Home, r.Plan.Standby, spare, marker
	return next
}

// forced starts a plan on a log that may lack acknowledged writes, and that ends at kept.
// It leaves the base, to which the old pair is still held if the force comes to nothing.
//
// The plan may change the logs of its next pair and then fail, so a member that joins it is no longer verified.
func forced(r cell.Record, plan cell.Plan, kept cell.Mark) cell.Record {
	next := catchingUp(r, plan)
	next.Forced, next.Kept, next.Earlier = next.Epoch, kept, r.LastForce()
	for _, member := range [...]*cell.Proc{&next.Home, &next.Standby} {
		if member.Store == plan.Home.Store || member.Store == plan.Standby.Store {
			member.Boot = 0
		}
	}
	return next
}

// unforced ends a force that has not been promoted, and so has lost nothing.
func unforced(r cell.Record) cell.Record {
	last := r.LastForce()
	r.Forced, r.Kept = last.Epoch, last.Kept
	return r
}

// serving ends a move, and lets the stores that r does not name drop their copies.
func serving(r cell.Record) cell.Record {
	next := successor(r, cell.Serving)
	next.Base = 0
	return next
}

// fresh returns a store's report if it was made in r's epoch [fresh-reports].
func (b *Coordinator) fresh(r cell.Record, store cell.NodeID) (*msg.Report, bool) {
	report := &b.store(store).reports[r.Cell].Report
	return report, report.Boot != 0 && report.Epoch == r.Epoch
}

// freshFrom is like fresh, for a report that must come from one life of a store
// [boot-plan, boot-source].
func (b *Coordinator) freshFrom(r cell.Record, p cell.Proc) (*msg.Report, bool) {
	report, ok := b.fresh(r, p.Store)
	return report, ok && report.Boot == p.Boot
}

// verified reports whether a member of the pair was last heard in the life that
// the record names, and so holds every acknowledged write [boot-verified].
func (b *Coordinator) verified(id cell.ID, member cell.Proc) bool {
	return member.Boot != 0 && b.store(member.Store).proc(id) == member
}

// logSources returns the copies of an isolated cell, the home first,
// whose log may be taken as the truth.
//
// A verified member need not have reported yet [plan-at-once]. If it has in
// fact restarted, it cannot act on a plan that has its old boot id.
func (b *Coordinator) logSources(r cell.Record) []cell.Proc {
	var found []cell.Proc
	pair := [2]cell.Proc{r.Home, r.Standby}
	for _, member := range pair {
		if b.verified(r.Cell, member) {
			found = append(found, member)
		}
	}
	sound := func(p cell.Proc) bool { return !b.store(p.Store).reports[r.Cell].Unsound }
	// A force may have changed either log, so two restarted members prove nothing.
	if slices.ContainsFunc(found, sound) || r.Forcing() {
		return found
	}
	// A member whose disk has failed keeps its standing, but may be unable to hand
	// its log over. So the logs that would do if it had restarted will do too.
	for _, p := range b.latestLogs(r) {
		if !slices.Contains(found, p) {
			found = append(found, p)
		}
	}
	return found
}

// latestLogs returns the log sources of a pair whose boot ids vouch for nothing.
func (b *Coordinator) latestLogs(r cell.Record) (found []cell.Proc) {
	pair := [2]cell.Proc{r.Home, r.Standby}
	// Either disk may be old or empty, so both must speak [both-report].
	for i, member := range pair {
		own, reported := b.fresh(r, member.Store)
		other, otherReported := b.fresh(r, pair[1-i].Store)
		greatest := !own.Last.Less(other.Last)          // [greater-last, epoch-first]
		reachesMarker := !own.Last.Less(r.Marker)       // [reach-marker]
		reachesFloor := own.Last.Position >= b.floor(r) // [reach-floor]
		if reported && otherReported && greatest && reachesMarker && reachesFloor {
			found = append(found, cell.Proc{Store: member.Store, Boot: own.Boot})
		}
	}
	if found == nil {
		return nil
	}
	// Both disks may be old without anyone's knowing. What a third copy has beyond
	// them may then have been acknowledged, and otherwise it is merely in doubt [later-copy].
	if s := b.laterCopy(r, b.store(found[0].Store).reports[r.Cell].Last); s != b.nobody {
		if _, sealed := b.fresh(r, s.ID); !sealed {
			return nil
		}
		return []cell.Proc{s.proc(r.Cell)}
	}
	return found
}

// floor is the highest position that is known to be committed in the log of the record's pair.
func (b *Coordinator) floor(r cell.Record) cell.Position {
	floor := max(r.Marker.Position, r.Base)
	// An earlier pair's positions may have been lost to a force.
	for _, heard := range [...]cell.Mark{b.cells[r.Cell].base, b.cells[r.Cell].applied} {
		if heard.Epoch >= r.Marker.Epoch {
			floor = max(floor, heard.Position)
		}
	}
	return floor
}

// laterCopy returns the store whose log goes furthest on from an entry, or nobody. It counts the sound
// copies that are up, and that some complete copy reaches. A log that is later and lacks the entry ends in a
// failed plan, such as a force onto a stale copy, and has less of what was acknowledged [later-copy].
func (b *Coordinator) laterCopy(r cell.Record, last cell.Mark) *store {
	later := b.nobody
	for _, s := range b.stores {
		log := &s.reports[r.Cell]
		reaches := func(o *store) bool {
			return o.up() && meets(&o.reports[r.Cell].Report, &log.Report) && o.reports[r.Cell].Complete
		}
		if !s.up() || log.Unsound || !last.Less(log.Last) || !log.Covers(last) || !slices.ContainsFunc(b.stores, reaches) {
			continue
		}
		if later == b.nobody || goesFurther(&log.Report, &later.reports[r.Cell].Report) {
			later = s
		}
	}
	return later
}

// goesFurther compares two logs. The one that ends later wins only if it covers the other's end.
func goesFurther(a, b *msg.Report) bool {
	if b.Last.Less(a.Last) {
		return a.Covers(b.Last)
	}
	return !b.Covers(a.Last)
}

// meets reports whether a copy's log seems to go as far as the start of another.
func meets(c, log *msg.Report) bool { return !c.Last.Less(log.Beneath) }

// caughtUp returns the marker of a cell that may be promoted. The lease is
// waited out here and not before open [wait-at-promoted]: a second failover
// could otherwise forget that the first old home may still be serving reads.
func (b *Coordinator) caughtUp(r cell.Record) (marker cell.Mark, ok bool) {
	home, homeOK := b.freshFrom(r, r.Plan.Home)
	standby, standbyOK := b.freshFrom(r, r.Plan.Standby)
	source, sourceOK := b.freshFrom(r, r.Plan.Source)
	homeMarked := homeOK && home.Marked          // [home-marker]
	standbyMarked := standbyOK && standby.Marked // [standby-marker]
	leaseOver := sourceOK && source.LeaseOver    // [lease-wait]
	return home.Last, homeMarked && standbyMarked && leaseOver
}

// homeReport returns what the record's home says in this epoch, or nil.
func (b *Coordinator) homeReport(r cell.Record) *msg.HomeReport {
	if report, ok := b.freshFrom(r, r.Home); ok {
		return report.Home
	}
	return nil
}

// ready reports whether an open cell's standby is complete [serving-complete].
func (b *Coordinator) ready(r cell.Record) bool {
	h := b.homeReport(r)
	return h != nil && h.Ready
}
