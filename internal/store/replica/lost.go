package replica

import (
	"iter"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Lost is what a copy holds of the entries that a force gave up.
type Lost struct {
	Cell cell.ID
	cell.Force
	// Last is the copy's last entry. If that is Kept, the copy has lost nothing.
	Last cell.Mark
	// Pair is the marker's epoch of the latest pair that the store knew of before the force, and Paired says that it was one of those.
	Pair   cell.Epoch
	Paired bool
	// Restarted says that it has, since it was paired, and so may be on an old disk.
	Restarted bool
	// Missed says that the copy was away through more forces than a record may hold. Any of
	// its entries may then be lost. Kept is zero, and Epoch is that of the earliest that is known.
	Missed bool
	// Entries yields those after Kept that the log still has and can read, in order.
	// It is valid only during the call of Host.SetAside.
	Entries iter.Seq2[cell.Mark, cell.Entry]
}

// maybeSetAside hands the host what a record's force loses. It comes before the
// record is saved, so no crash can let the copy drop those entries unseen.
//
// Only the next pair can drop any before the force is promoted. The other copies wait for
// that, since the force may yet end with nothing lost.
//
// One of the old pair also tells of a force that has cost it nothing: without its word, nobody knows that.
// The next pair always tell of it. Only they are sure to know which pair was the old one: a store that was away may have missed a later one.
func (c *Copy) maybeSetAside(r cell.Record) {
	last := c.log.span.Last()
	force, lost := r.LostTo(last)
	missed, joins := false, false
	switch known := c.record.LastForce().Epoch; {
	case lost && force.Epoch > known:
	case r.MayHaveLost(last) && r.Earlier.Epoch > known:
		force, missed = cell.Force{Epoch: r.Earlier.Epoch}, true
	case r.ForcedPlan() && (r.Plan.Home == c.self || r.Plan.Standby == c.self):
		force, joins = cell.Force{Epoch: r.Forced, Kept: r.Kept}, true
	case r.LastForce().Epoch > known && !r.LastForce().GivesUp(last):
		force = r.LastForce()
	default:
		return
	}
	// The record has no boot id for a member whose log a forced plan may have overwritten.
	is := func(member cell.Proc) bool { return member.Store == c.self.Store && member.Boot != 0 }
	pair, paired := c.record.Marker.Epoch, (is(c.record.Home) || is(c.record.Standby)) && !last.Less(c.record.Marker)
	if joins && pair != r.Marker.Epoch {
		pair, paired = r.Marker.Epoch, false
	}
	note := Lost{c.id, force, last, pair, paired, paired && c.self != c.record.Home && c.self != c.record.Standby, missed, c.entriesAfter(force.Kept)}
	if !force.GivesUp(last) {
		note.Last, note.Entries = force.Kept, func(func(cell.Mark, cell.Entry) bool) {}
	}
	if force.GivesUp(last) || paired || joins {
		c.host.SetAside(note)
	}
}

// maybeUnmark drops the marker of a forced plan that a record shows to have failed, and the early writes
// above it. Logs are compared by their last entries, so it would let this one pass for later than a log with
// more acknowledged writes. An ordinary plan's marker stays: it lies above them all.
func (c *Copy) maybeUnmark(r cell.Record) {
	if marker, ok := c.markerInLog(); ok && c.record.ForcedPlan() && r.Abandoned(marker.Epoch) {
		c.log.cut(marker.Position - 1)
	}
}

// force is the latest that the log of the record's pair, or of its plan, goes on from.
func (c *Copy) force() cell.Force {
	if c.record.ForcedPlan() {
		return cell.Force{Epoch: c.record.Forced, Kept: c.record.Kept}
	}
	return c.record.LastForce()
}

// holdsLostState reports whether the state has entries that a force gave up, or may have.
func (c *Copy) holdsLostState() bool {
	_, lost := c.record.LostTo(c.applied)
	return lost || c.force().GivesUp(c.applied) || c.record.MayHaveLost(c.applied)
}

func (c *Copy) entriesAfter(kept cell.Mark) iter.Seq2[cell.Mark, cell.Entry] {
	return func(yield func(cell.Mark, cell.Entry) bool) {
		next := c.log.span.Beneath.Position + 1
		if c.log.span.Contains(kept) {
			next = kept.Position + 1
		}
		for next <= c.log.last() {
			entries, err := c.log.read(next, c.log.last(), maxApplyBytes)
			if err != nil {
				next++ // The host counts what it was not given.
			}
			for _, e := range entries {
				mark := cell.Mark{Epoch: e.Epoch, Position: next}
				next++
				if kept.Less(mark) && !yield(mark, e) {
					return
				}
			}
		}
	}
}
