package store

import (
	"maps"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/throttle"
)

const (
	// shedInterval is how often the levels are worked out.
	shedInterval = 50 * time.Millisecond
	// A request to a throttled cell may queue for one part in so many of its caller's time. The
	// rest is for a read's round trip, or a write's two: an answer that comes late is work lost.
	readShare, writeShare = 2, 4
	leastPatience         = 50 * time.Millisecond
	// mostReserve is enough for those trips, however long the caller can wait.
	mostReserve = time.Second
	// maxGateways bounds the gateways that are followed. Others are served all the same.
	maxGateways = 1 << 15
)

// shedder keeps a store's queue short. A refusal here costs nearly as much as an
// answer, so it sets a level for each cell, by which gateways hold requests back.
//
// Only tick must keep to one goroutine.
type shedder struct {
	// hostDelay measures how long packets queue outside the process.
	hostDelay func(now time.Duration) time.Duration
	// Each worker has an inbox and a valve, since one cell can use up its worker alone.
	inboxes  []*inbox
	valves   []valve
	tally    tally
	bulletin throttle.Bulletin
	// began is when the interval did, and ticked when tick was last called.
	began, ticked time.Duration
	sceptic       sceptic
	approach      approach

	state atomic.Pointer[distress]
	// newsy says that the board may have something to tell. A calm store's replies take no lock.
	newsy atomic.Bool

	mu       sync.Mutex
	now      time.Duration
	gateways map[msg.Addr]*gatewayState
	sweepAt  time.Duration
	delays   delays
	board    throttle.Board
}

type gatewayState struct {
	transit
	told time.Duration
}

// distress is what the last interval showed.
type distress struct {
	levels [cell.Count]throttle.Level
	// cells counts those with a level, and admitted is the part of all demand that the levels let through.
	cells    int
	admitted float64
	// The delays are before the inbox, as requests and as the kernel show them.
	arrivalDelay, hostDelay time.Duration
}

// queueing reports whether the store has had a queue that held anyone back, or would have.
func (d *distress) queueing() bool { return d.admitted < 1 || d.arrivalDelay > 3*targetWait }

func newShedder(self cell.NodeID, inboxes []*inbox, hostDelay func(now time.Duration) time.Duration) *shedder {
	s := &shedder{
		hostDelay: hostDelay, inboxes: inboxes, valves: make([]valve, len(inboxes)),
		bulletin: throttle.Bulletin{Store: self}, gateways: map[msg.Addr]*gatewayState{},
	}
	s.state.Store(&distress{admitted: 1})
	return s
}

func (s *shedder) distress() *distress { return s.state.Load() }

// hear takes the stamps and the bulletins from a connection's messages.
func (s *shedder) hear(now time.Duration, from msg.Addr, batch []msg.Message) {
	if from.Node.Role() != cell.RoleGateway {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = max(s.now, now)
	g, queued := s.gateways[from], s.distress().arrivalDelay > 2*targetWait
	if g == nil {
		if g = new(gatewayState); len(s.gateways) < maxGateways {
			s.gateways[from] = g
		}
	}
	for _, m := range batch {
		if r, ok := m.(*msg.Request); ok {
			if delay, known := g.delay(now, r.Sent, queued); known {
				s.delays.add(delay)
			}
			if len(r.Bulletins) > 0 {
				s.board.Hear(s.now, r.Bulletins...)
				s.newsy.Store(true)
			}
		}
	}
}

// tell returns the bulletins for a reply.
func (s *shedder) tell(to msg.Addr) []throttle.Bulletin {
	if !s.newsy.Load() {
		return nil
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if g := s.gateways[to]; g != nil {
		return s.board.Tell(s.now, &g.told)
	}
	return nil
}

// verdict is what becomes of a request that has reached the front.
type verdict uint8

const (
	serve verdict = iota
	refuse
	// drop is for a read whose caller has gone. A write is always answered, since
	// a retry may have joined it in the gateway, and would be left in doubt.
	drop
)

// judge decides whether a request that was in the inbox for wait is still worth serving.
func (s *shedder) judge(in *inbox, r *msg.Request, wait time.Duration) verdict {
	limit := r.Timeout
	if d := s.distress(); d.levels[r.Cell] > 0 {
		wait += d.arrivalDelay
		if limit /= readShare; r.Write {
			limit = r.Timeout / writeShare
		}
		limit = min(max(limit, leastPatience, r.Timeout-mostReserve), r.Timeout)
	}
	if wait <= limit {
		return serve
	}
	if in.spared.Add(1); wait > r.Timeout && !r.Write {
		return drop
	}
	return refuse
}

// tick steers the valves if that is due.
func (s *shedder) tick(now time.Duration) {
	s.approach.noteTick(now - s.ticked)
	s.ticked = now
	span := now - s.began
	if span < shedInterval {
		return
	}
	s.began = now
	d := &distress{admitted: 1, arrivalDelay: s.collectDelay(span), hostDelay: s.hostDelay(now)}
	s.approach.follow(d.arrivalDelay, d.hostDelay, span)
	var offered, admitted float64
	for i, in := range s.inboxes {
		in.collect(&s.tally)
		v := &s.valves[i]
		v.steer(&s.tally, span, &s.approach)
		for id, level := range v.levels {
			d.levels[id] = max(d.levels[id], level)
			offered, admitted = offered+v.demand[id].at(0), admitted+v.demand[id].at(max(level, s.approach.floor))
		}
	}
	if admitted < offered {
		d.admitted = admitted / offered
	}
	b := &s.bulletin
	b.Floor, b.Levels = s.approach.floor, b.Levels[:0]
	for id, level := range d.levels {
		if level > 0 {
			d.cells++
			b.Levels = append(b.Levels, byte(id), byte(level))
		}
	}
	s.state.Store(d)
	s.publish(now)
}

func (s *shedder) collectDelay(span time.Duration) time.Duration {
	s.mu.Lock()
	defer s.mu.Unlock()
	delay := s.sceptic.weigh(&s.delays, span)
	s.delays = delays{}
	return delay
}

// publish posts the bulletin if there is one, and forgets the gateways that have gone.
func (s *shedder) publish(now time.Duration) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.now = max(s.now, now)
	s.board.Issue(s.now, s.bulletin)
	s.newsy.Store(s.board.Fresh(s.now))
	if now >= s.sweepAt {
		s.sweepAt = now + floorLife
		maps.DeleteFunc(s.gateways, func(_ msg.Addr, g *gatewayState) bool { return now > g.turnAt+2*floorLife })
	}
}
