package eventloop

import (
	"io"
	"net"
	"os"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// transfers is the state of a connection's reads and writes. Its holder owns it.
type transfers struct {
	// dry says that the last read emptied the socket, so that another would be
	// wasted until the loop has news. drained says the same of any TLS above it.
	dry, drained bool
	// ended says that the peer's close has been read.
	ended bool
	// greeting says that the connection counts in Loop.greeting.
	greeting bool
	// deadline is when waiting ends, or zero if nothing may wait. A close of
	// abandon ends it sooner.
	deadline time.Duration
	abandon  <-chan struct{}
	// unsent is what the socket had no room for. It is the end of an array of unsentArray bytes.
	unsent      []byte
	unsentArray int
	// ahead is the input that Gone has read, and Read has not.
	ahead []byte
	// broken is why a write failed.
	broken error
}

// Patiently runs f, during which reads wait for input, up to Config.Patience in all.
// It is not for use in a turn.
func (c *Conn) Patiently(f func()) { c.within(c.server.cfg.Patience, f) }

// Patient reports whether reads wait for input.
func (c *Conn) Patient() bool { return c.deadline != 0 }

func (c *Conn) within(limit time.Duration, f func()) {
	c.deadline = c.server.now() + limit
	f()
	c.deadline = 0
}

// await returns when the socket may be ready.
func (c *Conn) await(want poll.Interest) error {
	c.endGreeting()
	c.mu.Lock()
	err := c.watchLocked(want)
	c.mu.Unlock()
	if err != nil {
		return err
	}
	timer := time.NewTimer(c.deadline - c.server.now())
	defer timer.Stop()
	select {
	case <-c.stirred:
		return nil
	case <-c.abandon:
		return net.ErrClosed
	case <-timer.C:
		return os.ErrDeadlineExceeded
	}
}

// flush waits until nothing is unsent, or the connection is broken.
func (c *Conn) flush() {
	c.account()
	defer c.account()
	for len(c.unsent) > 0 && c.broken == nil {
		c.broken = c.await(poll.Writable)
		if c.broken == nil {
			c.unsent = c.write(c.unsent)
		}
	}
	c.unsent = nil
}

// write returns what the socket has no room for.
func (c *Conn) write(p []byte) (rest []byte) {
	n, err := rawio.Write(c.fd, p)
	if err != nil && !poll.WouldBlock(err) {
		c.broken = err
		return nil
	}
	return p[n:]
}

// socket is a connection as TLS sees it. TLS cannot resume a write that would
// have waited, so none does.
type socket struct{ c *Conn }

func (s socket) Write(p []byte) (int, error) {
	c, rest := s.c, p
	if len(c.unsent) == 0 && c.broken == nil {
		rest = c.write(p)
	}
	if c.broken != nil {
		return 0, c.broken
	}
	before := cap(c.unsent)
	c.unsent = append(c.unsent, rest...)
	if cap(c.unsent) != before {
		c.unsentArray = cap(c.unsent)
	}
	return len(p), nil
}

func (s socket) Read(p []byte) (int, error) {
	p = s.c.upToMark(p)
	for c := s.c; ; {
		if err := c.prepareRead(); err != nil {
			return 0, err
		}
		absent := c.loop.absence.counted()
		n, err := rawio.Read(c.fd, p)
		c.rawRead += int64(n)
		c.dry = n < len(p)
		if c.dry {
			c.empty = absent
		}
		switch {
		case poll.WouldBlock(err):
		case n == 0 && err == nil:
			c.dry, c.ended = false, true
			return 0, io.EOF
		default:
			return n, err
		}
	}
}

// prepareRead returns nil when the socket is worth reading.
func (c *Conn) prepareRead() error {
	if c.Patient() {
		c.flush() // The peer may be waiting for it.
	}
	if c.share.evicted.Load() {
		c.broken = errEvicted
	}
	switch {
	case c.broken != nil:
		return c.broken
	case c.Patient() && c.server.now() >= c.deadline:
		return os.ErrDeadlineExceeded
	case !c.dry:
		return nil
	case c.Patient():
		return c.await(poll.Readable)
	default:
		return ErrWouldBlock
	}
}

// The Conn closes the socket and keeps its times, and nothing asks for addresses.

func (socket) Close() error                     { return nil }
func (socket) LocalAddr() net.Addr              { return &net.TCPAddr{} }
func (socket) RemoteAddr() net.Addr             { return &net.TCPAddr{} }
func (socket) SetDeadline(time.Time) error      { return nil }
func (socket) SetReadDeadline(time.Time) error  { return nil }
func (socket) SetWriteDeadline(time.Time) error { return nil }
