package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// The messages of a cellgate.StreamingOutbox leave in the flush that applies them. The pulse is then left
// with retries and backlogs, and with any message that could not go at once.

// freshMessages are those that have been applied, and not yet offered.
type freshMessages struct {
	// cells has the destinations of those that were made up to the position through.
	cells   []cell.ID
	through cell.Position
	// note is home.noteFresh, which would otherwise be allocated at each flush.
	note func(to cell.ID)
}

func (h *home) noteFresh(to cell.ID) {
	if c := &h.outbox[to]; !c.fresh {
		c.fresh, h.fresh.cells = true, append(h.fresh.cells, to)
	}
}

// sendFresh sends the fresh messages, except to a cell that has had a batch within minBatchGap.
func (h *home) sendFresh() {
	if h.stream == nil || !h.open || h.disputed() || h.postponement.All {
		return
	}
	f, applied := &h.fresh, h.sendable()
	if len(h.traced) > 0 {
		h.followTraces(applied)
	}
	if applied > f.through {
		h.stream.NewDestinations(f.through, applied, f.note)
		f.through = applied
	}
	f.cells = slices.DeleteFunc(f.cells, func(to cell.ID) bool {
		c := &h.outbox[to]
		switch {
		case h.deposed(), c.seq != 0 && h.now < c.sentAt+minBatchGap:
			return false
		case c.seq == 0:
			h.offer(way{to: to}, 0)
		default:
			h.extendRun(way{to: to})
		}
		c.fresh = false
		return true
	})
}

// extendRun sends a cell the messages since its last batch, unless the run is in any trouble.
func (h *home) extendRun(w way) {
	c, route := h.sender(w), h.host.Route(w.to)
	if c.broken || c.tries > 0 || c.stuckUntil != 0 || route.Epoch != c.epoch || !route.State.Active() {
		return
	}
	if body := h.nextBody(w, c.through); body != nil {
		h.witness.unproven = false
		h.sendBatch(h.nextBatch(w, route.Home, body))
	}
}
