package gateway

import (
	"errors"
	"io"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/node"
	"github.com/ferrowise/cellgate/internal/transport/eventloop"
	"github.com/ferrowise/cellgate/internal/transport/h2"
)

const (
	// turnBytes is one connection's share of a turn: some 700 requests.
	turnBytes = 64 << 10
	// maxInProgress bounds a connection's requests, with those that have been reset
	// and that the dispatcher has yet to drop. All streams may be reset and opened again.
	maxInProgress = 4 * h2.MaxStreams
	// tendEvery is how often a connection that waits for its caller looks at the time.
	tendEvery = 100 * time.Millisecond
	// trimEvery is how long a connection keeps the memory of a burst.
	trimEvery = time.Second
	// goodbyeTime is how long a caller who has been told to leave may go on opening streams.
	goodbyeTime = time.Second
)

var inputs = sync.Pool{New: func() any { return new([turnBytes]byte) }}

// multiplex is a client's HTTP/2 connection.
type multiplex struct {
	gateway *gateway
	socket  *eventloop.Conn

	// Only Ready uses these. now is when it began, and trimmed when it last gave back spare memory.
	now, trimmed time.Time
	// unfinished has the streams whose requests are still arriving, and finished those to be started.
	unfinished, finished []*stream
	// warning went with the GOAWAY that asks the caller to leave, and left says that the final one has gone too.
	warning ping
	left    bool
	hearing
	swamp
	intake

	// mu is not held while a request is started, since that may answer another.
	mu      sync.Mutex
	session *h2.Session
	// awake says that Ready is running or will be called, so that new output needs no nudge.
	awake bool
	// leaving says that the connection is to take no further request.
	leaving bool
	// inProgress counts the streams that have not been released. The last one was at idleSince.
	inProgress int
	idleSince  time.Time
	// unsent is how many bytes the socket has yet to take.
	unsent int
}

// ping is one that has been sent, or zero.
type ping struct {
	number uint64
	at     time.Time
}

func (c *multiplex) pingLocked() ping { return ping{c.session.Ping(), c.now} }

func (c *multiplex) awaitsLocked(p ping) bool { return c.session.Ponged < p.number }

func newMultiplex(g *gateway, socket *eventloop.Conn) *multiplex {
	c := &multiplex{gateway: g, socket: socket, idleSince: time.Now()}
	c.greeted = c.idleSince
	c.session = h2.NewServer(c.openLocked)
	g.multiplexed.Add(1)
	return c
}

// Ready starts the requests that have come, and writes the answers that have been made.
// It reads all that it can before it starts any, so a request that is reset at once is never run.
func (c *multiplex) Ready(input io.Reader, inTurn bool) {
	c.now = time.Now()
	c.mu.Lock()
	c.awake = true
	open := c.receiveLocked(input)
	if !open {
		c.session.Close()
	}
	kept := c.sortUnfinishedLocked()
	c.reviewDoubtLocked()
	c.mu.Unlock()

	c.releaseHeld(inTurn)
	c.startFinished(inTurn)

	c.mu.Lock()
	open = c.tendLocked() && open
	var err error
	c.unsent, err = c.socket.Push(c.session.Output())
	c.trimLocked()
	kept += c.session.Unsent() + c.session.Unparsed()
	rest := c.restLocked(kept)
	c.awake = false
	c.mu.Unlock()
	if open && err == nil {
		c.socket.Listen(kept, rest)
	} else {
		c.close()
	}
}

func (c *multiplex) receiveLocked(input io.Reader) (open bool) {
	defer node.Survive(c.gateway.log, "a request caused a panic", func() { open = false })
	buf := inputs.Get().(*[turnBytes]byte)
	defer inputs.Put(buf)
	n, err := input.Read(buf[:])
	if n == 0 {
		return errors.Is(err, eventloop.ErrWouldBlock)
	}
	if !c.dateInputLocked() {
		return false
	}
	c.judgeInputLocked(n)
	c.intake = intake{}
	err = c.session.Receive(buf[:n])
	c.soundLocked()
	c.answerRefusedLocked()
	return err == nil
}

// sortUnfinishedLocked gives up on requests that are slow to arrive, and returns the bytes kept for the others.
func (c *multiplex) sortUnfinishedLocked() (kept int) {
	c.unfinished = slices.DeleteFunc(c.unfinished, func(s *stream) bool {
		switch {
		case s.whole:
		case c.now.Sub(s.began) >= transferTimeout:
			s.finish(errSlow)
		default:
			kept += s.keptBytes()
		}
		return s.whole
	})
	return kept
}

func (c *multiplex) startFinished(inTurn bool) {
	for _, s := range c.finished {
		s.start(inTurn)
	}
	clear(c.finished)
	c.finished = c.finished[:0]
}

// tendLocked reports whether the connection is still of use. It ends in two steps, a round
// trip apart, so that no request that was on its way is turned down.
func (c *multiplex) tendLocked() (open bool) {
	c.session.ResetBlocked(c.now.Add(-transferTimeout))
	if since := c.session.ArrivingSince(); !since.IsZero() && c.now.Sub(since) >= transferTimeout {
		// No reset could come either, so its open streams may have been given up.
		c.session.GoAway()
		return false
	}
	idle := c.inProgress == 0 && c.now.Sub(c.idleSince) >= c.gateway.options.Idle
	switch {
	case c.left:
	case c.warning.number == 0:
		if c.leaving || idle || c.socket.Stopping() {
			c.session.Warn()
			c.warning = c.pingLocked()
		}
	case !c.awaitsLocked(c.warning) || c.now.Sub(c.warning.at) >= goodbyeTime:
		c.session.GoAway()
		c.left = true
	}
	return !c.left || c.session.Streams() > 0
}

// restLocked is how long the connection may be left alone.
func (c *multiplex) restLocked(kept int) time.Duration {
	switch {
	case kept+c.unsent+len(c.held) > 0 || c.warning.number != 0:
		return tendEvery
	case c.session.Swollen():
		return min(trimEvery, c.gateway.options.Idle)
	case c.inProgress == 0:
		return c.gateway.options.Idle - c.now.Sub(c.idleSince)
	}
	return c.gateway.options.Idle
}

// close leaves the dispatcher to find that the callers of its requests have gone.
func (c *multiplex) close() {
	c.mu.Lock()
	c.session.Close()
	c.unfinished = nil
	c.mu.Unlock()
	c.startFinished(false)
	c.refuseHeld()
	c.gateway.multiplexed.Add(-1)
	c.socket.Close()
}
