package replica

import (
	"iter"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maxDoubtedEntries bounds the entries that a copy lists without knowing that they are lost. Usually they are not.
// If those before them prove to be, their rows are found in the state that is set aside.
const maxDoubtedEntries = 4096

// Lost is what a copy holds that a force has given up, or may have. `cell lost` decides, from every copy's Log.
type Lost struct {
	Cell cell.ID
	cell.Force
	Log cell.Span
	// Last is the copy's last entry, or Kept if the force is known to have kept all of its log.
	Last cell.Mark
	// Since is an epoch after which no other force came before this one.
	Since cell.Epoch
	// Pair is the marker's epoch of the latest pair that the store knew of before the force, and Paired says that it was one of those.
	Pair   cell.Epoch
	Paired bool
	// OfThree says that the pair that it was in had a second standby.
	OfThree bool
	// Restarted says that it has, since it was paired, and so may be on an old disk.
	Restarted bool
	// Closed says that the cell was in a move, so the log may end in the entries of a plan that was never promoted.
	Closed bool
	// Entries yields, in order, those that are not known to be kept, as far as the log has them and can read them.
	// It is valid only during the call of Host.SetAside.
	Entries iter.Seq2[cell.Mark, cell.Entry]
}

// maybeSetAside tells the host of each force that is new to the copy [each-force]. It comes before the
// record is saved, so no crash can let the copy drop entries unseen.
//
// Only a plan's own stores can drop any before it is promoted. The other copies wait for that, since the force may yet fail.
// The plan's stores tell of it even if they hold nothing: only they are sure to know which pair was the old one.
func (c *Copy) maybeSetAside(r cell.Record) {
	for _, f := range r.Forces() {
		if f.Epoch > c.record.LastForce().Epoch && c.hasData() && c.log.span.Last().Epoch < f.Epoch {
			c.setAside(f, r.Earlier.Epoch, c.record.Marker.Epoch) // What came before Earlier is not known [missed-forces].
		}
	}
	if r.ForcedPlan() && slices.Contains([]cell.Proc{r.Plan.Source, r.Plan.Home, r.Plan.Standby}, c.self) {
		c.setAside(cell.Force{Epoch: r.Forced, Kept: r.Kept}, r.Earlier.Epoch, r.Marker.Epoch)
	}
}

func (c *Copy) setAside(f cell.Force, since, pair cell.Epoch) {
	log, was := c.log.span.Clone(), &c.record
	// The record has no boot id for a member whose log a forced plan may have overwritten.
	is := func(member cell.Proc) bool { return member.Store == c.self.Store && member.Boot != 0 }
	paired := pair == was.Marker.Epoch && slices.ContainsFunc(was.Members(), is) && !log.Last().Less(was.Marker)
	note := Lost{Cell: c.id, Force: f, Log: log, Last: log.Last(), Since: since, Pair: pair, Paired: paired, Closed: !was.State.Active()}
	note.Restarted, note.OfThree = paired && !was.Has(c.self), paired && was.HasSecond()

	above, sure := cell.LineageOf(f.Kept, log).Parting(log)
	if !sure {
		above -= min(above, maxDoubtedEntries)
	} else if above == note.Last.Position {
		note.Last = f.Kept
	}
	note.Entries = c.entriesAbove(max(above, log.Beneath.Position))
	c.host.SetAside(note)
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

// holdsLostState reports whether the state is from before the latest force, and not known to have been kept by it.
func (c *Copy) holdsLostState() bool {
	f := c.force()
	return c.applied.Epoch < f.Epoch && !cell.LineageOf(f.Kept, c.log.span).Has(c.applied)
}

func (c *Copy) entriesAbove(above cell.Position) iter.Seq2[cell.Mark, cell.Entry] {
	return func(yield func(cell.Mark, cell.Entry) bool) {
		for next := above + 1; next <= c.log.last(); {
			entries, err := c.log.read(next, c.log.last(), maxApplyBytes)
			if err != nil {
				next++ // `cell lost` counts what the host was not given.
			}
			for _, e := range entries {
				if !yield(cell.Mark{Epoch: e.Epoch, Position: next}, e) {
					return
				}
				next++
			}
		}
	}
}
