package load

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/history"
	"github.com/ferrowise/cellgate/internal/load/caller"
	"github.com/ferrowise/cellgate/internal/poll"
)

const (
	// warmFor is the time in flight for which connections are opened beforehand. A
	// stall holds up that many requests, and then the machine has no time for dials.
	warmFor = 500 * time.Millisecond
	// One request in oldestEvery takes the connection that has been idle longest,
	// which keeps them all open for a burst.
	oldestEvery = 16
	// maxDiscards bounds the unfit connections that one request closes before it
	// dials, since closing a whole pool at once would make other requests late.
	maxDiscards = 8
)

// conn is a connection, with its attempt if it has one.
type conn struct {
	caller.Stream
	gateway *gateway
	job     job
	sent    time.Duration
	// freed is when it became idle, and breaks its gateway's count when it was dialled.
	freed  time.Time
	breaks uint64
	closed bool
}

// pool is one gateway's connections. Only the loop touches it.
type pool struct {
	// trafficRoom and probeRoom are how many more attempts may be in progress.
	// Probes have their own, which traffic cannot use up.
	trafficRoom, probeRoom int
	// idle has the last used at the end, and may list some that have been closed.
	idle  []*conn
	taken uint
	// waiting are the jobs that found no idle connection. They take the first to
	// become free, and there are never fewer dials in progress.
	waiting []pending
	// open counts the connections and the dials, and warm is what it should reach
	// before the run.
	open, dials, warm int
}

func (p *pool) roomFor(j *job) *int {
	if j.Purpose == history.Probe {
		return &p.probeRoom
	}
	return &p.trafficRoom
}

// pop takes the connection that was used last, like most HTTP clients: its memory
// is still in the processor's caches at both ends.
func (p *pool) pop() (c *conn) {
	if p.taken++; p.taken%oldestEvery == 0 {
		c, p.idle = p.idle[0], p.idle[1:]
	} else {
		c, p.idle = p.idle[len(p.idle)-1], p.idle[:len(p.idle)-1]
	}
	return c
}

func (p *pool) nextWaiting() (j pending) {
	j, p.waiting = p.waiting[0], p.waiting[1:]
	return j
}

// sizePools shares the limit on connections among the gateways.
func (l *loop) sizePools() {
	limit := l.opts.Connections / len(l.gateways)
	for _, g := range l.gateways {
		g.site = l.out.Site([]byte(g.siteName))
		perSecond := l.rate() / float64(len(l.gateways))
		if l.opts.Workload == Hot {
			perSecond = 0
		}
		if l.opts.ProbeEvery > 0 {
			// There is room for all to be held for a while, within half of the limit.
			const heldFor = 1500 * time.Millisecond
			perRound := float64(len(l.probeAccounts())) / float64(len(l.bySite[g.siteName]))
			g.probeRoom = max(1, min(int(perRound*float64(heldFor/l.opts.ProbeEvery+2))+1, limit/2))
			perSecond += perRound / l.opts.ProbeEvery.Seconds()
		}
		g.trafficRoom = max(1, limit-g.probeRoom)
		g.warm = min(int(math.Ceil(perSecond*warmFor.Seconds())), limit)
	}
	l.cold = slices.Clone(l.gateways)
}

// dispatch sends a job on an idle connection, or asks for a new one. It never
// waits, since that would close the loop.
func (l *loop) dispatch(g *gateway, j *job, now time.Duration) {
	room := g.roomFor(j)
	if *room == 0 {
		l.record(g, j, history.Answer{Code: history.Dropped}, now, now)
		return
	}
	*room--
	l.attempts++
	for range min(len(g.idle), maxDiscards) {
		c := g.pop()
		if !c.closed && c.breaks == g.breaks.Load() && l.start.Add(now).Sub(c.freed) < caller.MaxIdle {
			l.send(c, j)
			return
		}
		l.close(c)
	}
	if g.waiting = append(g.waiting, pending{job: *j, at: now}); g.dials < len(g.waiting) {
		l.dial(g)
	}
}

// free gives a connection to the job that has waited longest, or makes it idle.
func (l *loop) free(c *conn, now time.Time) {
	if g := c.gateway; len(g.waiting) > 0 {
		j := g.nextWaiting()
		l.send(c, &j.job)
	} else {
		c.freed, g.idle = now, append(g.idle, c)
	}
}

func (l *loop) close(c *conn) {
	if !c.closed {
		c.closed, l.conns[c.FD()], l.deadlines[c.FD()] = true, nil, 0
		c.gateway.open--
		_ = l.poller.Watch(c.FD(), poll.Readable, 0) // Closing the socket does as much.
		c.Close()
	}
}

func (l *loop) closeAll() {
	for l.dials > 0 {
		l.adopt(<-l.dialled)
	}
	for _, c := range l.conns {
		if c != nil {
			l.close(c)
		}
	}
}
