package replica

import (
	"bytes"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// doubts is what a process remembers from one term to the next, so that a change of pair
// does not let a wrong state past the standby's check. None of it is on disk.
type doubts struct {
	// led is the marker of the copy's latest term as home.
	led cell.Mark
	// suspect is the key of a dispute in which the copy took part. As home it has the key checked before it opens.
	suspect []byte
	// copiedFrom is the store whose snapshot the state goes back to, if any.
	copiedFrom cell.NodeID
}

// noteDispute remembers the dispute, if any, of the roles that are about to end.
func (c *Copy) noteDispute() {
	if c.home != nil && c.home.dispute != nil {
		c.suspect = c.home.dispute.home.Key
	} else if c.follower != nil && c.follower.refused != nil {
		c.suspect = c.follower.refused.Key
	}
}

// dropUnanswered has a log source that was the latest home leave out the entries that it never committed. No standby
// need have checked them, and beneath a marker they would commit as they are. Their callers were told that
// the outcome is unknown, so they are sent again, and then checked like any write.
func (c *Copy) dropUnanswered() {
	marker := c.record.Marker
	latest := c.led.Epoch >= marker.Epoch && c.log.span.Contains(c.led) || c.led == marker && c.commit >= marker.Position
	keep := max(c.commit, c.applied.Position, c.led.Position)
	if _, held := c.log.span.At(keep); held && c.led.Epoch != 0 && latest && keep < c.log.last() {
		c.log.cut(keep)
	}
}

// askStandby appends an entry that only reads the suspect key. The cell opens once that has committed, and
// so stays closed if the new standby too has another value.
func (h *home) askStandby() error {
	if h.suspect == nil {
		return nil
	}
	h.begin()
	if _, err := h.tx.Get(h.suspect); err != nil {
		return err
	}
	h.appendEntry()
	h.question = h.log.last()
	return nil
}

// secondOpinion returns a spare's vote, unless that may only repeat the store that its state was copied from.
func (f *follower) secondOpinion() *msg.Reading {
	if f.vote == nil {
		return nil
	}
	sidesWith := f.record.Standby.Store
	if bytes.Equal(f.vote.Value, f.asked.Value) {
		sidesWith = f.source
	}
	if sidesWith == f.copiedFrom {
		return nil
	}
	return f.vote
}
