package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// A path is pinged once in pingGap at most, and only after pingRequests, unless slowPingGap has passed.
	pingGap, slowPingGap, pingRequests = 25 * time.Millisecond, 250 * time.Millisecond, 8
	// A path is delayed from leastDelay, and late from Lateness.
	leastDelay, Lateness = 20 * time.Millisecond, 70 * time.Millisecond

	// A path whose delay has been seen to grow may hold storeWait of requests, or on the way to a router,
	// routerWait. That is less, or a full router would take its own delay for that of its paths.
	storeWait, routerWait = 80 * time.Millisecond, 20 * time.Millisecond
	// A few large senders may still fill a router for batchWait, which it needs to gather whole batches.
	// One whose batches are well over smallBatch has two: one that is being read, and the next.
	batchWait, smallBatch = 60 * time.Millisecond, 64
	// One whose pong is only overdue may hold overdueFactor times as much.
	overdueFactor = 4
	// A router has no queue from which to refuse. So even one that seems well is sent only floodWait's worth
	// unread, and leastFlood more. Pings are then so close that one which keeps up never holds its sender back.
	floodWait, leastFlood = 40 * time.Millisecond, 1024
	// spareRate is added to a sender's, so that one with few requests is not held down by a delay that is no queue.
	spareRate = 50
	// leastBacklog is how many requests it may hold beyond its time's worth.
	leastBacklog = 1
)

// Path is a sender's view of its way to one next hop. A queue there, in a full router's sockets or a thin link's buffers,
// is served in order however long it grows. So a sender measures it with pings, and keeps back what would only lengthen it.
type Path struct {
	// ToRouter says that the next hop is a router.
	ToRouter bool
	// OwnDelay, if set, returns how much of a round trip may have been spent in the sender. That is no queue in the path,
	// and a sender that is short of time would only lose more by keeping requests back.
	OwnDelay func() time.Duration

	// sent counts the requests, pinged those before the last ping, and read those that the next hop is known to have read.
	sent, pinged, read uint64
	// rate is how many it reads in a second. usual looks further back, and was last nearly reached at usualAt.
	rate, usual float64
	usualAt     time.Duration
	// fair is the mean rate of the senders that would send more, or zero.
	fair float64
	// The last ping left at pingedAt, and the last pong came at heardAt. Pings have been unanswered since about owedSince, unless that is zero.
	pingedAt, heardAt, owedSince time.Duration
	// base is the round trip with no queue, and delay what the last took beyond that.
	base, delay time.Duration
	// distance is the least delay since there was last none. A queue builds up, so a delay that comes all at once is no queue.
	distance time.Duration
	// Pongs have been late since lateSince, unless that is zero. The path counts as having a queue until queuedUntil,
	// and as full for some sender until tightUntil.
	lateSince, queuedUntil, tightUntil time.Duration
	// busyUntil is a while after a store last said that it was busy.
	busyUntil time.Duration
	// flooded says that at the last pong, more was kept back than the empty path could take. However prompt that was, it may be filling.
	flooded bool

	kept
}

// PingDue reports whether a ping should follow the last request.
func (p *Path) PingDue(now time.Duration) bool {
	since, requests := now-p.pingedAt, p.sent-p.pinged
	return requests >= p.ceiling()/4 || since >= pingGap && (requests >= pingRequests || requests > 0 && now < p.queuedUntil) ||
		since >= slowPingGap && (requests > 1 || p.Kept() > 0)
}

// Ping returns a ping, which must be sent.
func (p *Path) Ping(now time.Duration) *msg.Ping {
	p.pinged, p.pingedAt = p.sent, now
	if p.owedSince == 0 {
		p.owedSince = now
	}
	m := &msg.Ping{Echo: msg.Pong{Sent: now, Count: p.sent, Full: p.Full(now)}, Delay: p.delay}
	if p.Kept() > 0 {
		m.Echo.Rate = uint32(p.rate)
	}
	return m
}

// Hear takes a pong.
func (p *Path) Hear(now time.Duration, m *msg.Pong) {
	if m.Count < p.read || m.Count > p.sent || m.Sent > p.pingedAt {
		return // It was overtaken, or is for an earlier life of the sender.
	}
	trip, read := now-m.Sent, float64(m.Count-p.read)
	if p.heardAt == 0 || trip < p.base {
		p.base = trip
	}
	delay := max(trip-p.base-p.ownDelay(), 0)
	if delay < p.distance || p.delay < leastDelay && now >= p.queuedUntil {
		p.distance = delay
	}
	p.rate = intervalOf(now-p.heardAt, rateTime).smooth(p.rate, read)
	p.usual = intervalOf(now-p.heardAt, usualTime).smooth(p.usual, read)
	p.read, p.heardAt, p.delay, p.owedSince = m.Count, now, delay, 0
	if m.Sent < p.pingedAt {
		p.owedSince = min(m.Sent+pingGap, p.pingedAt)
	}
	p.flooded = uint64(p.Kept()) > p.ceiling()
	switch {
	case m.Full && p.delay >= leastDelay:
		p.tighten(now)
	case p.delay >= p.distance+Lateness || p.flooded:
		p.queuedUntil = now + calmTime
	case p.delay < leastDelay && now >= p.tightUntil:
		p.queuedUntil = 0 // A queue would have lasted.
	}
	if p.delay < leastDelay && p.Kept() == 0 {
		p.Relieve()
	}
	if m.Busy {
		p.Relieve()
		p.queuedUntil, p.busyUntil = 0, now+calmTime
	}
	p.fair = float64(m.Rate)
	p.checkDistance(now)
	if p.delay < Lateness && p.Kept() == 0 {
		p.lateSince = 0
	} else if p.lateSince == 0 {
		p.lateSince = now
	}
}

func (p *Path) tighten(now time.Duration) {
	if now >= p.tightUntil {
		p.distance = 0 // Senders that had measured different ones would get very different shares.
	}
	p.queuedUntil, p.tightUntil = now+calmTime, now+calmTime
}

// checkDistance takes the delay for distance if sending half as much has not ended it. The route has then
// grown longer, or the next hop waits for a core, and to send less still would not help.
func (p *Path) checkDistance(now time.Duration) {
	if p.rate > p.usual/2 || p.Kept() == 0 {
		p.usualAt = now
	} else if now-p.usualAt > calmTime+2*p.delay {
		p.distance, p.usualAt = p.delay, now
	}
}

// hasRoom reports whether a request would wait only briefly in the path. One that has fallen silent has no
// more room than before, since its next hop may only be paused, and would be buried as it woke.
func (p *Path) hasRoom(now time.Duration) bool {
	if p.heardAt == 0 || now < p.busyUntil {
		return true
	}
	if p.sent-p.read >= p.ceiling() {
		return false
	}
	if p.flooded && now >= p.tightUntil || now >= p.queuedUntil && p.Lag(now) < p.distance+leastDelay {
		return true
	}
	distance := p.distance + p.ownDelay()
	if p.ToRouter { // It is near, so a long delay was its own pause.
		distance = min(distance, storeWait)
	}
	travel, wait := (p.base + distance + pingGap).Seconds(), p.allowance(now).Seconds()
	if now < p.tightUntil { // Equal places in the queue make for equal shares.
		fair := cmp.Or(p.fair, p.rate)
		places := (fair+spareRate)*wait + leastBacklog
		if now >= p.hurriedUntil {
			places = max(places, fair*batchWait.Seconds(), 2*max(fair, p.usual)*batchWait.Seconds()-smallBatch)
		}
		return float64(p.sent-p.read) < p.rate*travel+places
	}
	rate := (p.rate + p.usual) / 2
	return float64(p.sent-p.read) < rate*travel+max(rate, p.fair)*overdueFactor*wait+pingRequests/2
}

// ceiling is the most that the path may hold. It leans on the usual rate, since a full router reads in bursts.
func (p *Path) ceiling() uint64 {
	if !p.ToRouter {
		return math.MaxUint64
	}
	return uint64(max(p.usual, (p.usual+p.rate)/2)*(p.base+p.ownDelay()/2+floodWait).Seconds()) + leastFlood
}

// allowance is the queue that the path may have for long.
func (p *Path) allowance(now time.Duration) time.Duration {
	if p.ToRouter || now < p.hurriedUntil {
		return routerWait
	}
	return storeWait
}

func (p *Path) answers(now time.Duration) bool { return p.heardAt != 0 && now-p.heardAt < calmTime }

// LateFor returns how long the path has been late while it went on answering, or zero.
func (p *Path) LateFor(now time.Duration) time.Duration {
	if p.lateSince == 0 || !p.answers(now) {
		return 0
	}
	return now - p.lateSince
}

// RoundTrip is that of the last ping to be answered.
func (p *Path) RoundTrip() time.Duration { return p.base + p.delay }

// Lag returns about how long overdue the oldest unanswered ping is.
func (p *Path) Lag(now time.Duration) time.Duration {
	if p.owedSince == 0 {
		return 0
	}
	return now - p.owedSince - p.base - p.ownDelay()
}

func (p *Path) ownDelay() time.Duration {
	if p.OwnDelay == nil {
		return 0
	}
	return p.OwnDelay()
}
