package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/fanout"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// maxForwarded bounds a router's unanswered attempts: 5 s of them, at 50,000 a second.
	maxForwarded = 1 << 18
	// replyGrace is how long after its caller's time an attempt's reply is still passed back.
	replyGrace = time.Second
	// maxQuietStart is how long a starting router may leave subscriptions unanswered while it connects to its
	// next hops.
	maxQuietStart = 2 * time.Second
)

// forwarded is an attempt that a router has passed on.
type forwarded struct {
	// from and theirID say whose it is.
	from    msg.Addr
	theirID uint64

	cell          cell.ID
	epoch         cell.Epoch
	link          *link
	hop           cell.NodeID
	sent, expires time.Duration
	// kept says that its home has answered Awaiting.
	kept bool
}

// Router passes gateways' attempts on towards the stores, and the replies and routes back.
// It forwards an attempt at most once, unchanged but for its id. It is not safe for
// concurrent use. After any call the driver arranges for Tick to be called at Due.
type Router struct {
	uplink
	// attempts has them by their names on the next link.
	attempts attemptTable[forwarded]
	reply    msg.Reply
	reviewAt time.Duration

	senders fanout.Set
	// changed has the routes not yet pushed to the senders. said and saidStranded are what they were last told of its way.
	changed      []cell.Route
	said         msg.Reach
	saidStranded bool
	// quietUntil is when it starts to answer subscriptions, unless it is ready sooner.
	// Senders would otherwise leave a working stand-in for it.
	quietUntil time.Duration
}

// NewRouter returns a Router that knows no routes. Its first Tick is due at once.
func NewRouter(now time.Duration, layout Layout, net Network) *Router {
	r := &Router{said: msg.Unready, quietUntil: now + maxQuietStart}
	r.start(now, layout, net, r)
	return r
}

// Receive takes a message from a sender, or from further up.
func (r *Router) Receive(now time.Duration, from msg.Addr, m msg.Message) {
	r.now = now
	switch m := m.(type) {
	case *msg.Request:
		r.onRequest(from, m)
	case *msg.EpochQuery:
		r.onEpochQuery(from, m)
	case *msg.Subscribe:
		r.senders.Subscribe(now, from, m)
		r.publish()
	case *msg.Ping:
		r.net.Send(from, r.echo.Answer(now, m))
	case *msg.Pong:
		r.hear(now, from, m, nil)
	case *msg.Routes:
		r.hear(now, from, m, nil)
		r.publish()
	case *msg.Reply:
		r.hear(now, from, m, r.onReply)
		if len(r.changed) > 0 {
			r.publish()
		}
	}
}

// onEpochQuery drops a question that it cannot pass on. Its gateway asks again.
func (r *Router) onEpochQuery(from msg.Addr, m *msg.EpochQuery) {
	if m.Store.Role() != cell.RoleStore || r.link(m.Store).addr.Node == 0 || r.attempts.len() >= maxForwarded {
		return
	}
	l := r.link(m.Store)
	r.lastAttempt++
	r.way.sent(l, true)
	r.net.Send(l.addr, &msg.EpochQuery{ID: r.lastAttempt, Cell: m.Cell, Store: m.Store})
	r.await(r.lastAttempt, forwarded{from: from, theirID: m.ID, cell: m.Cell, link: l}, time.Second)
}

// await keeps what has just been sent on f.link, until its reply.
func (r *Router) await(id uint64, f forwarded, timeout time.Duration) {
	f.hop, f.sent, f.expires = f.link.addr.Node, r.now, r.now+min(timeout, time.Hour)+replyGrace
	r.attempts.add(id, f)
	r.stats.Waiting++
	r.wakeAt(max(r.reviewAt, r.now+minPatience))
}

func (r *Router) onReply(from cell.NodeID, m *msg.Reply) {
	f := r.attempts.find(m.ID)
	if f == nil || f.hop != from {
		return
	}
	switch m.Status {
	case msg.Done:
		if !f.kept {
			r.noteLatency(f.link, min(r.now-f.sent, maxPatience))
		}
	case msg.Unavailable, msg.Behind, msg.Unknown:
		r.way.ask(f.cell) // That store may be as far behind as this router's source of routes.
	}
	r.bands.Hear(r.now, f.link.store, m)
	back := reuse(&r.uplink, &r.reply)
	*back = *m
	back.ID = f.theirID
	r.net.Send(f.from, back)
	if m.Status == msg.Awaiting {
		r.onAwaiting(f)
	} else if m.Status != msg.Queued {
		r.end(m.ID)
	}
}

func (r *Router) end(id uint64) {
	r.attempts.remove(id)
	r.stats.Waiting--
}

// abandon answers every attempt forwarded to a failed hop with Unknown. It must not refuse them: the store
// may have applied any.
func (r *Router) abandon(hop cell.NodeID) {
	for id, f := range r.attempts.all {
		if f.hop == hop {
			r.stats.Lost++
			r.net.Send(f.from, &msg.Reply{ID: f.theirID, Cell: f.cell, Status: msg.Unknown})
			r.end(id)
		}
	}
}

func (r *Router) rerouted(id cell.ID) { r.changed = append(r.changed, r.routes[id]) }

func (r *Router) gateways() msg.RouteCoverage {
	below := r.senders.RouteCoverage()
	below.Later = below.Later.Above(func(id cell.ID) cell.Epoch { return r.routes[id].Epoch })
	return below
}

// Tick does the work that waits for a time. Calling it early is harmless.
func (r *Router) Tick(now time.Duration) {
	r.tick(now, r.review)
	r.publish()
}

// review asks for newer routes: of cells with overdue attempts, and of cells that were last known to be
// moving.
func (r *Router) review() {
	if r.now >= r.reviewAt {
		r.reviewAt = r.now + firstProbeGap
		r.senders.Expire(r.now, r.net.Connected)
		for id, f := range r.attempts.all {
			r.chase(id, f)
		}
		r.attempts.trim()
		for i := range r.routes {
			if route := &r.routes[i]; route.Epoch != 0 && !route.State.Active() {
				r.way.ask(route.Cell)
			}
		}
	}
	if r.attempts.len() > 0 {
		r.wakeAt(r.reviewAt)
	}
}

func (r *Router) chase(id uint64, f *forwarded) {
	switch {
	case r.now >= f.expires:
		r.end(id)
	case f.kept:
	case r.now-f.sent >= minPatience && f.epoch >= r.routes[f.cell].Epoch && r.way.overdue(f.link, f.sent):
		r.way.ask(f.cell)
	}
}

// publish pushes what has changed to the senders, and answers their subscriptions.
func (r *Router) publish() {
	reach, stranded := r.way.reach(), len(r.layout.SiteRouters) > 0 && r.way.collector() == 0
	if reach == msg.Ready {
		r.quietUntil = min(r.quietUntil, r.now)
	}
	if r.now < r.quietUntil {
		r.wakeAt(r.quietUntil)
		return
	}
	if len(r.changed) > cell.Count {
		r.changed = r.knownRoutes()
	}
	tell := func(to []msg.Addr, routes []cell.Route) {
		m := &msg.Routes{Routes: routes, Reach: reach, Stranded: stranded, Age: r.tableAge(), Unchanged: r.unchangedFor(routes)}
		for _, addr := range to {
			r.net.Send(addr, m)
		}
	}
	if len(r.changed) > 0 || reach != r.said || stranded != r.saidStranded {
		tell(r.senders.Push(r.now, r.epochSum), r.changed)
		r.changed, r.said, r.saidStranded = nil, reach, stranded
	}
	for {
		level, differing := r.senders.Due()
		if len(level)+len(differing) == 0 {
			return
		}
		tell(level, nil)
		if len(differing) > 0 {
			tell(differing, r.knownRoutes())
		}
	}
}

func (r *Router) knownRoutes() []cell.Route {
	return slices.DeleteFunc(slices.Clone(r.routes[:]), func(route cell.Route) bool { return route.Epoch == 0 })
}
