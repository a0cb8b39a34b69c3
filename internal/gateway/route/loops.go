package route

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A busy process runs a Dispatcher or a Router for each of its loops, all over the same connections.
// They share no state. Each names its loop in what it sends, so that the answer finds it again.

const (
	// MaxLoops bounds the loops of one process.
	MaxLoops = 64
	// An attempt's id has its loop from bit loopShift up.
	loopShift = 49
	// EveryLoop stands for all the loops that are running.
	EveryLoop = MaxLoops
	// AnyLoop stands for whichever one the driver chooses.
	AnyLoop = MaxLoops + 1
)

// LoopOf returns the loop that a message is for, EveryLoop or AnyLoop. The first loop deals with a router's subscribers.
func LoopOf(m msg.Message) int {
	switch m := m.(type) {
	case *msg.Reply:
		if _, _, question := questionOf(m.ID, 0); question {
			return EveryLoop
		}
		return int(m.ID >> loopShift % MaxLoops)
	case *msg.Pong:
		return int(m.Loop % MaxLoops)
	case *msg.Request, *msg.Ping:
		return AnyLoop
	case *msg.Routes:
		return EveryLoop
	}
	return 0
}

// Count is the gateways that a node stands for, and the one source of routes that is to count them.
type Count struct {
	By       cell.NodeID
	Gateways msg.RouteCoverage
}

// Follow readies the Dispatcher of a loop that starts, or starts again, to serve at once. It takes
// the routes and the paths that the first loop knows. It must have no callers, and both must be on one clock.
func (d *Dispatcher) Follow(now time.Duration, first *Dispatcher) { d.follow(now, &first.uplink) }

// Follow is Dispatcher.Follow for a Router.
func (r *Router) Follow(now time.Duration, first *Router) { r.follow(now, &first.uplink) }

func (u *uplink) follow(now time.Duration, first *uplink) {
	stats, lastAttempt := u.stats, u.lastAttempt
	u.net.Seed = u.rand.Uint64()
	u.start(now, first.layout, u.net, u.owner)
	u.stats, u.lastAttempt, u.table = stats, lastAttempt, first.table
	u.latency, u.pulsePeriod, u.readyRouter = first.latency, first.pulsePeriod, first.readyRouter
	u.way.follow(first.way)
	for _, store := range u.layout.Topology.Stores() {
		l, theirs := u.link(store.ID), first.link(store.ID)
		l.addr, l.usual, l.latency, l.heard, l.shun = theirs.addr, theirs.usual, theirs.latency, theirs.heard, theirs.shun
	}
}

func (s *stores) follow(w way) {
	first := w.(*stores)
	s.sources, s.sites, s.watch, s.remoteness, s.warmBy = first.sources, first.sites, first.watch, first.remoteness, first.warmBy
}

func (r *routers) follow(w way) {
	first := w.(*routers)
	for _, h := range append([]*hop{r.first}, r.site...) {
		if h != nil {
			*h = *first.find(h.id)
		}
	}
	r.fallbackAt = first.fallbackAt
	r.divide()
}
