package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/route"
	"github.com/ferrowise/cellgate/internal/wallet"
)

// gatewayHost drives a gateway's router.
type gatewayHost struct {
	*node
	router *route.Router
	// tickAt is when the earliest tick that has been scheduled is due, or zero.
	tickAt time.Duration
	// calls has those that this life has taken.
	calls []*call
	// deaf counts the faults that drop all news of routes, except in refusals.
	deaf int
}

func (w *world) addGateway(id cell.Node) {
	g := &gatewayHost{}
	g.node, w.gateways = w.addNode(id, g), append(w.gateways, g)
}

func (g *gatewayHost) boot() {
	g.router = route.New(g.clock(), route.Config{
		Topology: g.w.topology, Site: g.Site, Limits: route.DefaultLimits, Seed: g.w.rand.Uint64(), Send: g.send,
		Lasting: wallet.Lasting, Inquiry: wallet.Inquiry,
	})
}

// die breaks the callers' connections, which leaves them in doubt.
func (g *gatewayHost) die() {
	for _, c := range g.calls {
		if !c.answered {
			c.Answer(route.Answer{Outcome: route.Unknown})
		}
	}
	g.router, g.calls, g.tickAt = nil, nil, 0
}

func (g *gatewayHost) receive(from msg.Addr, m msg.Message) {
	if _, isRoutes := m.(*msg.Routes); !isRoutes || g.deaf == 0 {
		g.router.Receive(g.clock(), from, m)
	}
}

func (g *gatewayHost) flush() {
	now := g.clock()
	if g.tickAt <= now {
		g.tickAt = 0
	}
	if g.router.Due() <= now {
		g.router.Tick(now)
	}
	if due := g.router.Due(); g.tickAt == 0 || due < g.tickAt {
		g.tickAt = due
		g.later(time.Duration(float64(due-now)/g.rate)+time.Microsecond, func() {})
	}
}
