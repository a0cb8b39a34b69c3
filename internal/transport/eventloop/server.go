// Package eventloop serves many TCP connections, with or without TLS, from a
// goroutine for each core that they need. It knows nothing of what they say.
//
// A connection belongs to one Loop. It is either at rest, when that loop watches it,
// or held by its Handler, which may pass it from goroutine to goroutine until it
// releases or closes it. Reads and writes do not wait. What must wait, such as a
// handshake or a slow client, borrows a goroutine for that time only.
//
// A busy loop turns at intervals, and is deaf in between. So it wakes once for many
// connections, and nobody pays for waking it.
//
// Locks are taken in the order Conn.mu, and then Server.mu or Loop.mu.
package eventloop

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

const (
	// surplusConns are accepted past Config.MaxConns, only to be refused politely.
	// Any more are closed unread.
	surplusConns = 256
	// otherFiles is kept back from the limit on open files, for the rest of the process.
	otherFiles = 1024
	mostConns  = 1 << 16
	// lastCall is how long a stopping server waits for input on a connection at
	// rest, since some may be on its way.
	lastCall = 250 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// Handler is the other side of one connection.
type Handler interface {
	// Ready hands over the connection, which may have input. If inTurn, its loop
	// waits for it, so it must not wait itself, and that loop's Worker.EndTurn will follow.
	Ready(inTurn bool)
}

// Config is what a Server needs from its owner.
type Config struct {
	// TLS is nil for plain connections.
	TLS *tls.Config
	// MaxConns bounds the connections. See Conn.Surplus and MostConns.
	MaxConns int
	// TurnInterval gives the time between the turns of a busy loop.
	TurnInterval func() time.Duration
	// Stretch, if set, gives time to add to that, and slows handshakes to match, so that others on a full
	// machine get more of it. It is ignored while connections are short.
	// It is asked in each turn of the first loop that has work.
	Stretch func() time.Duration
	// InHand counts the requests that await their answers. Only Stretch needs it.
	InHand func() int
	// Loops returns how many loops are to serve the connections. It is asked in each turn of the first.
	Loops func() int
	// Patience bounds a handshake, a call of Conn.Patiently, and the wait for a
	// peer to take what was written. Idle bounds the time between two sends.
	Patience, Idle time.Duration
	// Start returns the Worker of a new loop, and Open the Handler of a new connection.
	Start func(*Loop) Worker
	Open  func(*Conn) Handler
	// Prefetch, if set, is told of each Handler of a turn before any is called. It must not read one.
	Prefetch func(Handler)
	// HostFull, if set, reports whether other processes that serve the same clients are short
	// of processor time. It is asked in each turn of the first loop while new clients are coming, or that loop is behind.
	HostFull func() bool
	// Leeway, if set, returns how long the clients will wait for their turns. New ones are not rationed while all fit in that.
	Leeway func() time.Duration
	// GaveUp, if set, is told of each client that has left a server which is behind, before it was let in.
	GaveUp func()
	// While they are rationed, LobbyRoom of them may wait to be let in, and each is turned away after LobbyTime, unless
	// that is zero. Once there are more, the kernel ignores most, and refuses them if that lasts.
	LobbyRoom int
	LobbyTime time.Duration
}

// MostConns is the highest MaxConns that the limit on open files allows, up to 65,536.
func MostConns() int {
	var files unix.Rlimit
	if unix.Getrlimit(unix.RLIMIT_NOFILE, &files) != nil {
		return mostConns
	}
	n := int(min(files.Cur, mostConns+otherFiles+surplusConns))
	return max(n-otherFiles-surplusConns, n/2)
}

// Server is a listener, its connections and the loops that serve them.
type Server struct {
	cfg    Config
	origin time.Time
	// first is the loop that is always running. It lets new clients in, and starts the others.
	first *Loop
	// stopping is closed when the server is told to stop.
	stopping chan struct{}
	// expires is the time.Duration at which all rests end.
	expires atomic.Int64
	dealer
	listener int
	address  unix.Sockaddr
	door
	borrowed sync.WaitGroup
	open     atomic.Int64
	// greeting counts the handshakes that are using the processor.
	greeting atomic.Int32

	mu sync.Mutex
	// lobby has the connections that wait to be let in, oldest first.
	lobby  list.List
	budget budget
}

// New takes over a listener, which is nil if the loops are only for the owner's sockets.
// It calls Config.Start for the first loop. If it succeeds, the caller must Close the Server.
func New(listener *net.TCPListener, cfg Config) (*Server, error) {
	return newServer(poll.NewParking, listener, cfg)
}

func newServer(newPoller func() (poll.Poller, error), listener *net.TCPListener, cfg Config) (*Server, error) {
	s := &Server{cfg: cfg, listener: -1, door: door{queue: longestQueue}, origin: time.Now(), stopping: make(chan struct{})}
	s.newPoller = newPoller
	s.expires.Store(int64(never))
	var err error
	s.first, err = s.addLoop()
	if err == nil && listener != nil {
		err = s.listen(listener)
	}
	if err != nil {
		s.Close()
		return nil, fmt.Errorf("start an event loop: %w", err)
	}
	s.deal.Store(&deal{loops: s.loops})
	return s, nil
}

func (s *Server) listen(listener *net.TCPListener) error {
	fd, err := poll.Detach(listener)
	if err != nil {
		return err
	}
	s.listener = fd
	s.address, err = unix.Getsockname(fd)
	if err != nil {
		return err
	}
	prepare(fd, s.cfg.MaxConns)
	return s.first.poller.Watch(fd, 0, poll.Readable)
}

// Conns is the number of open connections.
func (s *Server) Conns() int { return int(s.open.Load()) }

// Run serves until ctx ends. It then closes the listener and each connection
// that stays at rest, and returns when the handlers have closed the others.
func (s *Server) Run(ctx context.Context) {
	s.borrowed.Go(func() {
		<-ctx.Done()
		close(s.stopping)
		s.first.poller.Wake()
	})
	s.first.turnUntil(s.stopped)

	s.closeListener()
	s.expires.Store(int64(s.now() + lastCall))
	for _, l := range s.loops {
		for _, c := range l.all() {
			c.review()
		}
	}
	s.first.turnUntil(func() bool { return s.Conns() == 0 })
	s.endLoops()
	s.borrowed.Wait()
}

// Close follows Run, or takes its place. Loop.Watch and Loop.Wake may be called until then.
func (s *Server) Close() {
	s.closeListener()
	for _, l := range s.loops {
		l.poller.Close()
	}
}

func (s *Server) closeListener() {
	if s.listener >= 0 {
		_, _ = s.first.poller.Watch(s.listener, poll.Readable, 0), unix.Close(s.listener)
		s.listener = -1
	}
}

func (s *Server) stopped() bool {
	select {
	case <-s.stopping:
		return true
	default:
		return false
	}
}

func (s *Server) now() time.Duration { return time.Since(s.origin) }
