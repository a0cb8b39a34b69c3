package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// incoming is an attempt that a router has neither forwarded nor refused.
type incoming struct {
	r    *Router
	from msg.Addr
	m    *msg.Request
	at   time.Duration
	// told says that its sender knows it to be queued.
	told bool
}

func (r *Router) onRequest(from msg.Addr, m *msg.Request) {
	in := incoming{r: r, from: from, m: m, at: r.now}
	if m.Store.Role() != cell.RoleStore {
		in.reply(msg.Unavailable, nil)
		return
	}
	l := r.link(m.Store)
	if g := r.granter(l); g != nil {
		g.Arrived(r.now, from, m)
	}
	switch {
	case in.turnAway(l):
	case r.mayPass(l, m.Cell):
		in.launch(l, admission.Backlog{InQueue: l.queue.Len() > 0})
	case l.queue.Len() >= maxQueued:
		r.stats.Full++
		in.reply(msg.Overloaded, nil)
	default:
		r.enqueue(l, m.Cell, m.Cost, m.Timeout, m.Patience, new(in))
	}
}

// granter is nil in a host's router or a concentrator; see windowed. A new layout can turn
// a site's router into a concentrator, so this also tells the link's queue.
func (r *Router) granter(l *link) *admission.Granter {
	l.queue.Granted = len(r.layout.SiteRouters) == 0
	if !l.queue.Granted {
		return nil
	}
	g := r.granters[l.store]
	if g == nil {
		g = &admission.Granter{Store: l.store}
		r.granters[l.store] = g
	}
	return g
}

// tickGranters lets limits end with time, though no request comes.
func (r *Router) tickGranters() {
	for store, g := range r.granters {
		queue := &r.link(store).queue
		g.Swept(queue)
		if g.Status().Held > 0 {
			if queue.Len() == 0 {
				g.Tick(r.now)
			}
			r.wakeAt(r.now + admission.Step)
		}
	}
}

// Flush sends the senders their credit for all that has been forwarded since the last call.
func (r *Router) Flush() {
	for _, g := range r.owing {
		g.Flush(r.now, r.net.Send)
	}
	r.owing = r.owing[:0]
}

func (in *incoming) reply(status msg.Status, route *cell.Route) {
	in.r.net.Send(in.from, &msg.Reply{ID: in.m.ID, Cell: in.m.Cell, Status: status, Route: route})
}

// turnAway refuses an attempt that cannot be forwarded, and reports whether it has.
func (in *incoming) turnAway(l *link) bool {
	r, m := in.r, in.m
	switch route := &r.routes[m.Cell]; {
	case m.Epoch != 0 && m.Epoch < route.Epoch:
		r.stats.Redirected++
		in.reply(msg.Stale, new(*route))
	case l.addr.Node == 0 || r.way.cutOff():
		in.reply(msg.Unavailable, nil)
	case len(r.byID) >= maxForwarded:
		r.stats.Full++
		in.reply(msg.Overloaded, nil)
	default:
		return false
	}
	return true
}

func (in *incoming) launch(l *link, left admission.Backlog) {
	r, m := in.r, in.m
	if in.turnAway(l) {
		return
	}
	onward := *m
	onward.Timeout -= r.now - in.at
	f := &forwarded{
		id: r.forward(l, &onward, true), from: in.from, theirID: m.ID, cell: m.Cell, epoch: m.Epoch, link: l, hop: l.addr.Node,
		sent: r.now, expires: r.now + min(onward.Timeout, time.Hour) + replyGrace,
	}
	r.byID[f.id], r.inOrder = f, append(r.inOrder, f)
	r.stats.Waiting++
	r.wakeAt(max(r.reviewAt, r.now+minPatience))
	// Behind a silent store, credit would tell the senders that it is only busy.
	if g := r.granter(l); g != nil && !r.stalled(l) {
		g.Took(r.now, in.from, m, left)
		if !slices.Contains(r.owing, g) {
			r.owing = append(r.owing, g)
		}
	}
}

func (in *incoming) leaves(l *link, wait time.Duration, overdue bool) bool {
	switch {
	case in.turnAway(l):
		return true
	case overdue:
		in.reply(in.r.shed(l), nil)
		return true
	case wait >= admission.StaleWait && !in.told:
		// Otherwise the gateway would take the attempt for lost and send another, doubling each burst.
		in.told = true
		in.reply(msg.Queued, nil)
	}
	return false
}
