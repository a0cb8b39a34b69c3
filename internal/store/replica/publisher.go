package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/controller/fanout"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const subscribeInterval = time.Second

// RoutePublisher subscribes a store to the records, and passes the routes on to the gateways
// that subscribe to it in turn. A member that wrote to all of a site's gateways itself
// would have no time for the failover. It shares nothing with the Heartbeater, so that a
// driver can keep a crowd of gateways out of the way of beats.
type RoutePublisher struct {
	// route is Host.Route.
	route func(cell.ID) cell.Route
	send  func(msg.Addr, msg.Message)
	// pushed is the epoch in which each cell's route was last pushed.
	pushed      []cell.Epoch
	gateways    fanout.Set
	subscribeAt time.Duration
	// led says that the store has had records from a member with a leader, first at ledAt.
	led   bool
	ledAt time.Duration
}

// NewRoutePublisher returns the RoutePublisher of a store whose process has just started.
func NewRoutePublisher(t *cell.Topology, route func(cell.ID) cell.Route, send func(msg.Addr, msg.Message)) *RoutePublisher {
	return &RoutePublisher{route: route, send: send, pushed: make([]cell.Epoch, t.Cells())}
}

// HearSubscribe takes a gateway's Subscribe.
func (h *RoutePublisher) HearSubscribe(now time.Duration, from msg.Addr, m *msg.Subscribe) {
	h.gateways.Subscribe(now, from, m)
}

// HearLed notes Records from a member with a leader. Until the first, the table is only what the
// disk had, and the store does not vouch for it: gateways would give up newer routes for its old ones.
func (h *RoutePublisher) HearLed(now time.Duration) {
	if !h.led {
		h.led, h.ledAt = true, now
	}
}

// Tick pushes the routes that have changed, and answers gateways' Subscribes. Once a second it
// returns the store's own Subscribe, which the caller passes to Heartbeater.Tell.
// connected, if set, reports whether a gateway's connection is still open.
func (h *RoutePublisher) Tick(now time.Duration, connected func(cell.NodeID) bool) *msg.Subscribe {
	var changed []cell.Route
	sum := h.gateways.Sum()
	for id, known := range h.pushed {
		if r := h.route(cell.ID(id)); r.Epoch > known {
			changed, h.pushed[id], sum = append(changed, r), r.Epoch, sum+uint64(r.Epoch-known)
		}
	}
	if len(changed) > 0 {
		h.tell(now, h.gateways.Push(now, sum), changed)
	}
	if sum > 0 { // A store that knows no routes does not answer, so that gateways turn to another.
		level, differing := h.gateways.Due()
		h.tell(now, level, nil)
		if len(differing) > 0 {
			h.tell(now, differing, h.table())
		}
	}
	if now < h.subscribeAt {
		return nil
	}
	h.subscribeAt = now + subscribeInterval
	h.gateways.Expire(now, connected)
	below := h.gateways.RouteCoverage()
	below.Later = below.Later.Above(func(id cell.ID) cell.Epoch { return h.route(id).Epoch })
	return &msg.Subscribe{Sum: sum, Gateways: below}
}

func (h *RoutePublisher) tell(now time.Duration, to []msg.Addr, routes []cell.Route) {
	var age time.Duration
	if h.led {
		age = min(h.gateways.Age(now), now-h.ledAt)
	}
	for _, addr := range to {
		h.send(addr, &msg.Routes{Routes: routes, Age: age})
	}
}

func (h *RoutePublisher) table() (routes []cell.Route) {
	for id, epoch := range h.pushed {
		if epoch > 0 {
			routes = append(routes, h.route(cell.ID(id)))
		}
	}
	return routes
}
