package rules

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Verified reports whether a member of the pair was last heard in the life that
// the record names, and so holds every acknowledged write [boot-verified].
func Verified(m *facts.Moment, id cell.ID, member cell.Proc) bool {
	return member.Boot != 0 && m.Store(member.Store).Proc(id) == member
}

// AnyVerified reports whether some member of a cell is.
func AnyVerified(m *facts.Moment, r cell.Record) bool {
	return slices.ContainsFunc(r.Members(), func(member cell.Proc) bool { return Verified(m, r.Cell, member) })
}

// LogSources returns the copies of an isolated cell, the home first,
// whose log may be taken as the truth.
//
// A verified member need not have reported yet [plan-at-once]. If it has in
// fact restarted, it cannot act on a plan that has its old boot id.
func LogSources(m *facts.Moment, r cell.Record) []cell.Proc {
	found := firstSources(m, r)
	for _, source := range found {
		for _, p := range heirs(m, r, source) {
			if !slices.Contains(found, p) {
				found = append(found, p)
			}
		}
	}
	return found
}

// heirs lists the sealed copies that have all of a member's log, if that is a tail which begins above the base.
// Perhaps no complete copy reaches it, so it is passed down to copies that begin earlier [chain].
//
// A plan waits only for its own source's promise, so the member's must be over already [chain-lease].
func heirs(m *facts.Moment, r cell.Record, source cell.Proc) (found []cell.Proc) {
	log, sealed := m.FreshFrom(r, source)
	if !sealed || !r.HasStore(source.Store) || !Skipped(r, log) || !log.LeaseOver {
		return nil
	}
	for _, s := range m.Stores {
		own, ok := m.Fresh(r, s.ID)
		if ok && own.Beneath.Position < log.Beneath.Position && own.Covers(log.Last) { // [chain-covers]
			found = append(found, cell.Proc{Store: s.ID, Boot: own.Boot})
		}
	}
	return found
}

// Skipped reports whether a copy has a gap, and the last serving pair may not reach the tail above it.
func Skipped(r cell.Record, log *msg.Report) bool {
	return !log.Complete && log.Beneath.Position > r.Base && !r.Forcing()
}

// firstSources returns the log sources whose standing is their own.
func firstSources(m *facts.Moment, r cell.Record) []cell.Proc {
	var found []cell.Proc
	for _, member := range r.Members() {
		if Verified(m, r.Cell, member) {
			found = append(found, member)
		}
	}
	sound := func(p cell.Proc) bool { return !m.Store(p.Store).Report(r.Cell).Unsound }
	// A force may have changed either log, so two restarted members prove nothing.
	if slices.ContainsFunc(found, sound) || r.Forcing() {
		return found
	}
	// A member whose disk has failed keeps its standing, but may be unable to hand
	// its log over. So the logs that would do if it had restarted will do too.
	for _, p := range latestLogs(m, r) {
		if !slices.Contains(found, p) {
			found = append(found, p)
		}
	}
	return found
}

// latestLogs returns the log sources of a pair whose boot ids vouch for nothing.
func latestLogs(m *facts.Moment, r cell.Record) (found []cell.Proc) {
	// All disks but one may be old or empty, so each must speak [both-report, each-report].
	if !m.PairSealed(r) {
		return nil
	}
	for _, member := range r.Members() {
		own := m.Store(member.Store).Report(r.Cell)
		outranks := func(other cell.Proc) bool { return Outranks(m, r, m.Store(other.Store).Report(r.Cell), own) }
		greatest := !slices.ContainsFunc(r.Members(), outranks) // [greater-last, epoch-first]
		reachesMarker := !OwnEnd(m, r, own).Less(r.Marker)      // [reach-marker]
		if greatest && reachesMarker && reachesFloor(m, r, own) {
			found = append(found, cell.Proc{Store: member.Store, Boot: own.Boot})
		}
	}
	if found == nil {
		return nil
	}
	// Both disks may be old without anyone's knowing. What a third copy has beyond
	// them may then have been acknowledged, and otherwise it is merely in doubt [later-copy].
	if s := LaterCopy(m, r, m.Store(found[0].Store).Report(r.Cell)); s != facts.Nobody {
		if _, sealed := m.Fresh(r, s.ID); !sealed {
			return nil
		}
		return []cell.Proc{s.Proc(r.Cell)}
	}
	return found
}

// reachesFloor reports whether a log is long enough to hold every entry that is known to be committed [reach-floor].
func reachesFloor(m *facts.Moment, r cell.Record, log *msg.Report) bool {
	return OwnEnd(m, r, log).Position >= Floor(m, r)
}

// Floor is the highest position that is known to be committed in the log of the record's pair.
func Floor(m *facts.Moment, r cell.Record) cell.Position {
	// An earlier pair's positions may have been lost to a force.
	heard := m.News(r.Cell)
	floor := max(r.Marker.Position, r.Base, heard.Commits.FurthestSince(r.Marker.Epoch))
	if heard.Base.Epoch >= r.Marker.Epoch {
		floor = max(floor, heard.Base.Position)
	}
	return floor
}

// GivenUpThrough returns the position through which an operator has given up the commits of later epochs
// than r's, or zero. They are of a lost history, so no marker of the force can pass them [forceForgets].
//
// Members that lose a history leap before they move the cell. So a force since the last leap came after
// the loss, while an earlier one may have come before those commits were made [sinceLeap].
func GivenUpThrough(m *facts.Moment, r *cell.Record) cell.Position {
	if r.Forced == 0 || r.Forcing() || r.Forced/msg.LeapSpan != r.Epoch/msg.LeapSpan || m.State.Unconfirmed(r.Cell) {
		return 0
	}
	return m.State.ForceOf(r.Cell, r.Forced).Reached
}

// LaterCopy returns the store whose log goes furthest on from another, or nobody. It counts the sound
// copies that are up, and that some complete copy reaches. A log that is later and lacks the other's end ends in a
// failed plan, such as a force onto a stale copy, and has less of what was acknowledged [later-copy].
func LaterCopy(m *facts.Moment, r cell.Record, from *msg.Report) *facts.Store {
	later := facts.Nobody
	for _, s := range m.Stores {
		log := s.Report(r.Cell)
		reaches := func(o *facts.Store) bool {
			return o.Up() && meets(o.Report(r.Cell), log) && o.Report(r.Cell).Complete
		}
		last, end := ranks(m, r, from, log)
		if !s.Up() || log.Unsound || !last.Less(end) || !log.Covers(last) || !slices.ContainsFunc(m.Stores, reaches) {
			continue
		}
		if later == facts.Nobody || goesFurther(m, r, log, later.Report(r.Cell)) {
			later = s
		}
	}
	return later
}

// goesFurther compares two logs. The one that ends later wins only if it covers the other's end.
func goesFurther(m *facts.Moment, r cell.Record, a, b *msg.Report) bool {
	ofA, ofB := ranks(m, r, a, b)
	if ofB.Less(ofA) {
		return a.Covers(ofB)
	}
	return !b.Covers(ofA)
}

// meets reports whether a copy's log seems to go as far as the start of another.
func meets(c, log *msg.Report) bool { return !c.Last.Less(log.Beneath) }
