package gateway

import (
	"log/slog"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

// sender starts messages on their way, by the time that Flush returns.
type sender interface {
	Send(to msg.Addr, m msg.Message)
	Flush()
}

// sendFunc is a sender that keeps nothing back.
type sendFunc func(to msg.Addr, m msg.Message)

func (f sendFunc) Send(to msg.Addr, m msg.Message) { f(to, m) }
func (sendFunc) Flush()                            {}

// driver shares a route.Dispatcher between goroutines, and gives it the time.
type driver struct {
	// origin starts the dispatcher's clock. A gateway times no lease, so Go's own
	// clock will do, and it is read without a system call.
	origin time.Time
	timer  *time.Timer
	direct sendFunc

	log *slog.Logger

	mu   sync.Mutex
	cfg  route.Config
	core *route.Dispatcher
	// owed has the requests to which the dispatcher owes an answer. Each knows its place.
	owed  []*exchange
	pages pageWindow
	// armed is when timer fires.
	armed time.Duration
	// effects gathers those of the present step.
	effects *effects
}

// effects are what a step of the dispatcher has sent and answered. They are carried
// out once the lock is free, since their system calls take far longer than the step.
type effects struct {
	packets []packet
	answers []ending
}

var spareEffects = sync.Pool{New: func() any { return new(effects) }}

type packet struct {
	to msg.Addr
	m  msg.Message
}

// ending is the dispatcher's answer to a request, unless the dispatcher panicked.
type ending struct {
	conn    *exchange
	answer  route.Answer
	failure *problem
}

func (e *ending) deliver() {
	x, p := e.conn, e.failure
	if p == nil {
		p = x.safely(func() *problem { return x.gateway.report(x, &e.answer) })
	}
	if p == errProvisional {
		x.await(e.answer)
	} else {
		x.respond(p)
	}
}

func newDriver(cfg route.Config, log *slog.Logger) *driver {
	d := &driver{origin: time.Now(), timer: time.NewTimer(0), direct: cfg.Send, log: log}
	cfg.Send = func(to msg.Addr, m msg.Message) { d.effects.packets = append(d.effects.packets, packet{to, m}) }
	d.cfg, d.pages.entryBytes = cfg, usualEntryBytes
	d.renew(0)
	return d
}

func (d *driver) renew(now time.Duration) {
	d.cfg.Seed = rand.Uint64()
	d.core = route.NewDispatcher(now, d.cfg)
}

// guard runs f, and replaces the dispatcher if that panics. What the old dispatcher knew of
// its attempts cannot be trusted, so no write that it held is called refused.
func (d *driver) guard(now time.Duration, f func(r *route.Dispatcher, now time.Duration)) {
	defer node.Survive(d.log, "routing caused a panic, and starts afresh", func() {
		for len(d.owed) > 0 {
			d.end(ending{conn: d.owed[0], failure: d.owed[0].failure})
		}
		d.renew(now)
	})
	f(d.core, now)
}

func (d *driver) setLayout(layout route.Layout) {
	d.with(func(r *route.Dispatcher, _ time.Duration) {
		d.cfg.Layout = layout
		r.SetLayout(layout)
	})
}

func (d *driver) disconnected(peer cell.NodeID) {
	d.with(func(r *route.Dispatcher, now time.Duration) { r.Disconnected(now, peer) })
}

func (d *driver) collector() (id cell.NodeID) {
	d.with(func(r *route.Dispatcher, _ time.Duration) { id = r.Collector() })
	return id
}

// start runs the dispatcher's ticks until stop is called.
func (d *driver) start() (stop func()) {
	quit := make(chan struct{})
	var wg sync.WaitGroup
	wg.Go(func() {
		for {
			select {
			case <-quit:
				return
			case <-d.timer.C:
				d.with(func(r *route.Dispatcher, now time.Duration) {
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

// with lends the dispatcher to f, and then carries out the effects.
func (d *driver) with(f func(r *route.Dispatcher, now time.Duration)) { d.step(f).perform(d.direct) }

// step touches the timer only if f brought the next tick forward, which a
// request seldom does.
func (d *driver) step(f func(r *route.Dispatcher, now time.Duration)) *effects {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.effects = spareEffects.Get().(*effects)
	now := time.Since(d.origin)
	d.guard(now, f)
	d.guard(now, d.tendPages)
	if due := d.due(); due < d.armed {
		d.armed = due
		d.timer.Reset(due - now)
	}
	return d.effects
}

func (e *effects) perform(out sender) {
	for _, p := range e.packets {
		out.Send(p.to, p.m)
	}
	out.Flush()
	for i := range e.answers {
		prefetch.Value(e.answers[i].conn)
	}
	for i := range e.answers {
		prefetch.Value(e.answers[i].conn.socket)
		prefetch.Bytes(e.answers[i].conn.request.Body)
	}
	threads.Share(len(e.answers), portion, func(i int) { e.answers[i].deliver() })
	clear(e.packets)
	clear(e.answers)
	e.packets, e.answers = e.packets[:0], e.answers[:0]
	spareEffects.Put(e)
}

func (d *driver) receive(from msg.Addr, batch []msg.Message) {
	d.with(func(r *route.Dispatcher, now time.Duration) {
		for _, m := range batch {
			r.Receive(now, from, m)
		}
	})
}

// submit passes requests to the dispatcher. Each goes to
// the goroutine whose step answers it.
func (d *driver) submit(out sender, batch ...*exchange) {
	d.step(func(r *route.Dispatcher, now time.Duration) {
		for _, x := range batch {
			if x.wantsLongPage() {
				d.pages.sort(r, now, x.request.Cell)
				d.pages.push(now, x)
			} else {
				d.hand(r, now, x, x.request)
			}
		}
	}).perform(out)
}

// hand is called within a step.
func (d *driver) hand(r *route.Dispatcher, now time.Duration, x *exchange, request route.Request) {
	d.owed = append(d.owed, x)
	x.place = len(d.owed)
	request.Waited = max(now-x.arrived.Sub(d.origin), 0)
	if p := x.safely(func() *problem { r.Submit(now, request, x); return nil }); p != nil {
		d.end(ending{conn: x, failure: p})
	}
}

// Answer implements route.Caller.
func (x *exchange) Answer(a route.Answer) { x.gateway.driver.end(ending{conn: x, answer: a}) }

// end is called within a step.
func (d *driver) end(e ending) {
	place, last := e.conn.place, len(d.owed)-1
	if place == 0 {
		return
	}
	d.owed[place-1], d.owed[last].place = d.owed[last], place
	d.owed[last], d.owed = nil, d.owed[:last]
	e.conn.place = 0
	d.pages.release(e.conn, &e.answer)
	d.effects.answers = append(d.effects.answers, e)
}

func (d *driver) ready() (ready bool) {
	d.with(func(r *route.Dispatcher, _ time.Duration) { ready = r.Ready() })
	return ready
}

func (d *driver) hostDelay() (delay time.Duration) {
	d.with(func(r *route.Dispatcher, now time.Duration) { delay = r.HostDelay(now) })
	return delay
}

func (d *driver) routes() (routes [cell.Count]cell.Route) {
	d.with(func(r *route.Dispatcher, _ time.Duration) {
		for i := range routes {
			routes[i] = r.Route(cell.ID(i))
			routes[i].Cell = cell.ID(i)
		}
	})
	return routes
}

func (d *driver) stats() (s route.Stats) {
	d.with(func(r *route.Dispatcher, _ time.Duration) { s = r.Stats() })
	return s
}
