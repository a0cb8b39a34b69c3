package replica

import (
	"bytes"
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// ErrOverruled means that a copy's digests were worked out from its own rows, and that the log has others.
var ErrOverruled = fmt.Errorf("%w: its provisional digests are not the log's", integrity.ErrWrong)

// dispute is a standby's refusal of an entry. It does not show which of the two is wrong, so the home serves
// nobody, and each audits the table in question. One that fails stands down, and so does the standby
// once the home has passed. The controller then pairs the cell again, and that ends the dispute.
//
// If it is their digests that differ, both may pass. Digests from the log then overrule provisional ones. Between
// two of a kind nothing can decide, so both copies stay as they are until an operator chooses.
type dispute struct {
	msg.Refusal
	// by is the standby that has refused. If there is another, it is only probed meanwhile.
	by cell.NodeID
	// upheld says that the home has passed its audit, and reads what the entry was made from.
	upheld bool
}

// refuse has a follower take neither an entry nor any later one.
func (f *follower) refuse(r msg.Refusal) error {
	r.Key = bytes.Clone(r.Key)
	f.refused, f.refusedIn = r, f.record.Term()
	return f.joinDispute(r.Key)
}

func (f *follower) refuses() bool { return f.refusedIn == f.record.Term() }

// refusal returns the follower's side of a dispute, or nil.
func (f *follower) refusal() *msg.Refusal {
	if !f.refuses() {
		return nil
	}
	r := f.refused
	r.Audited = !f.isSuspect()
	return &r
}

// hearRefusal takes a standby's side. It counts even if the other has taken the entry [either-refuses].
func (h *home) hearRefusal(s *sender, r msg.Refusal) error {
	if h.dispute != nil {
		h.dispute.Audited = h.dispute.Audited || r.Audited && s.to == h.dispute.by
		return nil
	} else if p := r.Position; p <= max(h.commit, s.theirDurable, h.log.cached()) || p > h.log.last() {
		return nil
	}
	r.Key = bytes.Clone(r.Key)
	h.dispute, h.own.checker = &dispute{Refusal: r, by: s.to}, checker{}
	return h.joinDispute(r.Key)
}

// joinDispute is what both sides do.
func (c *Copy) joinDispute(key []byte) (err error) {
	c.suspect(key)
	if bytes.Equal(key, digestsKey) {
		c.digestsDiffered = c.record.Term()
	}
	if row := RowOf(key); row != nil {
		_, err = c.disk.Reread(row) // It shows a wrong filter, which no audit would.
	}
	if historyMissIn(err) != nil {
		return nil
	}
	return err
}

// maybeSettle decides a dispute once the home has passed its audit, if it can. An error means that the home is wrong after all.
func (h *home) maybeSettle() error {
	d := h.dispute
	if d == nil || d.upheld || h.isSuspect() {
		return nil
	} else if d.Position == h.confirmation && d.Audited && !d.Provisional {
		return ErrOverruled
	}
	err := h.checkOwn(d.Position)
	d.upheld = h.checkedThrough() >= d.Position && (d.Provisional || !bytes.Equal(d.Key, digestsKey))
	return err
}

// concede has a standby stand down, as its home has been upheld.
func (f *follower) concede() {
	if r := f.refused; bytes.Equal(r.Key, digestsKey) || r.Provisional {
		f.discard(ErrOverruled)
	} else {
		f.discard(fmt.Errorf("%w: beneath entry %d it differs in %s from the home, which has passed an audit", integrity.ErrWrong, r.Position, describeKey(r.Key)))
	}
}

// disputed reports whether the home's state is in question, so that it may do no work for callers.
func (h *home) disputed() bool { return h.dispute != nil || h.isSuspect() } // [suspect-closes]

// inQuestion reports whether the controller should put the lack of commits down to the state, and not to a slow pair.
func (h *home) inQuestion() bool {
	awaitsCopy := h.commit < h.confirmation && h.noneChecks()
	return h.isSuspect() || h.dispute != nil && !h.dispute.upheld || awaitsCopy
}

// undisputed is how far the term may commit.
func (h *home) undisputed() cell.Position {
	if h.dispute == nil {
		return h.log.last()
	}
	return h.dispute.Position - 1
}

// unconfirmed reports whether only its partner can show that the copy's digests are right. The controller then keeps the pair [same-pair].
func (c *Copy) unconfirmed() bool {
	return c.provisional || c.digestsDiffered >= max(c.record.Marker.Epoch, 1)
}

// confirmDigests appends an entry that has only the home's provisional digests. The cell opens once
// that has committed, and so stays closed if the standby has others [confirm-first].
func (h *home) confirmDigests() {
	h.append(cell.Entry{Digest: new(integrity.Tally).AppendDigest(nil, h.tx.total)})
	h.confirmation = h.log.last()
}

func lacksDigest(e cell.Entry) bool { return len(e.Digest) == 0 && len(e.Changes) > 0 }

// hasPresentDigest reports whether an entry has digests on which the present pair agree.
func (c *Copy) hasPresentDigest(e cell.Entry) bool {
	return len(e.Digest) > 0 && e.Epoch >= c.record.Term()
}
