package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Echo answers a node's pings. While one sender finds the node full it tells them all, or some would leave
// the shedding to the others. The zero Echo is ready for use.
type Echo struct {
	// A sender has found the node full, and its pong late by delay.
	fullUntil, delay time.Duration
	// rate is the mean of those that senders have lately reported. It holds until rateUntil.
	rate      float64
	rateUntil time.Duration
}

// Answer returns the pong for a ping.
func (e *Echo) Answer(now time.Duration, m *msg.Ping) *msg.Pong {
	if m.Echo.Full {
		e.fullUntil, e.delay = now+slowPingGap, m.Delay
	}
	const pings = 16
	if now >= e.rateUntil {
		e.rate = float64(m.Echo.Rate)
	}
	if m.Echo.Rate > 0 {
		e.rate, e.rateUntil = e.rate+(float64(m.Echo.Rate)-e.rate)/pings, now+calmTime
	}
	pong := m.Pong()
	pong.Rate = uint32(e.rate)
	pong.Full = now < e.fullUntil
	return pong
}

// Excuse follows a pong on one of the node's own paths. If the node is full, that too has waited in its queue.
func (e *Echo) Excuse(now time.Duration, p *Path) {
	if now >= e.fullUntil {
		return
	}
	p.distance = min(p.delay, e.delay)
	if p.delay < e.delay+Lateness {
		p.lateSince, p.queuedUntil, p.tightUntil = 0, 0, 0
	}
}
