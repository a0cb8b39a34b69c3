package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/wallet"
)

// manyGateways is how many the gateway of a large site takes itself to be one of.
const manyGateways = 400

// gatewayHost drives a gateway's dispatcher.
type gatewayHost struct {
	*node
	core   *route.Dispatcher
	layout route.Layout
	alarm
	// calls has those that this life has taken.
	calls []*call
	// deaf counts the faults that drop all news of routes, except in refusals.
	deaf int
}

func (w *world) addGateway(id cell.Node) {
	g := &gatewayHost{layout: route.Layout{Topology: w.topology, Site: id.Site}}
	if w.withRouters {
		g.layout = w.addRouters(id.Site)
	} else if w.storesPerSite >= largeSite {
		g.layout.Callers = manyGateways
	}
	g.node, w.gateways = w.addNode(id, g), append(w.gateways, g)
}

func (g *gatewayHost) boot() {
	g.core = route.NewDispatcher(g.clock(), route.Config{
		Layout: g.layout, Network: route.Network{Seed: g.w.rand.Uint64(), Send: g.send}, Limits: route.DefaultLimits,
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
	g.w.trade.hangUp(g)
	g.core, g.calls, g.alarm = nil, nil, alarm{}
}

func (g *gatewayHost) receive(from msg.Addr, m msg.Message) {
	if _, isRoutes := m.(*msg.Routes); !isRoutes || g.deaf == 0 {
		g.core.Receive(g.clock(), from, m)
	}
}

func (g *gatewayHost) flush() { g.keep(g.node, g.core) }

// alarm ticks a core when it asks. at is when the earliest tick that has been scheduled is due, or zero.
type alarm struct{ at time.Duration }

func (a *alarm) keep(n *node, core interface {
	Due() time.Duration
	Tick(time.Duration)
}) {
	now := n.clock()
	if a.at <= now {
		a.at = 0
	}
	if core.Due() <= now {
		core.Tick(now)
	}
	if due := core.Due(); a.at == 0 || due < a.at {
		a.at = due
		n.later(time.Duration(float64(due-now)/n.rate)+time.Microsecond, func() {})
	}
}
