package replica

import (
	"bytes"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// Followers copy changes, so a home whose state has gone wrong unnoticed would
// write its error over every good copy. Each new entry therefore reaches the
// standby with the keys and values that it was made from, and the standby takes
// it only if its own state has the same. dispute.go settles a difference.

// checker is the part of a follower that compares states.
type checker struct {
	// ahead is the follower's state as it will be at position through.
	ahead   overlay
	through cell.Position
	// refused is what a standby has in place of what an entry was made from. It
	// takes neither that entry nor any later one.
	refused *msg.Reading
	// asked has the place and key of a dispute, and vote is a spare's answer to it.
	asked, vote *msg.Reading
	// swept is a standby's answer to the sweep, until it is sent.
	swept *msg.Swept
}

// accept returns the leading entries that follow from this copy's state. They go
// above a position through which the log is the sender's.
func (f *follower) accept(above cell.Position, entries []cell.Entry) ([]cell.Entry, error) {
	if f.refused != nil {
		return nil, nil // it has all beneath that entry already
	}
	if !f.canCheck(above) || !slices.ContainsFunc(entries, f.mustCheck) {
		return entries, nil
	}
	if err := f.lookAhead(above); err != nil {
		return nil, err
	}
	for i := range entries {
		if err := f.check(entries[i]); err != nil || f.refused != nil {
			return entries[:i], err
		}
		if err := f.advance(entries[i : i+1]); err != nil {
			return nil, err
		}
	}
	return entries, nil
}

// canCheck reports whether this is a standby that knows its state at a position.
// One with a gap does not, and one that has restarted far behind must not hold up
// a failover by reading its log back first.
func (f *follower) canCheck(p cell.Position) bool {
	return (f.part == asStandby || f.part == asNextStandby || f.part == asOutgoing) && f.complete() &&
		f.applied.Position <= p && f.log.cached() <= f.applied.Position+nearEntries
}

// mustCheck passes over an entry of an earlier pair, which may be committed and
// so cannot be refused.
func (f *follower) mustCheck(e cell.Entry) bool {
	return len(e.Reads) > 0 && e.Epoch >= f.record.Term()
}

// lookAhead makes f.ahead the state at a position in the log.
func (f *follower) lookAhead(p cell.Position) error {
	if f.ahead.state == nil || f.through < f.applied.Position || f.through > p {
		f.ahead, f.through = f.newOverlay(), f.applied.Position
	}
	for f.through < p {
		entries, err := f.log.read(f.through+1, p, maxApplyBytes)
		if err == nil {
			err = f.advance(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (f *follower) advance(entries []cell.Entry) error {
	err := f.ahead.load(entries, f.through)
	f.through += cell.Position(len(entries))
	return err
}

// check compares what the entry above f.through was made from.
func (f *follower) check(e cell.Entry) error {
	if !f.mustCheck(e) {
		return nil
	}
	for reads := kv.Changes(e.Reads); len(reads) > 0; {
		var key, theirs []byte
		key, theirs, reads = reads.Cut()
		ours, err := f.ahead.Get(key)
		if err != nil {
			return err
		}
		if !bytes.Equal(ours, theirs) {
			f.refused = f.reading(f.through+1, key, ours)
			f.noteDispute(key, f.doubts.Refused)
			return nil
		}
	}
	return nil
}

// maybeVote has a spare read a disputed key. The entries beneath the disputed one
// commit and that one does not, so the spare's state comes to rest just there.
func (f *follower) maybeVote() error {
	if f.asked == nil || f.vote != nil || !f.complete() || f.applied.Position+1 != f.asked.Position || f.matched < f.applied.Position {
		return nil
	}
	state := f.newOverlay() // It may be a scan key.
	value, err := state.Get(f.asked.Key)
	if err == nil {
		f.vote = f.reading(f.asked.Position, f.asked.Key, value)
	}
	return err
}

// withoutReads returns entries for a spare. It checks none: its accounts are not
// in memory, and no answer waits for it.
func withoutReads(entries []cell.Entry) []cell.Entry {
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].Reads = nil
	}
	return entries
}
