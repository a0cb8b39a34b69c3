package eventloop

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// Worker is the owner's part in one loop's turns. Only that loop's goroutine calls it.
type Worker interface {
	// BeginTurn comes before any connection is read. It reports whether there was anything to do.
	BeginTurn() (worked bool)
	// EndTurn finishes what the turn's calls of Ready have gathered.
	EndTurn()
	// Lull returns how long the next turn can be put off, unless Loop.Wake is called. Only
	// for a vacant loop, which has no connections and is dealt none, may that be poll.Forever.
	Lull(vacant bool) time.Duration
}

// Loop is a goroutine, and the connections that it serves.
type Loop struct {
	server *Server
	index  int
	poller poll.Poller
	worker Worker

	lag     lag
	absence absence
	// ready has the present turn's connections.
	ready []*Conn
	// lulling says that the loop is about to wait for input, or does.
	lulling atomic.Bool

	mu sync.Mutex
	// conns is indexed by descriptor, and has open of them.
	conns []*Conn
	open  int
	// nudged has the connections whose handlers have asked for a turn.
	nudged []*Conn
}

// Index numbers the loops from zero.
func (l *Loop) Index() int { return l.index }

// Watch has the loop take a turn whenever one of the owner's own sockets is ready.
func (l *Loop) Watch(fd int, before, after poll.Interest) error {
	return l.poller.Watch(fd, before, after)
}

// Wake ends a lull. Call it after giving Worker.Lull reason to return less.
func (l *Loop) Wake() {
	if l.lulling.Load() && l.lulling.Swap(false) {
		l.poller.Wake()
	}
}

// Rouse has a busy loop take its next turn at once.
func (l *Loop) Rouse() { l.poller.Rouse() }

// turnUntil gives the first input after a lull its turn at once, so a loop that
// is seldom used adds no delay.
func (l *Loop) turnUntil(done func() bool) {
	var (
		s      = l.server
		events []poll.Event
		due    time.Duration
		// rest is how long a lull may last before the next turn.
		rest = lookEvery
	)
	for busy := false; !done(); {
		look, absent := l.absence.looks.Add(1), l.absence.counted()
		waited, lookedAt := !busy, s.now()
		if waited {
			events = l.lull(rest, events[:0])
			busy = s.now() < due
		}
		if busy {
			l.poller.Sleep(due - s.now())
			lookedAt = s.now()
			events = l.poller.Wait(0, events[:0])
		}
		began := s.now()
		l.absence.looked(began)
		l.lag.beginTurn(began, len(events), waited, l == s.first && s.hostFull(began))
		worked := l.turn(events)
		backlog := l == s.first && s.tend(events)
		if l == s.first && (worked || backlog) {
			l.lag.stretch = s.stretch()
		}
		due = began
		if len(events) < poll.MaxEvents {
			due += s.cfg.TurnInterval() + l.lag.stretch
			l.absence.sweep, l.absence.swept = look, absent
			l.absence.sweptAt.Store(int64(lookedAt))
			if l == s.first && !s.shut && !s.queued {
				l.absence.doorEmpty = absent
			}
		}
		rest = lookEvery
		if l.absence.counted() > absent {
			rest = 0 // Until the next look ends, new input cannot be told from old.
		}
		if !worked && !backlog {
			due = began // A turn that found nothing does not put off the next.
		}
		busy = backlog || worked && (busy || s.now() >= due)
	}
}

// lull waits for input, for Wake, or until the worker or the loop itself has something to do.
func (l *Loop) lull(rest time.Duration, events []poll.Event) []poll.Event {
	l.lulling.Store(true)
	switch limit := l.worker.Lull(l.vacate()); {
	case l.hasNudged():
		rest = 0
	case limit == poll.Forever:
		rest = limit
		l.absence.stop()
	default:
		rest = min(rest, limit)
	}
	events = l.poller.Wait(rest, events)
	l.lulling.Store(false)
	return events
}

// turn finishes the work in hand before it takes on more. It reports whether there was any.
func (l *Loop) turn(events []poll.Event) (worked bool) {
	worked = l.worker.BeginTurn()
	l.findReady(events)
	l.ready = slices.DeleteFunc(l.ready, func(c *Conn) bool { return !c.stir(l) })
	for i, c := range l.ready {
		if i+1 < len(l.ready) {
			next := l.ready[i+1]
			next.fetchTLS(&next.readKeys)
		}
		c.handler.Ready(true)
	}
	clear(l.ready)
	nudged := l.serveNudged()
	l.worker.EndTurn()
	return worked || nudged || len(events) > 0
}

// findReady lists the events' connections, and starts fetching their memory. The listener and the
// owner's sockets have none, nor has a connection that has closed or moved.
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
	if fetch := l.server.cfg.Prefetch; fetch != nil {
		for _, c := range l.ready {
			fetch(c.handler)
		}
	}
}

func (l *Loop) all() []*Conn {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.open == 0 {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(l.conns), func(c *Conn) bool { return c == nil })
}

func (l *Loop) add(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns = append(l.conns, make([]*Conn, max(c.fd+1-len(l.conns), 0))...)
	l.conns[c.fd] = c
	l.open++
}

// remove must come before the descriptor is closed, and so free for another connection.
func (l *Loop) remove(c *Conn) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.conns[c.fd] = nil
	l.open--
}
