package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Messages are stalled once their receiver has answered for stalledAfter without taking any, or has left
// stalledTries batches in a row unanswered in one epoch. That takes some 20 s, and so outlasts any failover.
// They stay so until the receiver gets on with them, or each move of either cell would give an all-clear.
const stalledAfter, stalledTries = 5 * time.Second, 9

// stalledKey holds the set of cells for which messages are stalled, for the next home.
var stalledKey = []byte{1, 5}

// stalledCells is a home's set of them, and what it has under stalledKey.
type stalledCells struct {
	cell.Set
	saved  cell.Set
	loaded bool
}

func (s *outboxSender) overdue(now time.Duration) bool {
	return s.waiting && (s.stuckUntil != 0 && now-s.waitingSince >= stalledAfter || s.seq != 0 && s.tries >= stalledTries)
}

// maybeEndStall takes an acknowledgement that the machine has run. One that changed neither cell says nothing of the messages
// that are left, and none says anything of another lane.
func (h *home) maybeEndStall(r *msg.OutboxAck, changed bool) {
	if !h.stalled.Has(r.From) {
		return
	}
	stalled := false
	h.eachWay(h.machineMark(h.applied).Position, func(w way) {
		if uint8(w.lane) == r.Lane {
			stalled = stalled || w.to == r.From && !changed && r.Idle
		} else {
			stalled = stalled || w.to == r.From && h.sender(w).overdue(h.now)
		}
	})
	h.stalled.Put(r.From, stalled)
}

// noteStalls adds the messages that have become stalled, and logs any change of the set.
func (h *home) noteStalls(overdue cell.Set) {
	s := &h.stalled
	if !s.loaded {
		value, err := h.disk.Get(stalledKey)
		if err != nil {
			h.discard(err)
			return
		}
		cell.CodeSet(new(codec.Reader(value)), &s.saved) // No row gives no cell.
		h.eachWay(h.machineMark(h.applied).Position, func(w way) { s.Put(w.to, s.saved.Has(w.to)) })
		s.loaded = true
	}
	for i := range s.Set {
		s.Set[i] |= overdue[i]
	}
	if s.Set == s.saved || h.deposed() || !h.takesOwnEntry() {
		return
	}
	w := codec.Writer(nil)
	cell.CodeSet(&w, &s.Set)
	h.putOwnRow(stalledKey, w.Buffer())
	s.saved = s.Set
}

// Stalls lists the cells that serve, and yet take none of the messages that the group's homes have for them.
func (g *Group) Stalls(now time.Duration) (stalls []msg.Stall) {
	for _, c := range g.all {
		h := c.home
		if h == nil || !h.open {
			continue
		}
		first := len(stalls)
		h.eachWay(h.machineMark(h.applied).Position, func(w way) {
			s, route := h.sender(w), h.host.Route(w.to)
			if !s.waiting || !h.stalled.Has(w.to) || s.epoch != route.Epoch && !route.State.Active() {
				return
			}
			i := slices.IndexFunc(stalls[first:], func(other msg.Stall) bool { return other.To == w.to })
			if i < 0 {
				i, stalls = len(stalls)-first, append(stalls, msg.Stall{From: h.id, To: w.to})
			}
			stalls[first+i].For = max(stalls[first+i].For, now-s.waitingSince)
		})
	}
	return stalls
}
