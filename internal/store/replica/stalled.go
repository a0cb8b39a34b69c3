package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Messages are stalled once their receiver has answered for stalledAfter without taking any, or has left
// stalledTries batches in a row unanswered in one epoch. That takes some 20 s, and so outlasts any failover.
// Those that a home has inherited are stalled at the first refusal, or each move would give an all-clear.
const stalledAfter, stalledTries = 5 * time.Second, 9

// Stalls lists the cells that serve, and yet take none of the messages that the group's homes have for them.
func (g *Group) Stalls(now time.Duration) (stalls []msg.Stall) {
	for _, c := range g.all {
		h := c.home
		if h == nil || !h.open {
			continue
		}
		h.machine.Destinations(h.machineMark(h.applied).Position, func(to cell.ID) {
			s := &h.outbox[to]
			refused := s.stuckUntil != 0 && (s.inherited || now-s.waitingSince >= stalledAfter)
			if s.waiting && s.epoch == h.host.Route(to).Epoch && (refused || s.tries >= stalledTries) {
				stalls = append(stalls, msg.Stall{From: h.id, To: to, For: now - s.waitingSince})
			}
		})
	}
	return stalls
}
