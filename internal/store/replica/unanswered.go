package replica

import (
	"bytes"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Doubts is what a copy keeps on disk so that neither a change of pair nor a restart lets a
// wrong state past the standby's check.
type Doubts struct {
	// Suspect is the key of a dispute in which the copy took part. As home it has the key checked before it opens.
	// A home that the spare upholds forgets it.
	Suspect []byte
	// Refused has the term of that dispute and the position of its entry. The term committed nothing from there on.
	Refused cell.Mark
	// Lineage is that of the state.
	Lineage cell.Lineage
}

// noteDispute saves a disputed key. refused must be a home's word: a standby
// may yet take an entry if the home never hears of its refusal.
func (c *Copy) noteDispute(key []byte, refused cell.Mark) {
	if !bytes.Equal(key, c.doubts.Suspect) || refused != c.doubts.Refused {
		c.doubts.Suspect, c.doubts.Refused = bytes.Clone(key), refused
		c.disk.SaveDoubts(c.doubts)
	}
}

// disputant reports whether the copy knows of a dispute that it has not won, and of no later pair.
func (c *Copy) disputant() bool {
	return len(c.doubts.Suspect) > 0 && c.doubts.Refused.Epoch >= max(c.record.Marker.Epoch, 1)
}

func (c *Copy) saveLineage(l cell.Lineage) {
	if !slices.Equal(l, c.doubts.Lineage) {
		c.doubts.Lineage = l
		c.disk.SaveDoubts(c.doubts)
	}
}

// maybeDropHeld has a home whose term a record ends forget the entries that its standby may not have checked. It has
// committed none of them [held-dropped]. A term that is only promoted goes on, and so do its standby's answers [held-promoted].
func (c *Copy) maybeDropHeld(r cell.Record) {
	if goesOn := r.Marker == c.led && (r.State == cell.Promoted || r.State.Active()); !goesOn {
		c.log.replace(c.log.passed(), nil)
	}
}

// dropUnanswered has a log source leave out the entries that it knows were never committed. No standby
// need have checked them, and beneath a marker they would commit as they are. Their callers were told that
// the outcome is unknown, so they are sent again, and then checked like any write.
func (c *Copy) dropUnanswered() {
	marker, refused := c.record.Marker, c.doubts.Refused
	latestHome := c.led.Epoch >= marker.Epoch && c.log.span.Contains(c.led) || c.led == marker && c.commit >= marker.Position
	if c.led.Epoch != 0 && latestHome {
		c.dropAbove(c.led.Position)
	}
	// Any copy that heard of a dispute knows as much, unless a later pair has been promoted.
	// After a failed plan's dispute, a later plan may also have committed jointly [joint-outlived].
	outlived := refused.Epoch > marker.Epoch && c.log.span.Last().Epoch > refused.Epoch
	if at, held := c.log.span.At(refused.Position); held && !outlived && refused.Epoch >= max(marker.Epoch, 1) && at.Epoch >= refused.Epoch {
		c.dropAbove(refused.Position - 1)
	}
}

// dropAbove cuts the log back to a position, or to what is committed.
func (c *Copy) dropAbove(p cell.Position) {
	keep := max(p, c.commit, c.applied.Position)
	if _, held := c.log.span.At(keep); held && keep < c.log.last() {
		c.log.cut(keep)
	}
}

// askStandby appends an entry that only reads the suspect key. The cell opens once that has committed, and
// so stays closed if the new standby too has another value.
func (h *home) askStandby() error {
	if len(h.doubts.Suspect) == 0 {
		return nil
	}
	key, err := h.tx.renewed(h.doubts.Suspect)
	if err != nil {
		return err
	}
	h.question = h.log.last() + 1
	return h.ask([][]byte{key})
}

// reading returns a value of this copy's state as one side of a dispute, or as a vote.
func (c *Copy) reading(p cell.Position, key, value []byte) *msg.Reading {
	return &msg.Reading{Position: p, Key: bytes.Clone(key), Value: bytes.Clone(value), Lineage: c.doubts.Lineage.HeldBy(c.self.Store)}
}

// outvotes reports whether two copies that agree show the third to be wrong. They do not if they were the last of
// the three to part: one error, made before they did, would explain their agreement just as well.
func outvotes(a, b, third *msg.Reading) bool {
	shared := a.Lineage.Shared(b.Lineage)
	return shared == 0 || shared < max(third.Lineage.Shared(a.Lineage), third.Lineage.Shared(b.Lineage))
}
