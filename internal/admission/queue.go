package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// SweepGap is how often the waits of queued requests are looked over.
	SweepGap = 25 * time.Millisecond
	// bandTurn is how long the band takes to go round, and so about the longest that one key is refused.
	bandTurn = 25600 * time.Millisecond
	// answerTime is how long before its timeout a request is refused, so that the refusal still finds its caller.
	answerTime = 100 * time.Millisecond
	// LongWait is the wait after which a sender is told that its request is queued. It would otherwise send it again.
	LongWait = 400 * time.Millisecond

	// hotShare is a hot cell's floor. It is small, so that its writes do not crowd out the others' reads.
	hotShare = 0.01

	// A Queue holds maxCellRequests of one class for a cell, and maxBytes in all.
	maxCellRequests, maxBytes = 1 << 14, 64 << 20
	// overheadBytes is what a queued request takes beyond its body.
	overheadBytes = 192
)

// shortWait is all that a request may wait while others like it are shed. After a third of that, the newest go first.
const shortWait = 250 * time.Millisecond

// Deadline returns when to refuse a request that came at a time, and is still waiting.
func Deadline(at, timeout time.Duration) time.Duration {
	timeout = min(max(timeout, 0), time.Hour)
	return at + max(timeout-answerTime, timeout/2)
}

// Arrival is a request, with its sender and the time at which it reached the store.
type Arrival struct {
	From    msg.Addr
	Request *msg.Request
	At      time.Duration
}

func (a Arrival) bytes() int { return len(a.Request.Body) + overheadBytes }

// Queue holds the requests for one of a store's workers. Through a burst it serves each cell's in order, and refuses none.
// In an overload it keeps them only briefly.
//
// In each turn its worker calls Push for what has come, then Shedder.Consult and Sweep, and then Pop for as long as it
// has time. Every reply goes through Stamp. The zero Queue is ready for use.
type Queue struct {
	lanes [msg.Classes]lane
	bytes int
	// clock is the virtual time of the lane that was last served.
	clock   float64
	sweptAt time.Duration

	// These are counted for the next Consult.
	pushed     []*msg.Request
	writes     int
	overflowed bool

	// These are set by Consult. room is how many writes may be taken.
	now      time.Duration
	room     int
	band     *[msg.Classes]widths
	standing *standing
}

// lane has the requests of one class.
type lane struct {
	Lines[Arrival]
	// clock is its virtual time: the cost that it has been served, over its share.
	clock float64
	// fresh is the cost that has been pushed since the last Consult, and served what has been popped.
	fresh, served int
}

// Len is the number of requests.
func (q *Queue) Len() (n int) {
	for class := range q.lanes {
		n += q.lanes[class].size
	}
	return n
}

// Push adds a request, and reports whether there was room.
func (q *Queue) Push(at time.Duration, from msg.Addr, r *msg.Request) bool {
	a, l := Arrival{from, r, at}, &q.lanes[r.Class()]
	q.pushed = append(q.pushed, r)
	if l.lenOf(r.Cell) >= maxCellRequests || q.bytes > maxBytes {
		q.overflowed = true
		return false
	}
	l.Push(at, r.Cell, r.Cost, a)
	l.clock, l.fresh, q.bytes = max(l.clock, q.clock), l.fresh+charge(r.Cost), q.bytes+a.bytes()
	return true
}

func (q *Queue) sheds(class msg.Class, id cell.ID) bool {
	return q.band != nil && (q.band[class].all > 0 || q.band[class].hot[id] > 0)
}

// next returns the class whose turn it is.
func (q *Queue) next() (next msg.Class, ok bool) {
	for class := range msg.Classes {
		l := &q.lanes[class]
		if l.size > 0 && (class != msg.ClassWrite || q.writes < q.room) && (!ok || l.clock <= q.lanes[next].clock) {
			next, ok = class, true
		}
	}
	return next, ok
}

// Ready reports whether Pop would return a request.
func (q *Queue) Ready() bool {
	_, ok := q.next()
	return ok
}

// Pop takes the next request to serve. Writes wait while too many are uncommitted.
func (q *Queue) Pop() (Arrival, bool) {
	class, ok := q.next()
	if !ok {
		return Arrival{}, false
	}
	l := &q.lanes[class]
	a, _ := l.Pop(func(id cell.ID, oldest time.Duration) Order {
		if q.now-oldest > shortWait/3 && q.sheds(class, id) {
			return NewestFirst
		}
		return OldestFirst
	})
	cost, share := charge(a.Request.Cost), 1.0
	if q.band != nil {
		share = floors[class]
		if q.band[class].hot[a.Request.Cell] > 0 {
			share = hotShare
		}
	}
	q.clock, q.bytes = l.clock, q.bytes-a.bytes()
	l.clock, l.served = l.clock+float64(cost)/share, l.served+cost
	if class == msg.ClassWrite {
		q.writes++
	}
	return a, true
}

// Sweep refuses what has waited too long.
func (q *Queue) Sweep(send func(msg.Addr, msg.Message)) {
	if q.now-q.sweptAt < SweepGap {
		return
	}
	for class := range q.lanes {
		q.lanes[class].Sweep(func(a Arrival, at time.Duration) bool {
			r := a.Request
			if q.now >= Deadline(at, r.Timeout) || q.now-at > shortWait && at < q.sweptAt && q.sheds(r.Class(), r.Cell) {
				q.bytes -= a.bytes()
				send(a.From, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Overloaded})
				return true
			}
			if q.sweptAt < at+LongWait && at+LongWait <= q.now {
				send(a.From, &msg.Reply{ID: r.ID, Cell: r.Cell, Status: msg.Queued})
			}
			return false
		})
	}
	q.sweptAt = q.now
}

// Stamp gives a reply the band.
func (q *Queue) Stamp(r *msg.Reply) {
	r.Banded = true
	if q.band == nil {
		return
	}
	for class := range q.band {
		r.Band.All[class], r.Band.Hot[class] = q.band[class].all, q.band[class].hot[r.Cell]
	}
	if r.Band != (msg.Band{}) {
		r.Band.Start = uint8(q.now / (bandTurn / 256))
	}
}
