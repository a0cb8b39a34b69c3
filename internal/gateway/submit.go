package gateway

import (
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/admission/quota"
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// maybeSubmit passes a request on, unless it has lain unread for too long.
func (c *conn) maybeSubmit(inTurn bool) {
	c.arrived = time.Now()
	switch c.freshness() {
	case fresh:
		c.submit(inTurn)
	case doubtful:
		c.Go(c.awaitClose)
	case stale:
		c.refuseStale()
	case overdue:
		c.respond(errFull)
	}
}

// maybeSubmit passes a request on, unless it is a write whose caller may have gone during a pause.
func (s *stream) maybeSubmit(inTurn bool) {
	c := s.conn
	s.arrived = c.now
	if s.request.Write || driverOf(c.socket).Loop.Behind() {
		s.arrived = c.now.Add(-c.waited)
	}
	if s.request.Write && c.doubt.number != 0 {
		s.arrived, c.held = c.doubtSince, append(c.held, s)
	} else {
		s.submit(inTurn)
	}
}

// submit hands a request to the dispatcher: with the rest of its turn, if it was read in one.
func (x *exchange) submit(inTurn bool) {
	if x.request.Write {
		x.failure = errUnknown
	}
	x.driver = driverOf(x.socket) // A stream's connection may have moved since it began.
	if x.rate > 0 {
		switch x.gateway.limiterOf(x.caller).take(x) {
		case quota.Wait:
			return
		case quota.Refuse:
			x.respond(errRate)
			return
		case quota.Pass:
		}
	}
	if d := x.driver; inTurn {
		d.gathered = append(d.gathered, x)
	} else {
		d.submit(x)
	}
}

// submit passes requests to the dispatcher. Each goes to the goroutine whose step answers it.
func (d *driver) submit(batch ...*exchange) {
	d.Step(func(d *dispatcher, now time.Duration) {
		for _, x := range batch {
			d.fetchCell(x.request.Cell)
		}
		for _, x := range batch {
			switch {
			case d.waited(now, x) >= max(x.request.Timeout, staleAfter): // This gateway is at fault, and not the cell.
				d.queue(ending{exchange: x, failure: errFull})
			case x.reader != nil:
				x.socket.Go(x.serveEvents)
			case x.wantsLongPage():
				d.pages.sort(d.Dispatcher, now, x.request.Cell)
				d.pages.push(now, x)
			default:
				d.hand(now, x, x.request)
			}
		}
	})
}

// hand is called within a step.
func (d *dispatcher) hand(now time.Duration, x *exchange, request route.Request) {
	if last := len(d.vacant) - 1; last >= 0 {
		x.place, d.vacant = d.vacant[last], d.vacant[:last]
		d.owed[x.place-1] = x
	} else {
		d.owed = append(d.owed, x)
		x.place = len(d.owed)
	}
	request.Waited = d.waited(now, x)
	if p := x.safely(func() *problem { d.Submit(now, request, x); return nil }); p != nil {
		d.end(ending{exchange: x, failure: p})
	}
}

func (d *dispatcher) waited(now time.Duration, x *exchange) time.Duration {
	return max(now-x.arrived.Sub(d.gateway.shards.Origin), 0)
}

func (d *dispatcher) owing() int { return len(d.owed) - len(d.vacant) }

// Gone implements route.Caller. After a panic, the dispatcher may ask about a request that has been answered.
func (x *exchange) Gone() bool { return x.place == 0 || x.deserted() }

// Answer implements route.Caller.
func (x *exchange) Answer(a route.Answer) { x.driver.core.end(ending{exchange: x, answer: a}) }

// end is called within a step.
func (d *dispatcher) end(e ending) {
	place := e.exchange.place
	if place == 0 {
		return
	}
	d.owed[place-1], d.vacant = nil, append(d.vacant, place)
	e.exchange.place = 0
	d.pages.release(e.exchange, &e.answer)
	d.queue(e)
}

// queue keeps an ending for the end of the step.
func (d *dispatcher) queue(e ending) {
	if d.ended == nil {
		d.ended = spareEndings.Get().(*endings)
	}
	*d.ended = append(*d.ended, e)
}

// ending is the dispatcher's answer to a request, unless the dispatcher panicked.
type ending struct {
	exchange *exchange
	answer   route.Answer
	failure  *problem
}

type endings []ending

var spareEndings = sync.Pool{New: func() any { return new(endings) }}

// Do answers the callers. It first fetches what Take has not of the batch's memory.
func (all *endings) Do() {
	batch := *all
	for i := range batch {
		prefetch.Value(batch[i].exchange.socket)
		prefetch.Bytes(batch[i].exchange.request.Body)
		prefetch.Bytes(batch[i].exchange.request.Body)
	}
	for i := range batch {
		if i+1 < len(batch) {
			batch[i+1].exchange.fetch()
		}
		batch[i].deliver()
	}
	clear(batch)
	*all = batch[:0]
	spareEndings.Put(all)
}

func (e *ending) deliver() {
	x, p := e.exchange, e.failure
	if p == nil {
		p = x.safely(func() *problem { return x.gateway.report(x, &e.answer) })
	}
	if p == errProvisional {
		x.await()
	} else {
		x.respond(p)
	}
}
