package sim

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Seeds from WithRouters on put routers between the gateways and the stores. Those from WithConcentrators
// on add the third level.
const (
	WithRouters       = 7 * LargeSites
	WithConcentrators = WithRouters + LargeSites/2
)

// siteRouters is how many routers a site has, beside the one on its gateway's host.
const siteRouters = 2

// routerHost drives a router.
type routerHost struct {
	*node
	layout route.Layout
	core   *route.Router
	alarm
}

// addRouters gives a site its routers, and returns the layout of its gateway.
func (w *world) addRouters(site cell.Site) route.Layout {
	add := func(name string, layout route.Layout) cell.NodeID {
		r := &routerHost{layout: layout}
		id := cell.Node{ID: cell.FirstRouter + cell.NodeID(len(w.routers)), Name: w.topology.SiteNames[site] + name, Site: site}
		r.node, w.routers = w.addNode(id, r), append(w.routers, r)
		return r.ID
	}
	layout := route.Layout{Topology: w.topology, Site: site}
	for i := range siteRouters {
		layout.SiteRouters = append(layout.SiteRouters, add(fmt.Sprint("-router", i+1), route.Layout{Topology: w.topology, Site: site, Callers: siteRouters}))
	}
	if w.concentrated {
		layout.Concentrator = add("-concentrator", layout)
	}
	if w.chance(0.7) {
		layout.HostRouter, layout.Concentrator = add("-host-router", layout), 0
	}
	return layout
}

// idAt returns the id by which another node knows this one.
func (n *node) idAt(m msg.Message) cell.NodeID {
	if n.ID.Role() == cell.RoleRouter && msg.Allowed(cell.RoleGateway, m) {
		return n.ID - cell.FirstRouter + cell.FirstRouterGuest
	}
	return n.ID
}

func (r *routerHost) boot() {
	r.core = route.NewRouter(r.clock(), r.layout, route.Network{Seed: r.w.rand.Uint64(), Send: r.send})
}

// die closes the senders' connections, unless the whole machine has gone.
func (r *routerHost) die() {
	r.core, r.alarm = nil, alarm{}
	if r.w.chance(0.5) {
		return
	}
	for _, g := range r.w.gateways {
		g.later(0, func() { g.core.Disconnected(g.clock(), r.ID) })
	}
	for _, other := range r.w.routers {
		other.later(0, func() { other.core.Disconnected(other.clock(), r.ID) })
	}
}

func (r *routerHost) receive(from msg.Addr, m msg.Message) {
	if _, ok := m.(*msg.Request); ok {
		r.w.count("attempts at routers")
	}
	r.core.Receive(r.clock(), from, m)
}

func (r *routerHost) flush() {
	r.keep(r.node, r.core)
}

// upsetRouter aims a fault at a router.
func upsetRouter(w *world, _ *node) (string, func()) {
	return pick(w, crashNode, pauseNodes, cutNode, badWeather)(w, pick(w, w.routers...).node)
}
