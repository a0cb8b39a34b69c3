package admission

import (
	"maps"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// senderLife is how long a silent sender is remembered.
	senderLife = 30 * time.Second
	forever    = time.Duration(1<<63 - 1)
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

	limit    limit
	approach approach
	rounds   rounds
	// patience is that of all callers, and writers that of those who wait for a commit.
	patience, writers patience
	// commit is how long writes usually take once they have left the queue.
	commit time.Duration
	// peak is the most that has been delivered since the limit was set.
	peak    float64
	senders map[msg.Addr]*sender
	cells   map[cell.ID]*cellLoad
	// owed has the senders with credit to come.
	owed []*sender

	stepAt, forgetAt time.Duration
	// The last request came at arrivedAt, and they have come with no gap of StaleWait since flowingSince.
	arrivedAt, flowingSince time.Duration
	// backlogged says that the last request taken left others behind, and emptied that one in this step did not.
	backlogged, emptied bool
	waits               []time.Duration
	status              Status
}

type sender struct {
	addr msg.Addr
	// Its first request came at met, and its last at heard.
	met, heard time.Duration
	// delay is how late its last request came.
	delay  time.Duration
	served meter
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
		s = &sender{addr: from, met: now, heard: now}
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

// Arrived notes how late a request has come, and how long its caller will wait.
func (g *Granter) Arrived(now time.Duration, from msg.Addr, r *msg.Request) {
	s := g.sender(now, from)
	if now-g.arrivedAt >= StaleWait {
		g.flowingSince = now
	}
	s.heard, g.arrivedAt = now, now
	g.patience.add(now, r.Patience)
	if r.Write {
		g.writers.add(now, r.Patience)
	}
	// Due counts from a reading of the clock that the sender was given. One from before they
	// met is of the clock that this node had before it restarted, and says nothing of a queue.
	delay := max(time.Duration(int32(stamp(now)-r.Due))*time.Millisecond, 0)
	if r.Due != 0 && delay <= now-s.met {
		// A queue keeps delivering. Time in which nothing came was a pause or a cut.
		s.delay = min(delay, now-g.flowingSince)
		g.approach.add(s, s.delay)
		g.rounds.add(s.delay)
	}
}

// stamp is a time as messages carry it.
func stamp(t time.Duration) uint32 { return max(uint32(t.Milliseconds()), 1) }

// Took notes that a request has left the queue to be served.
func (g *Granter) Took(now time.Duration, from msg.Addr, r *msg.Request, left Backlog) {
	g.Tick(now)
	s, c := g.sender(now, from), g.cell(r.Cell)
	rate, cost := s.served.add(now, 1), charge(r.Cost)
	g.limit.served.add(now, 1)
	c.served.add(now, cost)
	g.limit.busiest, c.busiest = max(g.limit.busiest, rate), max(c.busiest, rate*cost)
	c.wait, c.emptied, c.backlogged = min(c.wait, left.Wait), c.emptied || !left.InCell, left.InCell
	g.limit.full = left.Full
	g.emptied, g.backlogged = g.emptied || !left.InQueue, left.InQueue
	if !r.WantsCredit && g.limit.rate == 0 && c.rate == 0 {
		return // The reply will do.
	}
	if s.credit == nil {
		s.credit, g.owed = &msg.Credit{Store: g.Store}, append(g.owed, s)
	}
	s.credit.Taken = append(s.credit.Taken, msg.Taken{ID: r.ID, Cell: r.Cell, Rate: c.grant()})
}

// Lengths is what a Granter asks of its Queue.
type Lengths interface {
	Len() int
	LenOf(cell.ID) int
}

// Swept follows a Sweep of the queue. A backlog that was refused is over, though none of it was taken.
func (g *Granter) Swept(q Lengths) {
	g.backlogged = g.backlogged && q.Len() > 0
	for id, c := range g.cells {
		c.backlogged = c.backlogged && q.LenOf(id) > 0
	}
}

// Round is for a store, which reads all that has come in each round, and then calls this. commit is its Commits' usual time.
// A full router leaves a queue unread, so its rounds say nothing of a wait for a core.
func (g *Granter) Round(now, commit time.Duration) {
	g.rounds.end(now)
	g.commit = commit
}

// Flush sends the credit that is owed.
func (g *Granter) Flush(now time.Duration, send func(msg.Addr, msg.Message)) {
	for _, s := range g.owed {
		s.credit.Rate = g.limit.grant() * msg.Rate(max(g.Queues, 1))
		// A window holds the part of its sender's delay that is no queue to be rid of.
		s.credit.Wait, s.credit.Clock = max(s.delay-g.excess(), 0), stamp(now)
		if s.credit.Rate == 0 {
			s.credit.Wait += g.patience.burst()
		}
		send(s.addr, s.credit)
		s.credit = nil
	}
	g.owed = g.owed[:0]
}

// Tick moves the limits if that is due. Call it at each Step while Status shows any, or they outlast their cause.
func (g *Granter) Tick(now time.Duration) {
	if now < g.stepAt {
		return
	}
	if now >= g.forgetAt {
		g.forgetAt = now + memory
		maps.DeleteFunc(g.senders, func(_ msg.Addr, s *sender) bool { return now-s.heard > senderLife })
	}
	if now-g.stepAt > memory {
		// The rates have decayed since these waits were seen, so a cut for them would be to nothing.
		for _, c := range g.cells {
			c.wait = forever
		}
	}
	g.status = Status{}
	usual := g.usualWait()
	g.stepCells(now, usual)
	g.stepLink(now, usual)
	g.stepAt, g.emptied = now+Step, false
}

// usualWait returns the wait that three quarters of the cells which had a turn were within, or forever if none did.
// A step in which a backlog did not move was a pause, and says nothing of the load.
func (g *Granter) usualWait() time.Duration {
	if g.emptied || !g.backlogged {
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
	standing := g.patience.standing()
	for id, c := range g.cells {
		switch {
		case c.emptied || !c.backlogged || g.emptied:
			c.step(now, 0, standing, len(g.senders))
		case c.wait != forever:
			c.step(now, max(c.wait-headroom*usual, 0), standing, len(g.senders))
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

// excess is the delay on the way in beyond what is put up with.
func (g *Granter) excess() time.Duration { return max(g.approach.delay-g.patience.allowance(), 0) }

// excused is the part of the delay that long rounds explain, as far as every caller has room for it. It is negative
// only if writers lack room: a reader waits for no commit, and gains nothing if that is made shorter.
func (g *Granter) excused() time.Duration {
	return max(g.rounds.excuse(g.patience.room(g.commit)), min(g.rounds.excuse(g.writers.room(g.commit)), 0))
}

func (g *Granter) stepLink(now, wait time.Duration) {
	g.approach.step(now, len(g.senders), g.limit.rate > 0, g.excused())
	g.peak = max(g.peak, g.limit.delivered)
	if g.limit.rate == 0 {
		g.peak = g.limit.delivered
	}
	served := g.limit.served.rate(now)
	settled := g.approach.settle(now, wait <= Target && g.approach.usual-g.approach.distance > g.patience.allowance() && served <= keptBusy*g.peak)
	g.status.Transit = g.approach.delay
	switch {
	case settled && g.limit.rate > 0:
		// The cuts were for nothing, and are undone.
		g.limit.rate, g.peak = max(g.limit.rate, g.peak/float64(max(len(g.senders), 1))), served
	case wait != forever:
		g.status.Wait = wait + g.approach.delay
		// The delay on the way in is scaled to be Target where it is Target beyond the allowance.
		wait += g.approach.delay * Target / (Target + g.patience.allowance())
		g.limit.step(now, wait, g.patience.standing(), len(g.senders))
	}
	if g.limit.rate > 0 {
		g.status.Cells, g.status.Held = len(g.cells), max(g.status.Held, g.limit.held)
	}
}
