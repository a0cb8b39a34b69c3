package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// stuckAfter is how long a home may answer none of its writes before they stop counting as work in hand.
// They are then waiting for a lost standby, and must not hold up other cells.
const stuckAfter = 700 * time.Millisecond

// fewPending is how many messages may wait for a cell that has caught up.
const fewPending = 100

// openWrites counts the callers' writes that a home has run and not answered.
type openWrites struct {
	count   int
	movedAt time.Duration
	// fanOut has the messages of the latest, answered or not.
	fanOut    admission.RecentFanOut
	fannedOut admission.FannedOut
	// closed has the cells that were closed while messages waited for them, until they are open and few still wait.
	closed []cell.ID
	// counter is the application, if that is open.
	counter *guard
}

func (w *openWrites) took(now time.Duration) {
	w.count++
	if w.count == 1 {
		w.movedAt = now
	}
}

func (w *openWrites) answered(now time.Duration) { w.count, w.movedAt = w.count-1, now }

func (h *home) pendingMessages() int {
	if h.machine == nil {
		return 0
	}
	return h.machine.Pending()
}

func (w *openWrites) meetClosed(to cell.ID) {
	if !slices.Contains(w.closed, to) {
		w.closed = append(w.closed, to)
	}
}

func (h *home) forgetClosed() {
	h.writes.closed = slices.DeleteFunc(h.writes.closed, func(to cell.ID) bool {
		return h.host.Route(to).State.Active() && h.pendingFor(to) <= fewPending
	})
}

func (h *home) pendingFor(cells ...cell.ID) int {
	if g := h.writes.counter; g != nil && h.machine != nil && len(cells) > 0 {
		return g.pendingFor(cells...)
	}
	return 0
}

// movingMessages leaves out of the pending ones those for closed cells.
func (h *home) movingMessages() int {
	return max(h.pendingMessages()-h.pendingFor(h.writes.closed...), 0)
}

// noteFanOut follows a write, before which so many messages were pending.
func (h *home) noteFanOut(r *msg.Request, before int) {
	if sent, moving := h.pendingMessages()-before, h.movingMessages(); sent > 0 {
		h.writes.fanOut.Note(h.now, r, sent, moving)
		h.writes.fannedOut.Add(h.now, r)
	}
}

// HasFannedOut reports whether a request is the retry of a write that has lately sent its messages.
func (g *Group) HasFannedOut(r *msg.Request) bool {
	c := g.copies[r.Cell]
	return c != nil && c.home != nil && c.home.writes.fannedOut.Has(r)
}

// Unanswered counts the callers' requests that wait for a standby which still answers. If withoutLate
// is set, it leaves out those whose standby is late.
func (g *Group) Unanswered(now time.Duration, withoutLate bool) (open admission.Unanswered) {
	for _, c := range g.awake {
		h := c.home
		if h == nil {
			continue
		}
		if sent := &h.writes.fanOut; !sent.Empty() {
			sent.AddUnsettled(now, h.movingMessages(), &open.FanOut)
		}
		slower, heard := h.slowerStandby(), h.standbys.heard()
		late := open.Standbys.Note(max(slower.roundTrip, slower.lastTrip, h.uncommitted.age(now)))
		if now-heard < stuckAfter {
			open.AllWrites += h.writes.count
		}
		if late && withoutLate {
			continue
		}
		if now-h.writes.movedAt < stuckAfter {
			open.Writes += h.writes.count
		}
		if len(h.reads) == 0 || now-heard >= stuckAfter/2 {
			continue
		}
		for _, r := range h.reads {
			if r.request.Write {
				open.Repeats++
			} else {
				open.Reads++
			}
		}
	}
	return open
}

// Repeats reports whether a request would only be given the result of an equal write. That costs next to nothing.
func (g *Group) Repeats(r *msg.Request) bool {
	c := g.copies[r.Cell]
	return r.MayShare && c != nil && c.home != nil && c.home.repeats(r)
}
