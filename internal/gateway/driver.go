package gateway

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/route"
)

// driver shares a route.Router between goroutines, and gives it the time.
type driver struct {
	// origin starts the router's clock. A gateway times no lease, so Go's own
	// clock will do, and it is read without a system call.
	origin time.Time
	timer  *time.Timer
	send   func(to msg.Addr, m msg.Message)

	mu     sync.Mutex
	router *route.Router
	// armed is when timer fires.
	armed time.Duration
	// outbox has what the router has sent in the present step.
	outbox []packet
}

type packet struct {
	to msg.Addr
	m  msg.Message
}

func newDriver(cfg route.Config) *driver {
	d := &driver{origin: time.Now(), timer: time.NewTimer(0), send: cfg.Send}
	cfg.Send = func(to msg.Addr, m msg.Message) { d.outbox = append(d.outbox, packet{to, m}) }
	d.router = route.New(0, cfg)
	return d
}

// start runs the router's ticks until stop is called.
func (d *driver) start() (stop func()) {
	quit := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			select {
			case <-quit:
				return
			case <-d.timer.C:
				d.with(func(r *route.Router, now time.Duration) {
					d.armed = now + time.Hour
					r.Tick(now)
				})
			}
		}
	})
	return func() {
		close(quit)
		wg.Wait()
	}
}

// with lends the router to f. Its messages leave once the lock is free, since a
// send may make a system call that takes many times as long as the step.
func (d *driver) with(f func(r *route.Router, now time.Duration)) {
	var room [2]packet
	for _, p := range d.step(f, room[:0]) {
		d.send(p.to, p.m)
	}
}

// step touches the timer only if f brought the next tick forward, which a
// request seldom does.
func (d *driver) step(f func(r *route.Router, now time.Duration), sent []packet) []packet {
	d.mu.Lock()
	defer d.mu.Unlock()
	now := time.Since(d.origin)
	f(d.router, now)
	if due := d.router.Due(); due < d.armed {
		d.armed = due
		d.timer.Reset(due - now)
	}
	sent = append(sent, d.outbox...)
	clear(d.outbox)
	d.outbox = d.outbox[:0]
	return sent
}

func (d *driver) receive(from msg.Addr, batch []msg.Message) {
	d.with(func(r *route.Router, now time.Duration) {
		for _, m := range batch {
			r.Receive(now, from, m)
		}
	})
}

// call submits a request on behalf of a connection, and waits for its answer.
func (d *driver) call(req route.Request, c *conn) route.Answer {
	d.with(func(r *route.Router, now time.Duration) { r.Submit(now, req, c) })
	return <-c.answers
}

func (d *driver) ready() (ready bool) {
	d.with(func(r *route.Router, _ time.Duration) { ready = r.Ready() })
	return ready
}

func (d *driver) routes() (routes [cell.Count]cell.Route) {
	d.with(func(r *route.Router, _ time.Duration) {
		for i := range routes {
			routes[i] = r.Route(cell.ID(i))
			routes[i].Cell = cell.ID(i)
		}
	})
	return routes
}

func (d *driver) stats() (s route.Stats) {
	d.with(func(r *route.Router, _ time.Duration) { s = r.Stats() })
	return s
}
