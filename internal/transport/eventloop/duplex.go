package eventloop

import (
	"os"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// A connection that carries many requests at once must be read while it owes answers. So its handler
// holds it only within Ready, which ends with Listen or Close. Whoever has output for it calls
// Nudge, and so all of a turn's output shares one write. The loop never closes such a connection
// by itself, since the peer is owed a warning.

// duplex is the state of such a connection.
type duplex struct {
	// listening is set by the first Listen. nudged says that it is in Loop.nudged, and missed that
	// the loop found it held. wakeAt is when its timer fires. Guarded by Conn.mu.
	listening, nudged, missed bool
	wakeAt                    time.Duration
	// heard is the absence clock's reading at the last call of Neglect.
	heard atomic.Int64
	// handlerKeeps is the bytes that it gave to Listen.
	handlerKeeps int
}

// Protocol is the one that the TLS handshake chose. secure is false without TLS.
func (c *Conn) Protocol() (name string, secure bool) {
	if c.tls == nil {
		return "", false
	}
	return c.tls.ConnectionState().NegotiatedProtocol, true
}

// Stopping reports whether the loop is waiting for its connections to close.
func (c *Conn) Stopping() bool { return c.server.stopped() }

// Neglect is how long the input read since its last call may have lain unattended. For delayed, see Arrival.
func (c *Conn) Neglect() (waited time.Duration, delayed bool) {
	absent := c.loop.absence.read(c.server.now())
	waited = max(absent-max(c.since, time.Duration(c.heard.Swap(int64(absent)))), 0)
	if !c.answered || c.loop.Behind() {
		age, slow := inputHistory(c.fd)
		waited, delayed = max(waited, age), slow && !c.answered && c.tls == nil
	}
	return waited, delayed
}

// TurnTime is how long the present turn of its loop has lasted.
func (c *Conn) TurnTime() time.Duration {
	return c.server.now() - time.Duration(c.loop.absence.lookedAt.Load())
}

// Unheard reports whether there is unread input that may have lain through an absence of some length.
// It may be called without holding the connection.
func (c *Conn) Unheard(least time.Duration) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	absent := c.loop.absence.read(c.server.now()) - time.Duration(c.heard.Load())
	return absent >= least && !c.closed && rawio.Ready(c.fd, unix.POLLIN)
}

// Push is Send without a later wait. It returns how many bytes the socket has yet to take,
// and fails once that has taken none for Config.Patience.
func (c *Conn) Push(p []byte) (unsent int, err error) {
	now, before := c.server.now(), len(c.unsent)
	if before > 0 {
		c.unsent = c.write(c.unsent)
	}
	switch {
	case len(c.unsent) == 0:
		c.unsent, c.active = nil, now
	case len(c.unsent) < before:
		c.active = now
	case now-c.active >= c.server.cfg.Patience:
		c.broken = os.ErrDeadlineExceeded
	}
	if len(p) > 0 {
		c.answered = true
		c.SendInterim(p)
	}
	return len(c.unsent), c.broken
}

// Listen gives the connection back until it has input or room for its output, it is nudged, the
// loop stops, or at the latest after a time. kept is the bytes that the handler holds because
// the peer is slow. They count like unsent ones.
func (c *Conn) Listen(kept int, atLatest time.Duration) {
	c.handlerKeeps = kept
	c.account()
	want := poll.Readable
	if len(c.unsent) > 0 {
		want |= poll.Writable
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.watchLocked(want); err != nil {
		c.broken, atLatest = err, 0 // The handler's next Push meets it.
	}
	if at := c.server.now() + atLatest; !c.timed || !c.listening || at < c.wakeAt {
		c.timed, c.wakeAt = true, at
		c.timer.Reset(atLatest)
	}
	// No poller sees what TLS has read ahead.
	if !c.drained && c.tls != nil || c.missed || !c.listening && c.Stopping() {
		c.nudgeLocked()
	}
	c.listening, c.resting, c.restedIn = true, true, c.loop.absence.looks.Load()
	c.followDealLocked()
}

// Nudge has the handler called by the end of the loop's next turn. It may be called without holding the connection.
func (c *Conn) Nudge() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.nudgeLocked()
}

func (c *Conn) nudgeLocked() {
	if c.nudged || c.closed {
		return
	}
	l := c.loop
	l.mu.Lock()
	defer l.mu.Unlock()
	c.nudged, l.nudged = true, append(l.nudged, c)
	l.Wake()
}

func (l *Loop) hasNudged() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.nudged) > 0
}

func (l *Loop) serveNudged() (served bool) {
	l.mu.Lock()
	l.ready, l.nudged = l.nudged, l.ready[:0]
	l.mu.Unlock()
	for _, c := range l.ready {
		c.mu.Lock()
		seized := c.resting
		c.resting, c.nudged, c.missed = false, false, !seized
		c.mu.Unlock()
		if seized {
			c.handler.Ready(true)
		}
	}
	clear(l.ready)
	return len(l.ready) > 0
}
