package replica

import (
	"bytes"
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A caller who gives up on a write repeats it. Were each repeat to wait for an entry of its own, then callers
// who wait less long than a commit takes would never be answered, and their repeats would keep the store full.
// So a repeat is given the result of the entry that the write already has, once that is on both disks.
// It is in effect a read of that result, and like any read it needs the lease.
// That rests on a repeat having no effect. A cellgate.RepeatAware machine says when one may have.

// A result is kept for at least repeatTime, unless repeatBytes of newer ones come first, and for at most twice that.
const repeatTime, repeatBytes = 5 * time.Second, 256 << 10

// firstResult is what a command returned when it made the entry at position.
type firstResult struct {
	position cell.Position
	result   []byte
}

// recentWrites has the results of a term's latest writes that may be shared, by their commands.
type recentWrites struct {
	results pending
	// Those above the position older hold so many bytes, end at newest, and were begun at since.
	older, newest cell.Position
	bytes         int
	since         time.Duration
}

func (w *recentWrites) add(command []byte, first firstResult) {
	size := len(command) + len(first.result) + itemOverheadBytes
	if size > repeatBytes {
		return
	}
	if w.bytes+size > repeatBytes {
		w.turn()
	}
	w.results.put(bytes.Clone(command), first.result, first.position)
	w.newest, w.bytes = first.position, w.bytes+size
}

func (w *recentWrites) turn() {
	w.results.dropThrough(w.older)
	w.older, w.bytes = w.newest, 0
}

func (w *recentWrites) forget() {
	w.older = w.newest
	w.turn()
}

func (w *recentWrites) expire(now time.Duration) {
	if now-w.since >= repeatTime {
		w.turn()
		w.since = now
	}
}

// find returns the result that a write may share, if there is one.
func (w *recentWrites) find(r *msg.Request) (first firstResult, found bool) {
	if !r.MayShare {
		return first, false
	}
	if c := w.results.find(r.Body); c != nil {
		return firstResult{c.position, c.value}, true
	}
	return first, false
}

// repeats reports whether a write is to be taken as a read. An early one cannot be, as there is no lease yet.
func (h *home) repeats(r *msg.Request) bool {
	_, found := h.recent.find(r)
	return found && h.open
}

// share answers a repeat, when this copy is known to have been the home since that arrived.
func (h *home) share(from msg.Addr, r *msg.Request) {
	first, found := h.recent.find(r)
	reply := &msg.Reply{ID: r.ID, Cell: h.id, Body: first.result, Shared: true}
	switch {
	case !found: // It was dropped during the wait for the lease.
		h.fail(from, r.ID, msg.Unavailable)
	case first.position <= h.applied.Position:
		h.release(from, reply)
	case len(h.waiters) >= maxUnappliedEntries:
		h.fail(from, r.ID, msg.Overloaded)
	default:
		after, _ := slices.BinarySearchFunc(h.waiters, first.position+1, func(w waiter, p cell.Position) int { return cmp.Compare(w.position, p) })
		h.waiters = slices.Insert(h.waiters, after, waiter{position: first.position, to: from, answer: reply})
	}
}
