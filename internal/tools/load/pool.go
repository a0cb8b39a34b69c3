package load

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/poll"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
)

const (
	// warmFor is the time in flight for which connections are opened beforehand. A
	// stall holds up that many requests, and then the machine has no time for dials.
	warmFor = 500 * time.Millisecond
	// One request in oldestEvery takes the connection that has been idle longest,
	// which keeps them all open for a burst.
	oldestEvery = 16
	// maxIdle is below the five minutes for which a gateway keeps an idle connection.
	// The loop sees at once if a proxy closes one sooner.
	maxIdle = 4 * time.Minute
	// maxDiscards bounds the unfit connections that one request closes before it
	// dials, since closing a whole pool at once would make other requests late.
	maxDiscards = 8
)

// conn is a connection, with its attempt if it has one.
type conn struct {
	caller.Stream
	pool *pool
	job  job
	sent time.Duration
	// freed is when it became idle, and breaks its gateway's count when it was dialled.
	freed  time.Time
	breaks uint64
	closed bool
	shared
}

// pool is one gateway's connections for traffic, or those for probes. Traffic never
// gets a probes' connection, while a probe that has none takes one of traffic's for
// good. Only the loop touches a pool.
type pool struct {
	gateway *gateway
	lane    *lane
	// room is how many more attempts may be in progress.
	room int
	// idle has the last used at the end, and may list some that have been closed.
	idle  []*conn
	taken uint
	// If it is multiplexed, all its connections are shared instead.
	multiplexed bool
	shared      []*conn
	// waiting are the jobs that found no idle connection. They take the first to
	// become free. If there are fewer dials than they may have, the pool is inLine.
	waiting []pending
	inLine  bool
	// open counts the connections and the dials, and warm is what it should reach
	// before the run.
	open, dials, warm int
}

func (g *gateway) poolFor(j *job) *pool {
	if j.Purpose == history.Probe {
		return &g.probes
	}
	return &g.traffic
}

func (p *pool) isProbes() bool { return p == &p.gateway.probes }

// pop takes the connection that was used last, like most HTTP clients: its memory
// is still in the processor's caches at both ends.
func (p *pool) pop() (c *conn) {
	p.taken++
	if p.taken%oldestEvery == 0 {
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

// nextServed takes the job that a free connection goes to. Impatient callers do not
// queue: each waits for its own dial, while a free connection goes to the latest to come.
func (p *pool) nextServed() (j pending) {
	if !p.impatient() {
		return p.nextWaiting()
	}
	last := len(p.waiting) - 1
	j, p.waiting = p.waiting[last], p.waiting[:last]
	return j
}

// impatient reports whether the latest job to wait is one that hangs up.
func (p *pool) impatient() bool { return len(p.waiting) > 0 && p.waiting[len(p.waiting)-1].hangUp != 0 }

// sizePools shares the limit on connections among the gateways.
func (l *loop) sizePools() {
	limit := l.opts.Connections / len(l.gateways)
	warm := func(perSecond float64) int { return l.opts.connsFor(int(math.Ceil(perSecond * warmFor.Seconds()))) }
	probed := len(l.probeAccounts())
	for _, g := range l.gateways {
		g.site = l.out.Site([]byte(g.siteName))
		g.traffic, g.probes = pool{gateway: g, lane: &l.trafficLane}, pool{gateway: g, lane: &l.probeLane}
		g.traffic.multiplexed, g.probes.multiplexed = l.opts.HTTP2, l.opts.HTTP2
		if probed > 0 {
			// There is room for all to be held for a while, within half of the limit. Gateways
			// are picked by chance, so one with a small share may get several times that.
			const heldFor, byChance = 1500 * time.Millisecond, 32
			perRound := float64(probed) / float64(len(l.bySite[g.siteName]))
			g.probes.room = max(1, min(int(perRound*float64(heldFor/l.opts.ProbeEvery+2))+byChance, limit/2))
			g.probes.warm = min(warm(perRound/l.opts.ProbeEvery.Seconds()), g.probes.room)
		}
		g.traffic.room = max(1, limit-g.probes.room)
		if l.opts.Workload != Hot {
			g.traffic.warm = min(warm(l.rate()/float64(len(l.gateways))), g.traffic.room)
		}
		l.cold = append(l.cold, &g.probes, &g.traffic)
	}
}

// dispatch sends a job on an idle connection, or asks for a new one. It never
// waits, since that would close the loop.
func (l *loop) dispatch(g *gateway, j *job, now time.Duration) {
	p := g.poolFor(j)
	if p.room == 0 {
		l.record(g, j, history.Answer{Code: history.Dropped}, now, now)
		return
	}
	p.room--
	l.attempts++
	g.attempts++
	j.hangUp = 0
	if l.opts.storming(now) && !p.isProbes() {
		j.hangUp = now + l.opts.HangUp
	}
	c := l.takeIdle(p, now)
	if c == nil && p.isProbes() && !p.multiplexed {
		c = l.takeIdle(&g.traffic, now)
		if c != nil {
			l.giveToProbes(c)
		}
	}
	if c != nil {
		l.send(c, j)
		return
	}
	p.waiting = append(p.waiting, pending{job: *j, at: now})
	p.askForDial()
}

func (l *loop) takeIdle(p *pool, now time.Duration) *conn {
	if p.multiplexed {
		return l.withRoom(p)
	}
	for range min(len(p.idle), maxDiscards) {
		c := p.pop()
		if !c.closed && c.breaks == p.gateway.breaks.Load() && l.start.Add(now).Sub(c.freed) < maxIdle {
			return c
		}
		l.close(c)
	}
	return nil
}

func (l *loop) giveToProbes(c *conn) {
	c.pool.open--
	c.pool = &c.pool.gateway.probes
	c.pool.open++
	l.watchProbe(c)
}

func (l *loop) watchProbe(c *conn) {
	_ = l.probePoller.Watch(c.FD(), 0, poll.Readable) // If this fails, the main poller still reports it.
}

// free gives a connection to a job that waits, probes first, or makes it idle.
func (l *loop) free(c *conn, now time.Time) {
	if !c.pool.isProbes() && len(c.pool.gateway.probes.waiting) > 0 {
		l.giveToProbes(c)
	}
	if p := c.pool; len(p.waiting) > 0 {
		j := p.nextServed()
		l.send(c, &j.job)
	} else {
		c.freed, p.idle = now, append(p.idle, c)
	}
}

// expire fails the jobs that have waited for a connection as long as a dial may
// take, or as their callers will.
func (l *loop) expire(p *pool, now time.Duration) {
	l.sweepShared(p, now)
	for len(p.waiting) > 0 && now > cmp.Or(p.waiting[0].hangUp, p.waiting[0].at+caller.DialTimeout) {
		l.giveUp(p)
	}
}

func (l *loop) close(c *conn) {
	if c.closed {
		return
	}
	c.closed, l.conns[c.FD()], l.deadlines[c.FD()] = true, nil, 0
	c.pool.open--
	_ = l.poller.Watch(c.FD(), poll.Readable, 0) // Closing the socket does as much.
	if c.pool.isProbes() {
		_ = l.probePoller.Watch(c.FD(), poll.Readable, 0)
	}
	c.Close()
	if p := c.pool; p.multiplexed {
		p.shared = slices.DeleteFunc(p.shared, func(other *conn) bool { return other == c })
		c.multiplex.Abandon()
	}
}

func (l *loop) closeAll() {
	for l.cancel(); l.dials > 0; {
		l.adopt(<-l.dialled)
	}
	for _, c := range l.conns {
		if c != nil {
			l.close(c)
		}
	}
}
