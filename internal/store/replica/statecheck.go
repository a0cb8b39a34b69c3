package replica

import (
	"bytes"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A backup cannot wait for the sweep, so it has the standby check the whole state at its own pace. Each step is
// an entry whose one read is a scan key. If the last of them commits in the term of the first, the standby has agreed on all.

// maxCheckedBytes bounds the rows that one such entry has each of the pair scan.
const maxCheckedBytes = 256 << 10

// Why CheckState can do nothing.
var (
	ErrDisputed    = errors.New("the copy's state is disputed")
	ErrCannotCheck = errors.New("the cell is closed or full, or its standby is filling or behind")
	ErrTermOver    = errors.New("the term in which the check began is over")
)

// StateCheck is how far a check of the application's keys has come.
type StateCheck struct {
	// Cut is the latest that was marked beneath its last entry.
	Cut uint64
	// Asked says that it has an entry for every key that was last asked for, and Agreed that those have been applied.
	Asked, Agreed bool
	// Worked is how long its steps have kept the group. The driver counts that.
	Worked time.Duration

	term cell.Epoch
	next []byte
	last cell.Position
}

// CheckState takes a check one step towards the key to, or to the end of the state if that is nil.
// Given the zero StateCheck it only begins one, and so tells whether the standby can check now.
func (g *Group) CheckState(now time.Duration, id cell.ID, s StateCheck, to []byte) (StateCheck, error) {
	if to == nil {
		to = endOfKeys
	}
	c := g.touch(now, id)
	h := c.home
	switch {
	case len(c.doubts.Suspect) > 0:
		return s, ErrDisputed
	case s.term != 0 && (h == nil || h.term != s.term):
		return s, ErrTermOver
	case bytes.Compare(s.next, to) >= 0:
	case h == nil || !h.open || h.saving != 0 || h.disputed() || h.meta.Closed || !h.standby.view(now, h.commit).Current || !h.record.State.Active() || h.admit() != msg.Done:
		return s, ErrCannotCheck
	case s.term == 0:
		return StateCheck{term: h.term, next: firstAppKey}, nil
	default:
		next, err := h.askScan(s.next, to)
		if err != nil {
			h.discard(err)
			return s, ErrTermOver
		}
		s.next, s.last, s.Cut = next, h.log.last(), h.meta.Cut
	}
	s.Asked = bytes.Compare(s.next, to) >= 0
	s.Agreed = s.Asked && h.applied.Position >= s.last
	return s, nil
}

// askScan appends an entry that only scans the start of a range, and returns where that ends.
func (h *home) askScan(from, to []byte) (next []byte, err error) {
	h.begin()
	next, size := to, 0
	err = h.tx.Scan(from, to, func(key, value []byte) bool {
		size += len(key) + len(value)
		if size >= maxCheckedBytes {
			next = append(bytes.Clone(key), 0)
		}
		return size < maxCheckedBytes
	})
	if err != nil {
		return nil, err
	}
	h.appendEntry()
	h.deferrable = 0
	return next, nil
}
