package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// slack is added to the round trip, for the gathering at both ends and a short queue.
	slack = 30 * time.Millisecond
	// firstRoundTrip stands in until one is measured.
	firstRoundTrip = 100 * time.Millisecond
	// A site's senders together may start at startRate requests a second, and each with leastWindow.
	startRate, leastWindow = 500, 3
	// reserve is the part of a window that one cell may not take, and how much more may go free.
	reserve = 0.25
	// longestRest bounds the pause that a window of less than one request imposes. A grant lasts twice as long.
	longestRest = 2 * time.Second
)

// Window bounds what a sender has on its way to one store, or waiting in the next hop's queue.
// Credit returns when that hop takes a request, or answers it, or after a second of silence.
// The zero Window is that of a new connection.
type Window struct {
	// flights are in the order of their ids. Some have ended.
	flights []flight
	// all counts requests, and cells cost.
	all   share
	cells map[cell.ID]*share
	// served is the rate at which credit returns, and roundTrip the least time that it has taken.
	served    meter
	roundTrip time.Duration
	// usualTrip is the mean time that it has lately taken.
	usualTrip time.Duration
	// wait is the delay beyond that which the next hop puts up with.
	wait time.Duration
	// The next hop's clock read clock in a Credit that came at clockAt.
	clockAt time.Duration
	clock   uint32
	// awaited is when credit was first owed since then, or zero.
	awaited time.Duration
	// The flights that were given up unanswered have ids from firstForgotten to lastForgotten. An id between those
	// was last answered at tardyAt. A lower one may have gone by another path.
	firstForgotten, lastForgotten uint64
	tardyAt                       time.Duration
	// size is the most that may be out, as of the last Open.
	size float64
	// free counts the flights that are not charged.
	free float64
	// dither goes evenly over 0 to 1, so that a window of 1.5 has two places half of the time.
	dither float64
}

type flight struct {
	id   uint64
	cell *share
	cost float64
	sent time.Duration
	free bool
}

// share is one window's use, and its grant.
type share struct {
	// out is what is charged for so many requests.
	out, requests float64
	// rate is zero if there is no limit. It holds until expires.
	rate    float64
	expires time.Duration
	// The last request to end cost so much, and did so at ended.
	cost  float64
	ended time.Duration
}

func (s *share) limited(now time.Duration) bool { return s.rate > 0 && now < s.expires }

func (s *share) grant(now time.Duration, rate msg.Rate) {
	s.rate, s.expires = float64(rate)/msg.PerSecond, now+2*longestRest
}

// open reports whether the grant allows another request. A window of less than one request rests between them.
func (s *share) open(now time.Duration, w *Window) bool {
	if !s.limited(now) {
		return true
	}
	if s.out > 0 {
		return s.out+w.dither*s.cost < s.rate*w.span()
	}
	rest := s.cost/s.rate - w.span()
	return (now - s.ended).Seconds() >= min(rest, longestRest.Seconds())*(0.5+w.dither)
}

// Beside returns the Window of a new path that is as long as this one. It need not start large enough for a far store.
func (w *Window) Beside() Window { return Window{roundTrip: w.roundTrip} }

// span is the seconds of a rate that a window holds.
func (w *Window) span() float64 { return (w.trip() + w.wait).Seconds() }

func (w *Window) trip() time.Duration { return cmp.Or(w.roundTrip, firstRoundTrip) + slack }

// most is the window without a grant. It bounds the queues that no receiver has yet seen.
func (w *Window) most(now time.Duration, peers int) float64 {
	first := startRate / float64(max(peers, 1)) * w.trip().Seconds()
	return max(first, w.served.rate(now)*(headroom*w.trip()+w.wait).Seconds(), leastWindow)
}

// Open reports whether a request may be sent, if its cell is open too. peers is how many of the site send this way.
func (w *Window) Open(now time.Duration, peers int) bool {
	for len(w.flights) > 0 {
		if f := &w.flights[0]; f.cell != nil {
			if now-f.sent < memory {
				break
			}
			w.firstForgotten, w.lastForgotten = cmp.Or(w.firstForgotten, f.id), f.id
			w.release(f)
		}
		w.flights = w.flights[1:]
	}
	w.size = w.most(now, peers)
	if w.all.limited(now) {
		w.size = max(w.size, w.all.rate*w.span())
	}
	return w.all.out < w.size && w.all.open(now, w)
}

// OpenFor follows Open, and reports whether a cell has room. One cell always leaves some for the others.
func (w *Window) OpenFor(now time.Duration, id cell.ID) bool {
	c := w.cells[id]
	return c == nil || c.requests+1 <= w.size*(1-reserve) && c.open(now, w)
}

func (w *Window) cell(id cell.ID) *share {
	c := w.cells[id]
	if c == nil {
		if w.cells == nil {
			w.cells = map[cell.ID]*share{}
		}
		c = new(share)
		w.cells[id] = c
	}
	return c
}

// Send follows Open, and takes a request whose id must be the highest so far. It sets WantsCredit,
// unless few are out. Those go free, as only their replies will end them, and a write's may be long in coming.
func (w *Window) Send(now time.Duration, r *msg.Request) {
	f := flight{id: r.ID, cell: w.cell(r.Cell), cost: charge(r.Cost), sent: now}
	f.free = w.free < w.size*reserve && !w.all.limited(now) && !f.cell.limited(now)
	r.WantsCredit, r.Due = !f.free, 0
	// The next hop times the round trip on its own clock. This one only adds the time between, which is kept short.
	age := now - w.clockAt
	if w.clock != 0 && w.roundTrip != 0 && age < 2*longestRest {
		r.Due = w.clock + uint32((age + w.roundTrip).Milliseconds())
	}
	// A read's credit rides with its reply, so asking for the time costs no packet.
	r.WantsCredit = r.WantsCredit || !r.Write && (r.Due == 0 || age > memory)
	if !f.free && w.awaited == 0 {
		w.awaited = now
	}
	w.count(&f, 1)
	w.flights = append(w.flights, f)
	_, w.dither = math.Modf(w.dither + math.Phi)
}

func (w *Window) count(f *flight, n float64) {
	if f.free {
		w.free += n
		return
	}
	w.all.out += n
	f.cell.out, f.cell.requests = f.cell.out+n*f.cost, f.cell.requests+n
}

func (w *Window) release(f *flight) {
	if f.cell != nil {
		w.count(f, -1)
		f.cell = nil
	}
}

// find returns a request's flight, or nil if it has ended.
func (w *Window) find(id uint64) *flight {
	i, found := slices.BinarySearchFunc(w.flights, id, func(f flight, id uint64) int { return cmp.Compare(f.id, id) })
	if !found || w.flights[i].cell == nil {
		return nil
	}
	return &w.flights[i]
}

// Cancel takes back the credit of a request that the next hop could not deliver. That is no sign of its being at work.
func (w *Window) Cancel(id uint64) {
	if f := w.find(id); f != nil {
		w.release(f)
	}
}

// Return takes back a request's credit, if it is still out.
func (w *Window) Return(now time.Duration, id uint64) {
	f := w.find(id)
	w.awaited = 0
	if f != nil {
		w.measure(now, f)
		w.release(f)
	} else if id <= w.lastForgotten && id >= w.firstForgotten {
		w.tardyAt = now
	}
	if w.all.out > 0 {
		w.awaited = now
	}
}

// measure notes how long a flight took.
func (w *Window) measure(now time.Duration, f *flight) {
	took := max(now-f.sent, 1)
	w.roundTrip = min(cmp.Or(w.roundTrip, took), took)
	w.usualTrip += (took - w.usualTrip) / 8
	w.served.add(now, 1)
	w.all.cost, w.all.ended = 1, now
	f.cell.cost, f.cell.ended = f.cost, now
}

// Hear takes credit and grants.
func (w *Window) Hear(now time.Duration, m *msg.Credit) {
	w.all.grant(now, m.Rate)
	w.wait, w.clock, w.clockAt = min(max(m.Wait, 0), memory), m.Clock, now
	for _, t := range m.Taken {
		w.cell(t.Cell).grant(now, t.Rate)
		w.Return(now, t.ID)
	}
}

// Limited reports whether the next hop has said that it is full.
func (w *Window) Limited(now time.Duration) bool { return w.all.limited(now) }

// Delayed reports whether credit takes longer than a full next hop's own queue explains.
func (w *Window) Delayed() bool { return w.usualTrip-w.roundTrip > slack+2*Target }

// Tardy follows Return or Hear, and reports whether that was for a request sent too long ago for the window to
// remember. Such requests take no room and are not measured, so a light load on a thin path shows in no other way.
func (w *Window) Tardy(now time.Duration) bool { return w.lastForgotten != 0 && w.tardyAt == now }

// Stalled reports whether the next hop has stopped taking requests, as a dead one does and a full one does not.
// One that has said that it is full may take longer.
func (w *Window) Stalled(now time.Duration) bool {
	patience := StaleWait
	if w.all.limited(now) {
		patience = memory
	}
	return w.awaited != 0 && now-w.awaited >= patience
}
