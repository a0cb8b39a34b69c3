package gateway

import (
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/wire"
)

// port is a loop's use of the gateway's connections to the cluster. See wire.Port.
type port interface {
	Read()
	Send(to msg.Addr, m msg.Message)
	Commit()
	Flush()
	EndTurn()
	Lull() time.Duration
}

// driver runs one loop's route.Dispatcher in that loop's turns.
type driver struct {
	gateway *gateway
	loop    *eventloop.Loop
	port    port
	// gathered has the requests of the present turn.
	gathered []*exchange
	counts   counts

	// mu is the loop's own, but for the seldom step of another goroutine, such as a scrape of the metrics.
	mu   sync.Mutex
	core *route.Dispatcher
	// asleep says that the loop is not needed, and hears of no routes.
	asleep  bool
	letters []wire.Letter
	// owed has the requests to which the dispatcher owes an answer. Each knows its place.
	owed  []*exchange
	pages pageWindow
	// ended gathers the present step's answers. They are sent once mu is free.
	ended *endings
}

// BeginTurn takes the stores' replies, and answers their callers.
func (d *driver) BeginTurn() (worked bool) {
	d.port.Read()
	d.with(func(r *route.Dispatcher, now time.Duration) {
		worked = d.receive(now)
		if now >= r.Due() {
			r.Tick(now)
		}
	})
	return worked
}

// receive is called within a step.
func (d *driver) receive(now time.Duration) (some bool) {
	d.letters = d.gateway.inboxes.Take(d.loop.Index(), d.letters)
	for _, l := range d.letters {
		d.core.Receive(now, l.From, l.Message)
	}
	return len(d.letters) > 0
}

// EndTurn sends the requests that the turn has read, in one write to each store.
func (d *driver) EndTurn() {
	if len(d.gathered) > 0 {
		d.submit(d.gathered...)
		clear(d.gathered)
		d.gathered = d.gathered[:0]
	}
	d.port.EndTurn()
}

// Lull implements eventloop.Worker.
func (d *driver) Lull(vacant bool) time.Duration {
	d.mu.Lock()
	defer d.mu.Unlock()
	g := d.gateway
	if vacant && len(d.owed) == 0 && !d.pages.queued() {
		d.asleep = true
		g.inboxes.Close(d.loop.Index())
		return poll.Forever
	}
	if g.inboxes.Waiting(d.loop.Index()) {
		return 0
	}
	rest := max(d.due()-g.now(), 0)
	if d == g.first {
		if links := d.port.Lull(); links != poll.Forever {
			return min(rest, links)
		}
	}
	return rest
}

// with lends the dispatcher to f, and then sends its messages and its answers.
func (d *driver) with(f func(r *route.Dispatcher, now time.Duration)) {
	ended := d.step(f)
	d.port.Flush()
	ended.deliver()
}

func (d *driver) step(f func(r *route.Dispatcher, now time.Duration)) (ended *endings) {
	d.mu.Lock()
	defer d.mu.Unlock()
	now, due := d.gateway.now(), d.due()
	if d.asleep {
		d.awaken(now)
	}
	d.guard(now, f)
	d.guard(now, d.tendPages)
	d.port.Commit()
	if d.due() < due {
		d.loop.Wake()
	}
	ended, d.ended = d.ended, nil
	return ended
}

// guard runs f, and replaces the dispatcher if that panics. What the old dispatcher knew of
// its attempts cannot be trusted, so no write that it held is called refused.
func (d *driver) guard(now time.Duration, f func(r *route.Dispatcher, now time.Duration)) {
	defer node.Survive(d.gateway.log, "routing caused a panic, and starts afresh", func() {
		for len(d.owed) > 0 {
			d.end(ending{exchange: d.owed[0], failure: d.owed[0].failure})
		}
		d.renew(now)
	})
	f(d.core, now)
}

func (d *driver) renew(now time.Duration) {
	g := d.gateway
	net := route.Network{Seed: rand.Uint64(), Loop: d.loop.Index(), Send: d.port.Send, Connected: g.connected, Agree: g.inboxes.Agree}
	if net.Loop == 0 {
		net.Learned = func(sum uint64) { g.log.Debug("routes changed", "epoch_sum", sum) }
	}
	d.core = route.NewDispatcher(now, route.Config{
		Layout: g.config().Layout(g.self), Network: net, Limits: route.DefaultLimits, Lasting: g.lasting, Inquiry: g.app.Inquiry,
	})
}

func (g *gateway) lasting(result []byte) bool {
	// False is always safe, and spares the dispatcher's other requests.
	defer node.Survive(g.log, "the application's Final caused a panic", func() {})
	return g.app.Final(result)
}
