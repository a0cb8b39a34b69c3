package route

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// onRequest forwards an attempt at once, or refuses it.
func (r *Router) onRequest(from msg.Addr, m *msg.Request) {
	refuse := func(status msg.Status, route *cell.Route) {
		r.net.Send(from, &msg.Reply{ID: m.ID, Cell: m.Cell, Status: status, Route: route})
	}
	if m.Store.Role() != cell.RoleStore {
		refuse(msg.Unavailable, nil)
		return
	}
	switch l, route := r.link(m.Store), &r.routes[m.Cell]; {
	case m.Epoch < route.Epoch:
		r.stats.Redirected++
		refuse(msg.Stale, new(*route))
	case l.addr.Node == 0 || r.way.cutOff():
		refuse(msg.Unavailable, nil)
	case r.attempts.len() >= maxForwarded:
		r.stats.Full++
		refuse(msg.Overloaded, nil)
	default:
		r.passOn(from, l, m)
	}
}

func (r *Router) passOn(from msg.Addr, l *link, m *msg.Request) {
	onward := r.newRequest()
	*onward = *m
	r.await(r.forward(l, onward, true), forwarded{from: from, theirID: m.ID, cell: m.Cell, epoch: m.Epoch, link: l}, m.Timeout)
}
