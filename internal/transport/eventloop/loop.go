// Package eventloop serves many TCP connections, with or without TLS, from one
// goroutine. It knows nothing of what they say.
//
// A connection is either at rest, when the loop watches it, or held by its
// Handler, which may pass it from goroutine to goroutine until it releases or
// closes it. Reads and writes do not wait. What must wait, such as a handshake or
// a slow client, borrows a goroutine for that time only.
//
// A busy loop turns at intervals, and is deaf in between. So it wakes once for many
// connections, and nobody pays for waking it. A large turn is shared among threads.
//
// Locks are taken in the order Conn.mu, Loop.mu.
package eventloop

import (
	"container/list"
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const (
	// surplusConns are accepted past Config.MaxConns, only to be refused politely.
	// Any more are closed unread.
	surplusConns = 256
	// otherFiles is kept back from the limit on open files, for the rest of the process.
	otherFiles = 1024
	mostConns  = 1 << 16
	// fullTurn is the most connections that a turn accepts, and about the most that it reads.
	fullTurn = 256
	// After a turn that has read ampleTurn connections, the next does not wait.
	ampleTurn = 64
	// lastCall is how long a stopping loop waits for input on a connection at
	// rest, since some may be on its way.
	lastCall = 250 * time.Millisecond

	never = time.Duration(math.MaxInt64)
)

// Handler is the other side of one connection.
type Handler interface {
	// Ready hands over the connection, which may have input. If inTurn, the loop
	// waits for it, so it must not wait itself, and Config.EndTurn will follow.
	// Other connections' calls may run at the same time.
	Ready(inTurn bool)
}

// Config is what a Loop needs from its owner.
type Config struct {
	// TLS is nil for plain connections.
	TLS *tls.Config
	// MaxConns bounds the connections. See Conn.Surplus and MostConns.
	MaxConns int
	// TurnInterval is the longest time between the turns of a busy loop.
	TurnInterval time.Duration
	// Portion is how many connections one thread serves in a turn before another helps.
	Portion int
	// Patience bounds a handshake, a call of Conn.Patiently, and the wait for a
	// peer to take what was written. Idle bounds the time between two sends.
	Patience, Idle time.Duration
	// Open returns the Handler of a new connection.
	Open func(*Conn) Handler
	// Prefetch, if set, is told of each Handler of a turn before any is called. It must not read one.
	Prefetch func(Handler)
	// EndTurn finishes what a turn's calls of Ready have gathered.
	EndTurn func()
	// HostFull, if set, reports whether other processes that serve the same clients are short
	// of processor time. It is asked in each turn while new clients are coming.
	HostFull func() bool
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

// Loop is a listener and its connections.
type Loop struct {
	cfg      Config
	poller   poll.Poller
	listener int
	origin   time.Time
	door
	lag     lag
	absence absence
	// ready has the present turn's connections.
	ready []*Conn
	// greeting counts the handshakes that are using the processor.
	greeting atomic.Int32
	// stopping is closed under mu.
	stopping chan struct{}
	// expires is the time.Duration at which all rests end.
	expires  atomic.Int64
	borrowed sync.WaitGroup

	mu sync.Mutex
	// conns is indexed by descriptor.
	conns []*Conn
	open  int
	// lobby has the connections that wait to be let in, oldest first.
	lobby   list.List
	stalled stalled
	// nudged has the connections whose handlers have asked for a turn, and lull says that the loop needs waking for one.
	nudged []*Conn
	lull   bool
}

// New takes over a listener. If it succeeds, the caller must Run the Loop.
func New(listener *net.TCPListener, cfg Config) (*Loop, error) {
	poller, err := poll.NewParking()
	if err != nil {
		return nil, err
	}
	return newLoop(poller, listener, cfg)
}

func newLoop(poller poll.Poller, listener *net.TCPListener, cfg Config) (*Loop, error) {
	fd, err := poll.Detach(listener)
	if err == nil {
		err = poller.Watch(fd, 0, poll.Readable)
		if err != nil {
			_ = unix.Close(fd)
		}
	}
	if err != nil {
		poller.Close()
		return nil, fmt.Errorf("watch the listener: %w", err)
	}
	prepare(fd, cfg.MaxConns)
	l := &Loop{cfg: cfg, poller: poller, listener: fd, door: door{queue: longestQueue}, origin: time.Now(), stopping: make(chan struct{})}
	l.expires.Store(int64(never))
	return l, nil
}

// Conns is the number of open connections.
func (l *Loop) Conns() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.open
}

// Run serves until ctx ends. It then closes the listener and each connection
// that stays at rest, and returns when the handlers have closed the others.
func (l *Loop) Run(ctx context.Context) {
	context.AfterFunc(ctx, func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		close(l.stopping)
		l.poller.Wake()
	})
	l.turnUntil(l.stopped)

	_, _ = l.poller.Watch(l.listener, poll.Readable, 0), unix.Close(l.listener)
	l.listener = -1
	l.expires.Store(int64(l.now() + lastCall))
	for _, c := range l.all() {
		c.review()
	}
	l.turnUntil(func() bool { return l.Conns() == 0 })
	l.borrowed.Wait()
	l.poller.Close()
}

func (l *Loop) all() []*Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	return slices.DeleteFunc(slices.Clone(l.conns), func(c *Conn) bool { return c == nil })
}

func (l *Loop) stopped() bool {
	select {
	case <-l.stopping:
		return true
	default:
		return false
	}
}

func (l *Loop) now() time.Duration { return time.Since(l.origin) }

// turnUntil gives the first input after a lull its turn at once, so a loop that
// is seldom used adds no delay.
func (l *Loop) turnUntil(done func() bool) {
	var (
		events []poll.Event
		due    time.Duration
		// rest is how long a lull may last before the next turn.
		rest = lookEvery
	)
	for busy := false; !done(); {
		look, absent := l.absence.looks.Add(1), l.absence.counted()
		waited := !busy
		if waited {
			if !l.beginLull() {
				rest = 0
			}
			events = l.poller.Wait(rest, events[:0])
			busy = l.now() < due
		}
		if busy {
			l.poller.Sleep(due - l.now())
			events = l.poller.Wait(0, events[:0])
		}
		began := l.now()
		l.absence.looked(began)
		l.lag.beginTurn(began, len(events), waited, l.hostFull(began))
		backlog := l.turn(events)
		if len(events) < poll.MaxEvents {
			l.absence.sweep, l.absence.swept = look, absent
			if !l.shut && !l.queued {
				l.absence.doorEmpty = absent
			}
		}
		rest = lookEvery
		if l.absence.counted() > absent {
			rest = 0 // Until the next look ends, new input cannot be told from old.
		}
		if waited && len(events) == 0 && !backlog {
			busy = false
			continue // The lull goes on.
		}
		if backlog && l.rationed() {
			backlog, rest = false, lateAfter
		}
		// The larger the batch, the less there is to gain by waiting for more.
		due = began + l.cfg.TurnInterval*time.Duration(ampleTurn-len(events))/ampleTurn
		busy = backlog || len(events) > 0 && (busy || l.now() >= due)
	}
}

// turn serves the connections that it has before it spends anything on new ones.
// It reports whether new clients are left waiting.
func (l *Loop) turn(events []poll.Event) (backlog bool) {
	l.findReady(events)
	threads.Share(len(l.ready), l.cfg.Portion, func(i int) {
		if c := l.ready[i]; c.stir() {
			c.handler.Ready(true)
		}
	})
	clear(l.ready)
	l.serveNudged()
	l.cfg.EndTurn()
	l.served += len(events)
	if l.shut && l.allowance() > 0 || slices.ContainsFunc(events, func(e poll.Event) bool { return e.FD == l.listener }) {
		l.acceptedAt = l.now()
		l.acceptSome()
	}
	backlog = l.greetSome()
	l.fitDoor()
	return backlog
}

// findReady lists the events' connections, and starts fetching their memory. The listener has
// none, nor has a connection that has closed.
func (l *Loop) findReady(events []poll.Event) {
	l.ready = l.ready[:0]
	l.mu.Lock()
	for _, e := range events {
		if e.FD < len(l.conns) && l.conns[e.FD] != nil {
			l.ready = append(l.ready, l.conns[e.FD])
			prefetch.Value(l.conns[e.FD])
		}
	}
	l.mu.Unlock()
	if l.cfg.Prefetch != nil {
		for _, c := range l.ready {
			l.cfg.Prefetch(c.handler)
		}
	}
}

// acceptSome outlasts a shortage of files or memory: the next turn tries again.
func (l *Loop) acceptSome() {
	for range fullTurn {
		fd, err := accept(l.listener)
		l.queued = !poll.WouldBlock(err)
		if err != nil {
			return
		}
		if l.Conns() >= l.cfg.MaxConns {
			l.evict()
		}
		if open := l.Conns(); open < l.cfg.MaxConns+surplusConns {
			l.add(newConn(l, fd, open >= l.cfg.MaxConns))
		} else {
			_ = unix.Close(fd)
		}
	}
}

func (l *Loop) add(c *Conn) {
	l.mu.Lock()
	l.conns = append(l.conns, make([]*Conn, max(c.fd+1-len(l.conns), 0))...)
	l.conns[c.fd] = c
	l.open++
	l.mu.Unlock()
	c.handler = l.cfg.Open(c)
	c.rest(poll.Readable)
}

// remove must come before the descriptor is closed, and so free for another connection.
func (l *Loop) remove(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c.fd] = nil
	if c.place != nil {
		l.lobby.Remove(c.place)
	}
	l.open--
	if l.open == 0 && l.stopped() {
		l.poller.Wake()
	}
}
