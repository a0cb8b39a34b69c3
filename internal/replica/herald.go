package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/fanout"
	"github.com/ferrowise/cellgate/internal/msg"
)

// herald passes routes on to the gateways that subscribe to this store. A member
// that wrote to all of a site's gateways itself would have no time for the failover.
type herald struct {
	routes   [cell.Count]cell.Route
	sum      uint64
	changed  [cell.Count]bool
	gateways fanout.Set
}

func (h *herald) learn(r cell.Record) {
	if known := h.routes[r.Cell].Epoch; r.Epoch > known {
		h.sum += uint64(r.Epoch - known)
		h.routes[r.Cell], h.changed[r.Cell] = r.Route(), true
	}
}

// tick pushes what has changed, and answers Subscribes.
func (h *herald) tick(now time.Duration, send func(msg.Addr, msg.Message)) {
	if h.sum == 0 {
		return // With no table, silence sends gateways elsewhere.
	}
	tell := func(to []msg.Addr, routes []cell.Route) {
		m := &msg.Routes{Routes: routes}
		for _, addr := range to {
			send(addr, m)
		}
	}
	if h.sum != h.gateways.Sum() {
		tell(h.gateways.Push(now, h.sum), h.pick(func(id int) bool { return h.changed[id] }))
		clear(h.changed[:])
	}
	level, differing := h.gateways.Due()
	if tell(level, nil); len(differing) > 0 {
		tell(differing, h.pick(func(id int) bool { return h.routes[id].Epoch > 0 }))
	}
}

func (h *herald) pick(wanted func(id int) bool) (routes []cell.Route) {
	for id := range h.routes {
		if wanted(id) {
			routes = append(routes, h.routes[id])
		}
	}
	return routes
}
