package replica

import (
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

// maybeEndStall takes an acknowledgement that the machine has run. One that changed neither cell says nothing of the messages that are left.
func (h *home) maybeEndStall(r *msg.OutboxAck, changed bool) {
	stalled := false
	if !changed && r.Idle && h.stalled.Has(r.From) {
		h.machine.Destinations(h.machineMark(h.applied).Position, func(to cell.ID) { stalled = stalled || to == r.From })
	}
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
		h.machine.Destinations(h.machineMark(h.applied).Position, func(to cell.ID) { s.Put(to, s.saved.Has(to)) })
		s.loaded = true
	}
	for i := range s.Set {
		s.Set[i] |= overdue[i]
	}
	if s.Set == s.saved || h.home != h || !h.takesOwnEntry() {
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
		h.machine.Destinations(h.machineMark(h.applied).Position, func(to cell.ID) {
			s, route := &h.outbox[to], h.host.Route(to)
			if s.waiting && h.stalled.Has(to) && (s.epoch == route.Epoch || route.State.Active()) {
				stalls = append(stalls, msg.Stall{From: h.id, To: to, For: now - s.waitingSince})
			}
		})
	}
	return stalls
}
