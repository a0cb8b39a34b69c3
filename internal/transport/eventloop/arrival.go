package eventloop

import (
	"sync/atomic"
	"time"
)

// How long has input lain unread? The kernel knows that of its newest byte only. Of the bytes before, the loop
// knows a bound: the time for which it has been absent, as in a pause, since it last knew that they had not come.
// Neither counts the time behind a peer's own earlier requests, which the peer has chosen itself.

const (
	// An idle loop looks at its sockets every lookEvery, so a gap of absentAfter between two looks is an absence.
	lookEvery, absentAfter = 100 * time.Millisecond, 250 * time.Millisecond
	// slowHandshake is longer than a round trip to any client.
	slowHandshake = 500 * time.Millisecond
	// A wait that is known to be under negligible is not worth asking the kernel about.
	negligible = 10 * time.Millisecond
)

// absence is a clock that runs only while the loop is absent. Only the loop's goroutine changes it, but for resume.
type absence struct {
	// total is its reading at the last look, which was at lookedAt. Both are time.Durations.
	total, lookedAt atomic.Int64
	// looks counts the looks that have begun.
	looks atomic.Uint64
	// Look number sweep, the latest before this turn's to have reported every ready socket, began at the reading swept.
	sweep uint64
	swept time.Duration
	// sweptAt is the time.Duration at which, or after which, that look began.
	sweptAt atomic.Int64
	// doorEmpty is the reading at which the listener's queue was last known to be empty.
	doorEmpty time.Duration
}

func (a *absence) counted() time.Duration { return time.Duration(a.total.Load()) }

// read includes an absence that the loop has yet to notice.
func (a *absence) read(now time.Duration) time.Duration {
	// In this order a look in between can only add to the result.
	if gap := now - time.Duration(a.lookedAt.Load()); gap >= absentAfter {
		return a.counted() + gap
	}
	return a.counted()
}

func (a *absence) looked(now time.Duration) {
	a.total.Store(int64(a.read(now)))
	a.lookedAt.Store(int64(now))
}

// stop and resume leave out the time for which a loop has no connections to look at.
func (a *absence) stop()                    { a.lookedAt.Store(int64(never)) }
func (a *absence) resume(now time.Duration) { a.lookedAt.CompareAndSwap(int64(never), int64(now)) }

// history is a connection's readings of the absence clock. Its holder owns it.
type history struct {
	// empty is the latest at which the socket was known to have no input. since is what that was when
	// the handler last had none in hand either, or else that of the last mark passed. All that it has came later.
	empty, since time.Duration
	// marks are those not yet passed, in order. rawRead and textRead count what has been read, below and above any TLS.
	marks             []mark
	rawRead, textRead int64
	// rawAnswered is what rawRead was at the last answer.
	rawAnswered int64
	// heldBack is the sum of that of the marks passed, while it is in doubt.
	heldBack time.Duration
	// probed is the reading at the last Probe.
	probed time.Duration
	// restedIn is the last look that began before the connection came to rest.
	restedIn uint64
}

// dateInput is told that input has come to a connection at rest.
func (h *history) dateInput(a *absence) {
	if a.sweep > h.restedIn {
		h.empty = max(h.empty, a.swept)
	}
	h.since = h.empty
}

// Arrival is the past of a request that has just been read.
type Arrival struct {
	// Waited is how long it may have lain unattended. Only Linux knows of any wait outside an absence.
	Waited time.Duration
	// HeldBack is how much longer it may have waited in the peer's kernel, behind a full window.
	// Or it may be new: nothing can tell.
	HeldBack time.Duration
	// Blind is how much of Waited a close may have been hidden for. A close comes after all the input, so it stays
	// in the peer's kernel while that does not fit. Probe brings it out.
	Blind time.Duration
	// Delayed says that it is a connection's first, and that the TCP handshake was slow to end. A full
	// listener drops a handshake's last packet. The peer then thinks that it is connected, and its kernel
	// retransmits the request for minutes, even after a close. The close follows a round trip later.
	// With TLS the peer would have waited for the server first.
	Delayed bool
}

// Arrival costs a system call, unless the loop is prompt. alone says that the request was read at once, and with nothing behind it.
func (c *Conn) Arrival(alone bool) (a Arrival) {
	now := c.server.now()
	absent := c.loop.absence.read(now)
	if alone && c.drained && c.answered && absent == c.since && c.heldBack == 0 && now-time.Duration(c.loop.absence.sweptAt.Load()) < negligible {
		return Arrival{} // It came since that sweep, or since the last answer.
	}
	age, slow := inputHistory(c.fd)
	known, bound := age, absent-c.since
	if c.answered {
		known = min(age, now-c.active)
	}
	if alone && c.drained {
		bound = min(bound, age)
	}
	if !c.drained || c.rawRead-c.rawAnswered >= fullWindow { // A refill is a round trip away.
		a.Blind = max(known, absent-max(c.since, c.probed))
	}
	a.Waited, a.HeldBack, a.Delayed = max(known, bound), c.heldBack, slow && !c.answered && c.tls == nil
	return a
}

// Probe sends the start of an answer ahead of the rest. The kernel of a peer that has closed replies with
// a reset, which Gone sees a round trip later.
func (c *Conn) Probe(start []byte) {
	now := c.server.now()
	c.probed = c.loop.absence.read(now)
	c.markInput(now)
	c.SendInterim(start)
}
