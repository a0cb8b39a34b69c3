package replica

import (
	"bytes"
	"errors"
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// ErrOutvoted means that a copy's state differs from both other copies, which agree.
var ErrOutvoted = errors.New("the copy's state differs from that of both other copies")

func outvoted(r *msg.Reading) error {
	if s, ok := parseScanKey(r.Key); ok {
		return fmt.Errorf("%w, in the rows from %q beneath entry %d", ErrOutvoted, s.from, r.Position)
	}
	return fmt.Errorf("%w, at key %q beneath entry %d", ErrOutvoted, r.Key, r.Position)
}

// dispute is a difference between the states of a home and its standby. It does
// not show which is wrong, so the home serves nobody and neither gives up anything
// until the spare sides with one. The other then discards its copy as damaged,
// and the controller pairs the cell again. A dispute ends only with the term; see doubt.go for the next.
type dispute struct {
	// home and standby are what each has at one key, beneath the refused entry.
	home, standby msg.Reading
	// upheld says that the spare has the same as the home.
	upheld bool
}

// beginDispute takes a standby's refusal of an entry.
func (h *home) beginDispute(theirs msg.Reading) {
	p := theirs.Position
	if h.dispute != nil || p <= max(h.commit, h.standby.theirDurable, h.log.cached()) || p > h.log.last() {
		return
	}
	d := &dispute{home: *h.reading(p, theirs.Key, nil)}
	d.standby = msg.Reading{Position: p, Key: d.home.Key, Value: bytes.Clone(theirs.Value), Lineage: theirs.Lineage}
	// The home made this list, so it can read it.
	_ = kv.Changes(h.log.cache[p-h.log.cached()-1].Reads).Each(func(key, value []byte) {
		if bytes.Equal(key, theirs.Key) {
			d.home.Value = value
		}
	})
	h.dispute = d
	h.noteDispute(d.home.Key, cell.Mark{Epoch: h.term, Position: p})
	h.turnAwayReads()
}

// undisputed is how far the term may commit. Log sources rely on that, whatever the standby says later.
func (h *home) undisputed() cell.Position {
	if h.dispute == nil {
		return h.log.last()
	}
	return h.dispute.home.Position - 1
}

// countVote takes the spare's reading. One that matches neither side decides nothing.
func (h *home) countVote(vote msg.Reading) {
	switch d := h.dispute; {
	case d == nil || vote.Position != d.home.Position || !bytes.Equal(vote.Key, d.home.Key):
	case isScanKey(vote.Key) && len(vote.Lineage) == 0: // A spare that sends no lineage knows no scan keys, and finds none.
	case bytes.Equal(vote.Value, d.home.Value) && outvotes(&vote, &d.home, &d.standby):
		d.upheld = true
		h.noteDispute(nil, h.doubts.Refused) // The controller need no longer wait for the standby.
	case bytes.Equal(vote.Value, d.standby.Value) && outvotes(&vote, &d.standby, &d.home) && !d.upheld:
		h.discard(outvoted(&vote))
	}
}

// hearDispute takes what an Append says of a dispute.
func (f *follower) hearDispute(m *msg.Append) {
	if m.Dispute == nil {
		return
	}
	f.noteDispute(m.Dispute.Key, cell.Mark{Epoch: f.record.Term(), Position: m.Dispute.Position})
	switch {
	case f.part == asStandby && m.Upheld:
		f.discard(outvoted(m.Dispute))
	case f.part == asSpare && f.asked == nil:
		f.asked = &msg.Reading{Position: m.Dispute.Position, Key: bytes.Clone(m.Dispute.Key)}
	}
}
