package replica

import (
	"bytes"
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// No checksum shows a row that is stale or missing, and followers copy changes. So a home with such a row would
// write its error into every good copy. Each new entry therefore reaches the standby with the keys and values that it
// was made from, and the standby takes it only if its own state has the same. dispute.go settles a difference, and
// selfcheck.go has what is done when the standby cannot check. Names in brackets are the model's.

// checker compares entries with a copy's state.
type checker struct {
	// ahead is the state as it will be at position through.
	ahead   overlay
	through cell.Position
}

// moveTo makes ahead the state at a position in a copy's log. state reads the applied state.
func (k *checker) moveTo(c *Copy, state kv.Reader, p cell.Position) error {
	if k.ahead.state == nil || k.through < c.applied.Position || k.through > p {
		k.ahead, k.through = c.newOverlay(state), c.applied.Position
	}
	for k.through < p {
		entries, err := c.log.read(k.through+1, p, maxApplyBytes)
		if err == nil {
			err = k.advance(entries)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (k *checker) advance(entries []cell.Entry) error {
	err := k.ahead.load(entries, k.through)
	k.through += cell.Position(len(entries))
	if err != nil {
		*k = checker{}
	}
	return err
}

// check moves past the next entry, unless that was made from something else than this state has. It then returns the key that differs.
func (k *checker) check(e cell.Entry) (differs []byte, err error) {
	for reads := kv.Changes(e.Reads); len(reads) > 0; {
		var key, theirs []byte
		key, theirs, reads = reads.Cut()
		ours, err := k.ahead.repeatRead(key)
		if miss := historyMissIn(err); miss != nil && k.needsNoRow(key, theirs, miss) {
			continue
		}
		if err != nil || !bytes.Equal(ours, theirs) {
			return key, err
		}
	}
	err = k.advance([]cell.Entry{e})
	if errors.Is(err, integrity.ErrOtherDigests) || err == nil && len(e.Digest) > 0 && k.ahead.digests.Provisional {
		return digestsKey, nil
	}
	return nil, err
}

// needsNoRow reports whether a read passes the check without the cold rows that it has missed. Every later entry would wait for those.
//
// A row that was found has passed its checksum, and cannot be stale. The absence of a numbered row follows from its count, and a scan
// makes no change. That leaves a key which the home has not found, and which this index matches. Only a place can tell
// whether that is chance, as it is about once a year, or whether the home is about to use a key twice [absent-fetches].
func (k *checker) needsNoRow(key, theirs []byte, miss HistoryMiss) bool {
	return isScanKey(key) || miss.Matched() && (len(theirs) > 0 || k.ahead.schema.IsNumbered(tableOf(key)) && k.ahead.schema.Counters != nil)
}

// mustCheck passes over an entry of an earlier pair, which may be committed and so cannot be refused.
func (c *Copy) mustCheck(e cell.Entry) bool {
	return len(e.Reads)+len(e.Digest) > 0 && e.Epoch >= c.record.Term()
}

// checks reports whether the follower's answers can commit an entry of its sender's.
func (f *follower) checks() bool { return f.part != asSpare && f.part != asNextHome }

// canCheck reports whether the copy knows its state at the end of its log. One with a gap does not, and
// one that has restarted far behind must not hold up a failover by reading its log back first.
func (f *follower) canCheck() bool {
	return f.complete() && f.log.cached() <= f.applied.Position+nearEntries
}

// accept returns the leading entries that the copy may take. They go above a position through which the
// log is the sender's. Those through checked have been checked by the sender, or by its standby.
func (f *follower) accept(above cell.Position, entries []cell.Entry, checked cell.Position) ([]cell.Entry, error) {
	if f.refuses() {
		return nil, nil // It has all beneath that entry already.
	}
	if !f.checks() || !slices.ContainsFunc(entries, f.mustCheck) || above < f.applied.Position {
		return f.beforeGarbled(above, entries), nil // In the last case it has diverged, and is about to find that out.
	}
	if !f.canCheck() {
		entries = f.beforeGarbled(above, entries)
		return entries[:min(cell.Position(len(entries)), max(checked, above)-above)], nil // [checked-first]
	}
	if err := f.moveTo(f.Copy, f.disk, above); err != nil {
		return nil, err
	}
	for i, e := range entries {
		r := msg.Refusal{Position: f.through + 1, Provisional: f.ahead.digests.Provisional}
		var err error
		if f.mustCheck(e) {
			r.Key, err = f.check(e)
		} else {
			err = f.advance(entries[i : i+1])
		}
		if (err != nil || r.Key != nil) && isGarbled(e) { // Any entry that passes has had its checksum checked.
			return f.beforeGarbled(above, entries), nil
		} else if miss := historyMissIn(err); miss != nil {
			f.fetchFor(&f.fetching, miss, 1) // Its home sends the rest again.
			return entries[:i], nil
		} else if err != nil {
			return nil, err
		} else if r.Key != nil {
			return entries[:i], f.refuse(r)
		}
	}
	return entries, nil
}

// beforeGarbled returns the entries before the first that fails its checksum, and notes that one for the next Ack.
func (f *follower) beforeGarbled(above cell.Position, entries []cell.Entry) []cell.Entry {
	if i := slices.IndexFunc(entries, isGarbled); i >= 0 {
		entries, f.garbled = entries[:i], above+cell.Position(i)+1
	}
	return entries
}

func isGarbled(e cell.Entry) bool { return integrity.CheckEntry(e) != nil }

// withoutReads returns entries for a spare. It checks none: its accounts are not
// in memory, and no answer waits for it.
func (d *drafts) withoutReads(entries []cell.Entry) []cell.Entry {
	clear(d.entries)
	d.entries = append(d.entries[:0], entries...)
	for i := range d.entries {
		d.entries[i].Reads = nil
	}
	return d.entries
}
