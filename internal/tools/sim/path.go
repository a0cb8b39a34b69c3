package sim

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// redialAfter is how long package wire takes to replace a connection that has gone silent.
	redialAfter = 2500 * time.Millisecond
	// packetTime is the time within which a connection's messages share a write.
	packetTime = time.Millisecond
	// frameBytes is what TCP, TLS and a frame add to a message.
	frameBytes = 80
	// maxQueueTime is the longest that a message waits at a bottleneck. A later one is lost.
	maxQueueTime = 4 * time.Second
)

// path has the faults of a link that let some messages pass and stop others, so
// that signs of life can arrive while work does not. A sound link has none.
type path struct {
	// deadLanes are the connections that carry nothing.
	deadLanes [msg.Lanes]bool
	// maxBytes, unless zero, is the largest packet that arrives. As on a TCP stream,
	// all that follows a lost one is held up, until the connection is replaced.
	maxBytes int
	streams  [msg.Lanes]stream
	// bottleneck, if set, may be shared with other links.
	bottleneck *bottleneck
	// trickle, unless zero, is a standing queue that delays all but beats by so much, and that no request, reply or snapshot gets through.
	trickle time.Duration
}

// stream is one direction of a connection.
type stream struct {
	// packetBytes have been written since packetAt.
	packetBytes          int
	packetAt, stuckUntil time.Duration
}

// bottleneck is a thin link with a queue in front of it.
type bottleneck struct {
	bytesPerSecond int
	busyUntil      time.Duration
	// standing, unless zero, is the delay at which a full queue stands. Nothing is lost then:
	// as under TCP, each connection gets its turn.
	standing time.Duration
}

// carry returns how long a message is held up, or false if it is lost.
func (p *path) carry(now time.Duration, m msg.Message) (wait time.Duration, arrives bool) {
	if p == nil {
		return 0, true
	}
	lane, size := msg.LaneOf(m), frameBytes+len(msg.Encode(nil, m))
	if p.deadLanes[lane] || p.maxBytes > 0 && !p.streams[lane].fits(now, size, p.maxBytes) {
		return 0, false
	}
	if p.trickle > 0 && lane != msg.LaneBeat {
		_, request := m.(*msg.Request)
		_, reply := m.(*msg.Reply)
		return p.trickle, !request && !reply
	}
	b := p.bottleneck
	if b == nil {
		return 0, true
	}
	if b.busyUntil-now > maxQueueTime {
		return 0, false
	}
	b.busyUntil = max(b.busyUntil, now) + time.Duration(size)*time.Second/time.Duration(b.bytesPerSecond)
	if b.standing > 0 {
		b.busyUntil = min(b.busyUntil, now+b.standing)
	}
	return b.busyUntil - now, true
}

func (p *path) stopsSnapshots() bool { return p != nil && p.trickle > 0 }

func (s *stream) fits(now time.Duration, size, maxBytes int) bool {
	if now < s.stuckUntil {
		return false
	}
	if now-s.packetAt > packetTime {
		s.packetAt, s.packetBytes = now, 0
	}
	s.packetBytes += size
	if s.packetBytes > maxBytes {
		s.stuckUntil = now + redialAfter
	}
	return now >= s.stuckUntil
}

// setPath gives each of the links its own copy of a path.
func setPath(links []*link, p path) (mend func()) {
	for _, l := range links {
		l.path = new(p)
	}
	return func() {
		for _, l := range links {
			l.path = nil
		}
	}
}
