package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// A path is pinged once in pingGap at most, and only after pingRequests, unless slowPingGap has passed.
	pingGap, slowPingGap, pingRequests = 25 * time.Millisecond, 250 * time.Millisecond, 8
	// Lateness is the delay from which a path is late.
	Lateness = 70 * time.Millisecond
	// pathBurst is the longest queue that a path may be expected to have. One that is measured may be half as long.
	pathBurst = 900 * time.Millisecond
	// leastBacklog is how many requests a full path may hold beyond its time's worth. It draws the senders' shares level.
	leastBacklog = 2
	// One request in floorEvery is judged as if it were a write, so that no class is shut out.
	floorEvery = 16
)

// pathWaits has the queue behind which each class is refused, once a path is full.
var pathWaits = [msg.Classes]time.Duration{msg.ClassPage: 60 * time.Millisecond, msg.ClassRead: 80 * time.Millisecond, msg.ClassWrite: 120 * time.Millisecond}

// Path is a sender's view of its way to one next hop. A queue there, in a full router's sockets or a thin link's buffers,
// is served in order however long it grows. So a sender measures it with pings, and refuses what would only lengthen it.
// The zero Path is ready for use.
type Path struct {
	// sent counts the requests, pinged those before the last ping, and read those that the next hop is known to have read.
	sent, pinged, read uint64
	// rate is how many it reads in a second.
	rate float64
	// The last ping left at pingedAt, and the last pong came at heardAt. Pings have been unanswered since about owedSince, unless that is zero.
	pingedAt, heardAt, owedSince time.Duration
	// base is the round trip with no queue, and delay what the last took beyond that.
	base, delay time.Duration
	// late is the first of the latest pongs that have all been late, if the last was.
	late struct {
		at, delay     time.Duration
		read, backlog uint64
	}

	// fullUntil is when the path stops counting as full, unless more is refused.
	fullUntil time.Duration
	judged    uint64
	// peak is the best rate since it became full, and was last nearly reached at peakAt.
	peak   float64
	peakAt time.Duration
}

// Sent counts a request.
func (p *Path) Sent() { p.sent++ }

// PingDue reports whether a ping should follow the last request.
func (p *Path) PingDue(now time.Duration) bool {
	since, requests := now-p.pingedAt, p.sent-p.pinged
	return since >= pingGap && (requests >= pingRequests || requests > 0 && p.Full(now)) || since >= slowPingGap && requests > 1
}

// Ping returns a ping, which must be sent.
func (p *Path) Ping(now time.Duration) *msg.Ping {
	p.pinged, p.pingedAt = p.sent, now
	if p.owedSince == 0 {
		p.owedSince = now
	}
	return &msg.Ping{Echo: msg.Pong{Sent: now, Count: p.sent, Full: p.Full(now)}}
}

// Hear takes a pong.
func (p *Path) Hear(now time.Duration, m *msg.Pong) {
	if m.Count < p.read || m.Count > p.sent || m.Sent > p.pingedAt {
		return // It was overtaken, or is for an earlier life of the sender.
	}
	trip := now - m.Sent
	if p.heardAt == 0 || trip < p.base {
		p.base = trip
	}
	p.rate = intervalOf(now-p.heardAt, rateTime).smooth(p.rate, float64(m.Count-p.read))
	p.read, p.heardAt, p.delay, p.owedSince = m.Count, now, trip-p.base, 0
	if m.Sent < p.pingedAt {
		p.owedSince = m.Sent
	}
	switch {
	case p.delay < Lateness && !p.Full(now):
		p.late.at = 0
	case p.late.at == 0:
		p.late.at, p.late.delay, p.late.read, p.late.backlog = now, p.delay, p.read, p.sent-p.read
	case p.Full(now):
		p.checkDistance(now)
	case p.filling(now), m.Full:
		p.fullUntil, p.peak, p.peakAt = now+calmTime, p.rate, now
	}
}

// filling reports whether a late path's delay and backlog are growing, and it holds more than a burst.
func (p *Path) filling(now time.Duration) bool {
	p.late.delay, p.late.backlog = min(p.late.delay, p.delay), min(p.late.backlog, p.sent-p.read)
	if now-p.late.at < step || p.delay < p.late.delay+Lateness {
		return false
	}
	p.rate = max(p.rate, float64(p.read-p.late.read)/(now-p.late.at).Seconds())
	grown := p.holds(pathBurst/4-p.base, float64(p.late.backlog+pingRequests))
	return grown && (p.delay > pathBurst/2 || p.holds(pathBurst, pingRequests))
}

// checkDistance takes the delay for distance if sending half as much has not ended it. The route has then
// grown longer, or the next hop waits for a core, and to send less still would not help.
func (p *Path) checkDistance(now time.Duration) {
	p.peak = max(p.peak, p.rate)
	if p.rate > p.peak/2 || p.delay < Lateness {
		p.peakAt = now
	} else if now-p.peakAt > calmTime+2*p.delay {
		p.base, p.delay, p.peak = p.base+p.delay, 0, p.rate
	}
}

// holds reports whether a request would now wait in the path for so long, and behind so many more.
func (p *Path) holds(wait time.Duration, more float64) bool {
	return float64(p.sent-p.read) >= p.rate*(p.base+pingGap+wait).Seconds()+more
}

// Full reports whether requests are being refused for the path's sake. One that has fallen silent is not full, but broken.
func (p *Path) Full(now time.Duration) bool { return now < p.fullUntil && p.answers(now) }

func (p *Path) answers(now time.Duration) bool { return now-p.heardAt < calmTime }

// Admit reports whether a new request may be sent.
func (p *Path) Admit(now time.Duration, class msg.Class) bool {
	if !p.Full(now) {
		return true
	}
	p.judged++
	if p.judged%floorEvery == 0 {
		class = msg.ClassWrite
	}
	if !p.holds(pathWaits[class], leastBacklog) {
		return true
	}
	p.fullUntil = now + calmTime
	return false
}

// Relieve says that some of its load has been moved to another path, so its backlog must grow afresh for it to be full.
func (p *Path) Relieve() { p.fullUntil, p.late.backlog = 0, p.sent-p.read }

// LateFor returns how long the path has been late while it went on answering, or zero.
func (p *Path) LateFor(now time.Duration) time.Duration {
	if p.late.at == 0 || !p.answers(now) {
		return 0
	}
	return now - p.late.at
}

// RoundTrip is that of the last ping to be answered.
func (p *Path) RoundTrip() time.Duration { return p.base + p.delay }

// Lag returns about how long overdue the oldest unanswered ping is.
func (p *Path) Lag(now time.Duration) time.Duration {
	if p.owedSince == 0 {
		return 0
	}
	return now - p.owedSince - p.base
}
