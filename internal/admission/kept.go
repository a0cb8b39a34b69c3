package admission

import (
	"bytes"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// A burst is kept back for up to longestKept. If there is more, the path is full, and only briefKept's worth is.
	longestKept, briefKept = 450 * time.Millisecond, 40 * time.Millisecond
	// One request in floorEvery is taken from the lowest class, so that none is shut out.
	floorEvery = 8
)

// kept has the requests for which a Path has no room yet. Cells take turns, and higher classes go first.
type kept struct {
	lanes      [msg.Classes]Lines[Arrival]
	size       int
	taken      uint64
	reviewedAt time.Duration
	// fullUntil is when the path stops counting as full, unless more is refused.
	fullUntil time.Duration
	// More than a burst has been kept since overAt, unless that is zero. overSize is the least that there has been since.
	overAt   time.Duration
	overSize int
	// hurriedUntil is a while after a caller last declared less than the default patience.
	hurriedUntil time.Duration
}

// Kept is the number of requests that are kept back. While there are any, call Review and Next at each tick.
func (p *Path) Kept() int { return p.size }

// Full reports whether requests are being refused for the path's sake.
func (p *Path) Full(now time.Duration) bool { return now < p.fullUntil && p.answers(now) }

// Relieve says that the path has room again, so that it must fill afresh to be full.
func (p *Path) Relieve() { p.fullUntil, p.tightUntil = 0, 0 }

// Offer reports whether a request is to be sent now. If not, a copy is kept back.
func (p *Path) Offer(now time.Duration, r *msg.Request) bool {
	if r.Patience > 0 && r.Patience < DefaultPatience {
		p.hurriedUntil = now + calmTime
	}
	if p.size == 0 && p.hasRoom(now) || !r.Opened { // Nothing may delay the end of a failover.
		p.sent++
		return true
	}
	kept := *r
	kept.Body = bytes.Clone(r.Body)
	l := &p.lanes[r.Class()]
	l.push(l.line(lineKey{r.Cell, r.Party.Tenant}), Arrival{Request: &kept, At: now}.entry())
	p.size++
	return false
}

// Bypass counts a request that is sent whatever the room.
func (p *Path) Bypass() { p.sent++ }

// Next returns a request that was kept back and is to be sent now, or nil.
func (p *Path) Next(now time.Duration) *msg.Request {
	if p.size == 0 || !p.hasRoom(now) {
		return nil
	}
	class := msg.Classes - 1
	p.taken++
	if p.taken%floorEvery == 0 {
		class = msg.Class(p.taken / floorEvery % uint64(class))
	}
	for p.lanes[class].size == 0 {
		class = (class + msg.Classes - 1) % msg.Classes
	}
	order := OldestFirst
	if p.Full(now) && class != msg.ClassPatientWrite {
		order = NewestFirst // The oldest are about to be refused, and have the least time left.
	}
	a, _ := p.lanes[class].Pop(func(cell.ID, time.Duration) Order { return order })
	p.size, p.sent = p.size-1, p.sent+1
	a.Request.Timeout -= now - a.At
	return a.Request
}

// Review takes out the requests that will not be sent in time. It returns what their next hop would have said
// of those, and of the ones that have now waited for LongWait.
func (p *Path) Review(now time.Duration) (replies []*msg.Reply) {
	say := func(a Arrival, status msg.Status) {
		replies = append(replies, a.reply(status))
	}
	before, refusal := p.size, msg.Overloaded
	refuse := func(a Arrival) {
		p.size--
		say(a, refusal)
	}
	full := p.Full(now) || p.filling(now)
	if !full && now-p.heardAt >= LongWait {
		refusal = msg.Unavailable // A path that has stopped is not overloaded.
	}
	for class := range p.lanes {
		l := &p.lanes[class]
		if full && msg.Class(class) == msg.ClassPatientWrite {
			l.Trim(p.burst(now), refuse)
		} else if full {
			l.Trim(p.worth(briefKept)+leastBacklog, refuse)
		}
		l.Sweep(func(a Arrival, at time.Duration) bool {
			late := now >= Deadline(at, a.Request.Timeout/2) // The rest of its way takes time too.
			if late {
				refuse(a)
			} else if refusal == msg.Overloaded && p.reviewedAt < at+LongWait && at+LongWait <= now {
				say(a, msg.Queued)
			}
			return late
		})
	}
	if p.size < before && now < p.queuedUntil {
		p.fullUntil = now + calmTime
		p.tighten(now)
	}
	p.reviewedAt = now
	return replies
}

// filling reports whether more than a burst is kept back, and that goes on growing. What a pause leaves may be as much, but shrinks.
// Only the time between late pongs counts, since a path that waits for a lost packet is not full.
func (p *Path) filling(now time.Duration) bool {
	switch {
	case now >= p.queuedUntil || p.delay < leastDelay && !p.flooded || p.size <= p.burst(now):
		p.overAt = 0
		return false
	case p.overAt == 0 || p.size < p.overSize:
		p.overAt, p.overSize = now, p.size
	}
	const slowest = 10 // Growth by under a tenth of the rate may be another sender's gain.
	since := p.heardAt - p.overAt
	return since >= 3*p.allowance(now) && p.size > min(p.overSize+p.burst(now)/3+p.worth(since/slowest), 3*p.burst(now))
}

func (p *Path) worth(d time.Duration) int { return int(p.rate * d.Seconds()) }

func (p *Path) burst(now time.Duration) int {
	wait := longestKept + 2*p.allowance(now)
	burst := int(max(p.rate, p.usual)*wait.Seconds()) + pingRequests
	if p.sent-p.read >= p.ceiling() { // The rate may show only that the burst has just begun.
		return max(burst, overdueFactor*leastFlood)
	}
	return burst
}
