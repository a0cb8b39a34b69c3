package admission_test

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// host is a tunnel and a kernel, which take a node's packets in order, both ways.
type host struct {
	// backlog is the work that it had in hand at the time at.
	backlog, at time.Duration
	// fixed is the part of its time that goes on packets which come whatever the load.
	// forRequests is the part that requests take at the model's capacity.
	fixed, forRequests float64
	// stopped is the sum of its stops, of which the last ends at stoppedUntil.
	stopped, stoppedUntil time.Duration
}

// add returns how long it will be until the work is done.
func (h *host) add(now, work time.Duration) time.Duration {
	h.backlog, h.at = max(h.backlog-time.Duration(float64(now-h.at)*(1-h.fixed)), 0)+work, now
	return h.backlog
}

// thinLink is one way of a connection that takes so long for each message.
type thinLink struct {
	each, freeAt time.Duration
	carried      int
}

// add returns how long a message takes. A nil link takes no time.
func (l *thinLink) add(now time.Duration) time.Duration {
	if l == nil {
		return 0
	}
	l.freeAt, l.carried = max(l.freeAt, now)+l.each, l.carried+1
	return l.freeAt - now
}

// cross takes a message through a node's host. A request and its reply are half of the cost each.
func (m *model) cross(n, peer *node, out msg.Message, then func()) {
	if loopback := n.core != nil && !n.direct && peer.round == nil; n.host == nil || loopback {
		then()
		return
	}
	var work time.Duration
	switch out.(type) {
	case *msg.Request, *msg.Reply:
		work = m.cost(n, n.host.forRequests/2)
	}
	wait := n.host.add(m.now, work)
	m.longestQueue = max(m.longestQueue, wait)
	m.afterWork(n.host, wait, then)
}

// afterWork waits, and also for any stop that begins meanwhile.
func (m *model) afterWork(h *host, wait time.Duration, then func()) {
	stopped := h.stopped
	m.after(wait, func() {
		if h.stopped > stopped {
			m.afterWork(h, h.stopped-stopped, then)
		} else {
			then()
		}
	})
}

// throttle puts a node on a one-core machine that its quota stops for 20 to 100 ms, three times
// a second. Packets go on coming meanwhile, so a backlog outlasts its stop. As on the real ones,
// a store is 84% busy at 0.4 of its capacity, and doing less would free little of that.
func (m *model) throttle(n *node) {
	const stopped = 0.18
	if n.host = (&host{fixed: 0.55}); n.core == nil {
		n.host.forRequests = 1 - n.host.fixed - stopped
	}
	var stop func()
	stop = func() {
		length := 20*ms + time.Duration(m.rand.Int64N(int64(80*ms)))
		n.host.add(m.now, length)
		n.host.stopped, n.host.stoppedUntil = n.host.stopped+length, m.now+length
		n.busyUntil = max(n.busyUntil, m.now+length)
		m.after(length+time.Duration(m.rand.Float64()*2*float64(60*ms)*(1/stopped-1)), stop)
	}
	m.after(time.Duration(m.rand.Int64N(int64(300*ms))), stop)
}

// jerk has a store run as under a CPU quota, at the same capacity: for 4 ms at a time, and a
// share of the time in all. For a sixth of every 1.5 s, collecting garbage takes most of that.
func (m *model) jerk(s *store, share float64) {
	const slice, cycle, collecting, collectorShare = 4 * ms, 1500 * ms, 1.0 / 6, 0.8
	phase := time.Duration(m.rand.Int64N(int64(cycle)))
	var run func()
	run = func() {
		s.slowdown = share * (1 - collecting*collectorShare)
		if float64((m.now+phase)%cycle) < float64(cycle)*collecting {
			s.slowdown /= 1 - collectorShare
		}
		m.after(slice, func() {
			stop := time.Duration(float64(slice) * (1/share - 1) * (0.5 + m.rand.Float64()))
			s.busyUntil = max(s.busyUntil, m.now) + stop
			m.after(stop, run)
		})
	}
	run()
}
