package replica

import (
	"iter"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Lost is what a copy holds of the entries that a force gave up.
type Lost struct {
	Cell cell.ID
	cell.Force
	// Last is the copy's last entry.
	Last cell.Mark
	// Entries yields those after Kept that the log still has and can read, in order.
	// It is valid only during the call of Host.SetAside.
	Entries iter.Seq2[cell.Mark, cell.Entry]
}

// maybeSetAside hands the host what a record's force has lost. It comes before the
// record is saved, so no crash can let the copy drop those entries unseen.
func (c *Copy) maybeSetAside(r cell.Record) {
	force := cell.Force{Epoch: r.Forced, Kept: r.Kept}
	if c.record.Forced < r.Earlier.Epoch && r.Kept.Epoch >= r.Earlier.Epoch {
		force = r.Earlier // The copy missed two, and the second went on from the first.
	}
	if last := c.log.span.Last(); force.Epoch > c.record.Forced && lostTo(force, last) {
		c.host.SetAside(Lost{c.id, force, last, c.entriesAfter(force.Kept)})
	}
}

func lostTo(force cell.Force, m cell.Mark) bool { return force.Kept.Less(m) && m.Epoch < force.Epoch }

// holdsLostState reports whether the state has entries that the latest force gave up.
func (c *Copy) holdsLostState() bool {
	return lostTo(cell.Force{Epoch: c.record.Forced, Kept: c.record.Kept}, c.applied)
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
