package eventloop

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
)

// Each loop that turns costs a wake-up and its owner's packets, however little it has to do. So only as many
// turn as the load needs. When that number changes, each connection is dealt to the next loop in order as it
// comes to rest. Those in use are so spread evenly, and an idle one is not touched unless its loop is to stop.

// redealGap is the least time between two deals that are made only because the load is uneven.
const redealGap = time.Second

// deal is the loops among which connections are spread.
type deal struct {
	loops []*Loop
	at    time.Duration
	// dealt counts the connections that have been given one.
	dealt atomic.Uint64
}

// dealer starts the loops. Only the first loop's goroutine changes it.
type dealer struct {
	deal      atomic.Pointer[deal]
	newPoller func() (poll.Poller, error)
	// loops has all that have been started. One that is no longer needed waits, at no cost, until ended is set.
	loops []*Loop
	ended atomic.Bool
}

// Loops returns how many loops the connections are spread over.
func (s *Server) Loops() int { return len(s.deal.Load().loops) }

func (s *Server) addLoop() (*Loop, error) {
	poller, err := s.newPoller()
	if err != nil {
		return nil, err
	}
	l := &Loop{server: s, index: len(s.loops), poller: poller}
	l.absence.lookedAt.Store(int64(s.now()))
	l.worker, s.loops = s.cfg.Start(l), append(s.loops, l)
	return l, nil
}

// fitLoops outlasts a shortage of files: the next turn tries again.
func (s *Server) fitLoops() {
	want := s.cfg.Loops()
	for len(s.loops) < want {
		l, err := s.addLoop()
		if err != nil {
			return
		}
		s.borrowed.Go(func() { l.turnUntil(s.ended.Load) })
	}
	if d := s.deal.Load(); want != len(d.loops) || d.uneven() && s.now()-d.at >= redealGap {
		s.deal.Store(&deal{loops: s.loops[:want], at: s.now()})
	}
}

func (d *deal) uneven() bool { return slices.ContainsFunc(d.loops, (*Loop).Behind) && !d.behind() }

func (d *deal) behind() bool {
	return !slices.ContainsFunc(d.loops, func(l *Loop) bool { return !l.Behind() })
}

func (s *Server) endLoops() {
	s.ended.Store(true)
	for _, l := range s.loops {
		l.poller.Wake()
	}
}

// vacate has a loop that is no longer needed pass on its idle connections. It reports whether it has none left.
func (l *Loop) vacate() (vacant bool) {
	if l.index < l.server.Loops() {
		return false
	}
	vacant = true
	for _, c := range l.all() {
		c.mu.Lock()
		if c.resting {
			c.followDealLocked()
		}
		vacant = vacant && c.loop != l
		c.mu.Unlock()
	}
	return vacant
}

// followDealLocked is called for a connection at rest. One that cannot move now does at its next rest.
// None moves once the server is stopping, which must find each of them.
func (c *Conn) followDealLocked() {
	d := c.server.deal.Load()
	if d == c.dealt || !c.established || c.nudged || len(c.marks) > 0 || c.server.stopped() {
		return
	}
	c.dealt = d
	from, to := c.loop, d.loops[d.dealt.Add(1)%uint64(len(d.loops))]
	if to == from {
		return
	}
	to.add(c)
	if c.server.stopped() || to.poller.Watch(c.fd, 0, c.watched) != nil {
		to.remove(c)
		return
	}
	_ = from.poller.Watch(c.fd, c.watched, 0) // It cannot fail for a socket that is watched.
	from.remove(c)

	now := c.server.now()
	to.absence.resume(now)
	shift := to.absence.read(now) - from.absence.read(now)
	c.empty, c.since, c.probed = c.empty+shift, c.since+shift, c.probed+shift
	c.heard.Add(int64(shift))
	c.loop, c.restedIn = to, to.absence.looks.Load()
	to.Wake()
}
