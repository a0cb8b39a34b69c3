package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// senderLife is how long a silent sender is remembered. A transit that is off by
	// as much is from a new process, with a new clock.
	senderLife = 30 * time.Second
	// clockDrift is how fast a sender's usual transit may rise unnoticed.
	clockDrift = 1.0 / 4096
	// A stop counts for maxStop at most, and is forgotten over memory.
	maxStop = 100 * time.Millisecond
	// idleRate is too few requests a second to make a queue, even in the longest stop.
	idleRate = leastQueue * float64(time.Second/maxStop)
	// pauseMemory spans several of a quota's stops.
	pauseMemory = 3 * time.Second
	forever     = time.Duration(1<<63 - 1)
)

// Granter sizes the windows of those who send to one Queue, and returns their credit.
//
// It keeps a limit on each sender's requests, steered by the wait that most cells have, and
// one on its cost in each cell, steered by how much longer that cell waits. So a hot cell pays alone.
type Granter struct {
	// Store is the store that the queue leads to.
	Store cell.NodeID
	// Queues is how many like it share the senders' windows for that store, if more than one.
	Queues int

	limit limit
	// peak is the most that has been served since the limit was set.
	peak    float64
	senders map[msg.Addr]*sender
	cells   map[cell.ID]*cellLoad
	// owed has the senders with credit to come.
	owed []*sender

	stepAt, forgetAt time.Duration
	// timedAt is when the transit was last measured.
	timedAt time.Duration
	// took is when a request was last taken, and stop the longest that a backlog has lately stood still.
	took, stop time.Duration
	backlogged bool
	// pause is the longest that the whole node has lately stood still while requests were coming.
	pause  time.Duration
	seen   observations
	waits  []time.Duration
	status Status
}

// observations are those of the present step.
type observations struct {
	// transit is the least delay before the queue. first and several say who showed it.
	transit time.Duration
	first   *sender
	several bool
	// longest is the greatest such delay, and silence the longest that the node did nothing.
	longest, silence time.Duration
	// emptied says that the queue has been empty.
	emptied bool
	// onTime is the latest of that of the senders who were heard.
	onTime time.Duration
}

type sender struct {
	addr   msg.Addr
	heard  time.Duration
	served meter
	// usual is its shortest transit, on two clocks that share no origin. It is known if timed.
	usual time.Duration
	timed bool
	// onTime is when its transit was last within Target of that.
	onTime time.Duration
	credit *msg.Credit
}

type cellLoad struct {
	limit
	// wait is the least in this step, or forever if nothing was taken.
	wait                time.Duration
	emptied, backlogged bool
}

// Status is what the last step showed.
type Status struct {
	// Wait is the standing wait of most cells, of which Transit was before the queue.
	Wait, Transit time.Duration
	// Cells is the number that are held back, and Held how far, from 0 to under 1.
	Cells int
	Held  float64
}

// Status tells background work whether clients leave it any room.
func (g *Granter) Status() Status { return g.status }

func (g *Granter) sender(now time.Duration, from msg.Addr) *sender {
	s := g.senders[from]
	if s == nil {
		if g.senders == nil {
			g.senders, g.cells = map[msg.Addr]*sender{}, map[cell.ID]*cellLoad{}
		}
		s = &sender{addr: from, heard: now}
		g.senders[from] = s
	}
	return s
}

func (g *Granter) cell(id cell.ID) *cellLoad {
	c := g.cells[id]
	if c == nil {
		c = &cellLoad{wait: forever}
		g.cells[id] = c
	}
	return c
}

// Arrived notes how much longer than usual a request took to come. A small host fills
// in its tunnel, its kernel or its sockets, while the process sees an empty queue.
func (g *Granter) Arrived(now time.Duration, from msg.Addr, r *msg.Request) {
	s, seen := g.sender(now, from), &g.seen
	took := time.Duration(int32(uint32(now.Milliseconds())-r.Sent)) * time.Millisecond
	s.usual, s.heard = min(s.usual+time.Duration(float64(now-s.heard)*clockDrift), took), now
	switch delay := took - s.usual; {
	case !s.timed || delay > senderLife:
		s.usual, s.timed = took, true
	case seen.first == nil:
		seen.transit, seen.longest, seen.first = delay, delay, s
	default:
		seen.transit, seen.several = min(seen.transit, delay), seen.several || s != seen.first
		seen.longest = max(seen.longest, delay)
	}
	if took-s.usual <= Target {
		s.onTime = now
	}
	seen.onTime = max(seen.onTime, s.onTime)
}

// Woke notes for how long the whole node has done nothing. If requests come late as well, its host was stopped.
func (g *Granter) Woke(after time.Duration) { g.seen.silence = max(g.seen.silence, after) }

// Took notes that a request has left the queue to be served. A node that works in
// jerks, as under a CPU quota, needs a stop's worth of work at hand, so that wait does not count.
func (g *Granter) Took(now time.Duration, from msg.Addr, r *msg.Request, left Backlog) {
	g.Tick(now)
	s, c := g.sender(now, from), g.cell(r.Cell)
	if g.backlogged {
		g.stop = max(g.stop, min(now-g.took, maxStop))
	}
	g.took = now
	rate, cost := s.served.add(now, 1), charge(r.Cost)
	g.limit.served.add(now, 1)
	c.served.add(now, cost)
	g.limit.busiest, c.busiest = max(g.limit.busiest, rate), max(c.busiest, rate*cost)
	c.wait, c.emptied, c.backlogged = min(c.wait, max(left.Wait-g.stop, 0)), c.emptied || !left.InCell, left.InCell
	g.seen.emptied, g.backlogged = g.seen.emptied || !left.InQueue, left.InQueue
	if !r.WantsCredit && g.limit.rate == 0 && c.rate == 0 {
		return // The reply will do.
	}
	if s.credit == nil {
		s.credit, g.owed = &msg.Credit{Store: g.Store}, append(g.owed, s)
	}
	s.credit.Taken = append(s.credit.Taken, msg.Taken{ID: r.ID, Cell: r.Cell, Rate: c.grant()})
}

// Flush sends the credit that is owed.
func (g *Granter) Flush(send func(msg.Addr, msg.Message)) {
	for _, s := range g.owed {
		s.credit.Rate = g.limit.grant() * msg.Rate(max(g.Queues, 1))
		s.credit.Stop = max(g.stop, g.pause)
		send(s.addr, s.credit)
		s.credit = nil
	}
	g.owed = g.owed[:0]
}

// Tick moves the limits if that is due. Only Status needs it to be called.
func (g *Granter) Tick(now time.Duration) {
	if now < g.stepAt {
		return
	}
	if now >= g.forgetAt {
		g.forgetAt = now + memory
		maps.DeleteFunc(g.senders, func(_ msg.Addr, s *sender) bool { return now-s.heard > senderLife })
	}
	g.status = Status{Transit: g.status.Transit}
	g.pause -= g.pause * Step / pauseMemory
	if pause := min(g.seen.silence, g.seen.longest, maxStop); pause > Target {
		g.pause = max(g.pause, pause)
	}
	usual := g.usualWait()
	g.stepCells(now, usual)
	g.stepLink(now, usual)
	g.stepAt, g.seen, g.stop = now+Step, observations{}, g.stop-g.stop*Step/memory
}

// usualWait returns the wait that three quarters of the cells which had a turn were within, or forever if none did.
// A step in which a backlog did not move was a pause, and says nothing of the load.
func (g *Granter) usualWait() time.Duration {
	if g.seen.emptied || !g.backlogged {
		return 0
	}
	g.waits = g.waits[:0]
	for _, c := range g.cells {
		if c.wait != forever {
			g.waits = append(g.waits, c.wait)
		}
	}
	if len(g.waits) == 0 {
		return forever
	}
	slices.Sort(g.waits)
	return g.waits[(len(g.waits)-1)*3/4]
}

// stepCells holds back the cells that wait far longer than the rest.
func (g *Granter) stepCells(now, usual time.Duration) {
	for id, c := range g.cells {
		switch {
		case c.emptied || !c.backlogged || g.seen.emptied:
			c.step(now, 0, g.pause, len(g.senders))
		case c.wait != forever:
			c.step(now, max(c.wait-headroom*usual, 0), g.pause, len(g.senders))
		}
		if c.rate > 0 {
			g.status.Cells, g.status.Held = g.status.Cells+1, max(g.status.Held, c.held)
		}
		c.wait, c.emptied = forever, false
		if !c.backlogged && c.served.rate(now) < leastRate/maxCost {
			delete(g.cells, id)
		}
	}
}

func (g *Granter) stepLink(now, wait time.Duration) {
	seen, served := &g.seen, g.limit.served.rate(now)
	// One sender's clock must not hold the others back.
	if seen.several || seen.first != nil && len(g.senders) == 1 {
		// What came during a pause takes long to clear on a busy host, and sending less would not shorten that.
		g.status.Transit, g.timedAt = seen.transit*Target/(Target+g.pause/2), now
	} else if now-g.timedAt > memory {
		g.status.Transit = 0
	}
	g.peak = max(g.peak, served)
	if g.limit.rate == 0 {
		g.peak = served
	}
	// A queue would have kept the node busy. This is a longer way, a slow clock, or a core that something else has.
	noQueue := wait < Target && g.status.Transit > Target && served < g.peak*leastShare/2
	switch {
	case wait == forever:
	case noQueue && served < idleRate && seen.first != nil && now-seen.onTime >= memory:
		// With so few requests, steps are too rare to time the delay, and the peak says nothing of the capacity.
		g.limit.rate, g.limit.over, g.status.Transit = 0, 0, 0
		g.startOver(served)
	case noQueue && g.limit.over >= memory:
		// The cuts were for nothing, and are undone.
		g.limit.rate = max(g.limit.rate, g.peak/float64(max(len(g.senders), 1)))
		g.startOver(served)
	default:
		g.status.Wait = wait + g.status.Transit
		g.limit.step(now, g.status.Wait, g.pause, len(g.senders))
	}
	if g.limit.rate > 0 {
		g.status.Cells, g.status.Held = len(g.cells), max(g.status.Held, g.limit.held)
	}
}

// startOver takes each sender's next transit for its usual one.
func (g *Granter) startOver(served float64) {
	g.peak, g.pause = served, 0
	for _, s := range g.senders {
		s.timed = false
	}
}
