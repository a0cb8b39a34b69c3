package eventloop

import (
	"container/list"
	"crypto/tls"
	"errors"
	"io"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// lingerTimeout is how long a peer may go on sending to a connection that is closing.
const lingerTimeout = time.Second

// ErrWouldBlock says that nothing has arrived. Package tls takes it for a passing
// error, and resumes where it was.
var ErrWouldBlock error = unix.EAGAIN

// Conn is one connection. Only Unheard, Nudge, Peer and ShortOfMemory may be called without holding it.
type Conn struct {
	server *Server
	// loop changes only at rest, to follow a later deal than dealt. Guarded by mu, unless the connection is held.
	loop    *Loop
	dealt   *deal
	handler Handler
	fd      int
	surplus bool
	// established says that it has no more need of the lobby.
	established bool
	// answered says that the handler has sent something.
	answered bool
	// tls is set once the handshake is over.
	tls                *tls.Conn
	readKeys, sendKeys cipherMemory
	// came is when it was opened, less any time that it is known to have waited in the listener's queue.
	came time.Duration
	// active is when it was opened or last sent something. Mere input keeps no connection open.
	active time.Duration
	transfers
	history
	duplex
	share share

	mu sync.Mutex
	// resting says that nobody holds the connection.
	resting, closed bool
	// watched is nothing once the socket has become ready while held, or the loop
	// would be told so at every turn.
	watched poll.Interest
	// timed says that timer is set, for no later than the connection expires. It
	// is not moved when that is put off, so a request touches no timer.
	timed bool
	timer *time.Timer
	// stirred tells a holder that waits that the socket is ready.
	stirred chan struct{}

	// place is its place in the lobby, since entered. Guarded by Server.mu.
	place   *list.Element
	entered time.Duration
}

func (s *Server) openConn(fd int, surplus bool) {
	c := &Conn{server: s, loop: s.first, fd: fd, surplus: surplus, stirred: make(chan struct{}, 1), active: s.now()}
	c.came, c.empty, c.share.fd = c.active, s.first.absence.doorEmpty, fd
	c.established = s.cfg.TLS == nil && (!s.Behind() || !s.rationed()) && !s.Crowded()
	c.timer = time.AfterFunc(never, c.review)
	c.handler = s.cfg.Open(c)
	s.open.Add(1)
	s.first.add(c)
	// Where events wait long, a client that has already spoken goes to the lobby without one.
	slow := !c.established && s.Behind()
	if slow {
		age, _ := inputHistory(fd)
		c.came -= age
	}
	c.rest(poll.Readable)
	if slow && !c.hear() {
		s.silent = append(s.silent, c)
	}
}

// Worker returns that of the connection's present loop.
func (c *Conn) Worker() Worker { return c.loop.worker }

// Surplus reports whether the connection came past Config.MaxConns or has outstayed Config.LobbyTime, and so is
// only to be told that and closed.
func (c *Conn) Surplus() bool { return c.surplus }

// Go runs f in a goroutine, for which Loop.Run waits.
func (c *Conn) Go(f func()) { c.server.borrowed.Go(f) }

// Read reads what has arrived, through any TLS. If nothing has, it returns
// ErrWouldBlock, unless it is called within Patiently.
func (c *Conn) Read(p []byte) (n int, err error) {
	if c.tls == nil {
		n, err = socket{c}.Read(p)
		c.drained, c.textRead = c.dry, c.rawRead
		return n, err
	}
	// TLS gives one record at a time, and keeps the rest where no poller sees it.
	for n = c.takeAhead(p); err == nil && n < len(p) && (n == 0 || !c.Patient()); {
		var got int
		got, err = c.tls.Read(p[n:])
		n += got
		c.textRead += int64(got)
	}
	c.drained = errors.Is(err, ErrWouldBlock)
	if n > 0 {
		err = nil // The next read meets it again.
	}
	return n, err
}

// Send writes through any TLS, and keeps what the socket has no room for. If it
// fails, so do later reads, and Release closes the connection.
func (c *Conn) Send(p []byte) {
	c.active, c.answered = c.server.now(), true
	c.markInput(c.active)
	c.rawAnswered = c.rawRead
	c.SendInterim(p)
}

// SendInterim is Send for what comes before an answer, and so ends no wait.
func (c *Conn) SendInterim(p []byte) {
	var stream io.Writer = socket{c}
	if c.tls != nil {
		stream = c.tls
	}
	if _, err := stream.Write(p); err != nil {
		c.broken = err
	}
}

// Release gives the connection back, until it has input and the peer has taken all
// that was sent. unread says that the handler has kept some input of its own.
func (c *Conn) Release(unread bool) {
	switch {
	case c.broken != nil:
		c.free()
	case len(c.unsent) > 0:
		c.Go(func() {
			c.Patiently(c.flush)
			c.active = c.server.now()
			c.Release(unread)
		})
	case unread || !c.drained:
		// No poller sees that input, but a socket with room is reported at the next
		// turn. So a peer that never stops sending gets one share of each, like any other.
		c.rest(poll.Writable)
	default:
		c.rest(poll.Readable)
	}
}

// Close ends the connection once the peer has taken all that was sent. It lingers until the peer has
// closed too: closing on unread bytes resets the connection, and the peer might never see its last answer.
func (c *Conn) Close() {
	c.sayGoodbye()
	if c.broken != nil || c.ended && len(c.unsent) == 0 {
		c.free()
		return
	}
	c.Go(func() {
		c.Patiently(c.flush)
		if rawio.CloseWrite(c.fd) == nil {
			c.within(lingerTimeout, func() { _, _ = io.Copy(io.Discard, socket{c}) })
		}
		c.free()
	})
}

func (c *Conn) sayGoodbye() {
	if c.tls != nil {
		_ = c.tls.CloseWrite() // The close follows, whether or not the peer hears this.
	}
}

func (c *Conn) free() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.closed = true
	_ = c.watchLocked(0) // Closing has the same effect.
	c.timer.Stop()
	c.keep(0)
	c.loop.remove(c)
	c.server.forget(c)
	if c.broken != nil {
		// Or the kernel would keep what is unsent for minutes, for a peer that does not read.
		_ = unix.SetsockoptLinger(c.fd, unix.SOL_SOCKET, unix.SO_LINGER, &unix.Linger{Onoff: 1})
	}
	rawio.Close(c.fd)
}

func (s *Server) forget(c *Conn) {
	if !c.established {
		s.mu.Lock()
		if c.place != nil {
			s.lobby.Remove(c.place)
		}
		s.mu.Unlock()
	}
	if s.open.Add(-1) == 0 && s.stopped() {
		s.first.poller.Wake()
	}
}

func (c *Conn) watchLocked(want poll.Interest) error {
	if want == c.watched {
		return nil
	}
	err := c.loop.poller.Watch(c.fd, c.watched, want)
	if err == nil {
		c.watched = want
	}
	return err
}

// stir is the loop's news that the socket is ready. It reports whether the loop
// now holds the connection, for its handler.
func (c *Conn) stir(l *Loop) bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.loop != l {
		return false // It has just moved.
	}
	if c.resting && c.watched == poll.Readable {
		c.endDoubt()
		c.dateInput(&c.loop.absence)
	}
	if c.resting && c.established {
		c.resting, c.dry = false, false
		return true
	}
	_ = c.watchLocked(0) // It would only be reported again.
	if c.resting {
		c.server.enterLobby(c)
		return false
	}
	select {
	case c.stirred <- struct{}{}:
	default:
	}
	return false
}

// seize takes hold of the connection, unless somebody has.
func (c *Conn) seize() (seized bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	seized, c.resting = c.resting, false
	return seized
}

// leftLocked is how much longer the connection may rest.
func (c *Conn) leftLocked() time.Duration {
	s, limit := c.server, c.server.cfg.Idle
	if c.watched == poll.Writable || s.cfg.TLS != nil && !c.established {
		limit = min(limit, s.cfg.Patience)
	}
	return min(c.active+limit, time.Duration(s.expires.Load())) - s.now()
}

// rest leaves the connection to the loop, until its socket is ready.
func (c *Conn) rest(until poll.Interest) {
	c.mu.Lock()
	err := c.watchLocked(until)
	c.resting, c.restedIn = err == nil, c.loop.absence.looks.Load()
	if c.resting && (!c.timed || until == poll.Writable) {
		c.timed = true
		c.timer.Reset(c.leftLocked())
	}
	if c.resting {
		c.followDealLocked()
	}
	c.mu.Unlock()
	if err != nil {
		c.free()
	}
}

// review closes a connection that has rested too long, or sets its timer again.
func (c *Conn) review() {
	c.mu.Lock()
	if c.listening {
		defer c.mu.Unlock()
		c.timed = false
		c.nudgeLocked()
		return
	}
	over := c.resting && c.leftLocked() <= 0
	c.resting = c.resting && !over
	c.timed = c.resting
	if c.timed {
		c.timer.Reset(c.leftLocked())
	}
	c.mu.Unlock()
	if over {
		c.sayGoodbye()
		c.free()
	}
}
