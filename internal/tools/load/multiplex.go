package load

import (
	"cmp"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load/caller"
	"github.com/ferrowise/cellgate/internal/transport/h2"
)

// With HTTP/2 a pool's connections are shared, and an attempt is a call on one of them. All that
// a turn sends to a gateway takes one connection, and so one write, and the next turn takes the next.

// multiplexing is the loop's state for HTTP/2.
type multiplexing struct {
	// calls and callDeadlines are indexed by call.index. A deadline is zero unless its call is in progress.
	calls, spareCalls []*call
	callDeadlines     []time.Duration
	turns             int
	input             [64 << 10]byte
}

// shared is the state of an HTTP/2 connection.
type shared struct {
	multiplex *caller.Multiplex
	unflushed bool
	// silentSince is when the first request was sent that no input has followed, or zero.
	silentSince time.Duration
}

// call is an attempt in progress on a shared connection.
type call struct {
	caller.Call
	loop  *loop
	index int
	conn  *conn
	job   job
	sent  time.Duration
}

// connsFor is how many connections carry so many attempts at once.
func (o *Options) connsFor(attempts int) int {
	if o.HTTP2 {
		return (attempts + h2.MaxStreams - 1) / h2.MaxStreams
	}
	return attempts
}

func (c *conn) retired() bool { return c.multiplex.Spent() || c.breaks != c.pool.gateway.breaks.Load() }

// withRoom returns a shared connection that can take a call, or nil.
func (l *loop) withRoom(p *pool) *conn {
	for i := range p.shared {
		if c := p.shared[(l.turns+i)%len(p.shared)]; c.multiplex.CanSend() && !c.retired() {
			return c
		}
	}
	return nil
}

// serveWaiting sends as many of a pool's waiting jobs as its shared connections have room for.
func (l *loop) serveWaiting(p *pool) {
	for len(p.waiting) > 0 {
		c := l.withRoom(p)
		if c == nil {
			return
		}
		j := p.nextServed()
		l.sendCall(c, &j.job)
	}
}

func (l *loop) sendCall(c *conn, j *job) {
	if len(l.spareCalls) == 0 {
		fresh := &call{loop: l, index: len(l.calls)}
		fresh.Caller = fresh
		l.calls, l.callDeadlines, l.spareCalls = append(l.calls, fresh), append(l.callDeadlines, 0), append(l.spareCalls, fresh)
	}
	call := l.spareCalls[len(l.spareCalls)-1]
	l.spareCalls = l.spareCalls[:len(l.spareCalls)-1]
	call.conn, call.job, call.sent = c, *j, l.Elapsed()
	l.callDeadlines[call.index], c.silentSince = cmp.Or(j.hangUp, call.sent+answerTimeout), cmp.Or(c.silentSince, call.sent)
	c.multiplex.Send(&call.Call, l.client.Run, &j.Request)
	c.willFlush()
}

// Answered implements caller.Caller.
func (c *call) Answered(r *caller.Response) { c.end(c.loop.outcome(r, &c.job)) }

// Failed implements caller.Caller.
func (c *call) Failed(ignored bool) {
	if ignored {
		c.end(failure(history.Unsent))
	} else {
		c.end(failure(history.NoAnswer))
	}
}

func (c *call) end(o outcome) {
	l := c.loop
	l.callDeadlines[c.index] = 0
	l.sinceProbes++
	l.finish(c.conn.pool.gateway, &c.job, o, c.sent, l.Elapsed())
	l.spareCalls = append(l.spareCalls, c)
}

func (l *loop) receiveShared(c *conn) {
	c.silentSince = 0
	// After a failover thousands of answers come at once, and the probes' with them.
	between := func() {
		if !c.pool.isProbes() && l.sinceProbes >= probesEvery {
			l.tendProbes(true)
		}
	}
	if c.multiplex.Receive(l.input[:], between) != nil {
		l.close(c)
		return
	}
	c.willFlush()
	l.serveWaiting(c.pool)
}

func (c *conn) willFlush() {
	if !c.unflushed {
		c.unflushed, c.pool.lane.unflushed = true, append(c.pool.lane.unflushed, c)
	}
}

// flush writes to a lane's connections. What a socket has no room for is tried again the next time.
func (l *loop) flush(lane *lane) {
	lane.unflushed = slices.DeleteFunc(lane.unflushed, func(c *conn) bool {
		if c.closed {
			return true
		}
		all, err := c.multiplex.Flush()
		if err != nil {
			l.close(c)
		}
		c.unflushed = !all
		return all
	})
}

// sweepCalls hangs up on those whose time has passed.
func (l *loop) sweepCalls(now time.Duration) {
	for i, deadline := range l.callDeadlines {
		if deadline != 0 && deadline < now {
			c := l.calls[i]
			c.HangUp()
			c.conn.willFlush()
			c.Failed(false)
		}
	}
}

// sweepShared closes a connection that is of no more use, or is dead and would swallow every request.
func (l *loop) sweepShared(p *pool, now time.Duration) {
	i := slices.IndexFunc(p.shared, func(c *conn) bool {
		return c.retired() && c.multiplex.Calls() == 0 || c.silentSince != 0 && now-c.silentSince > answerTimeout
	})
	if i >= 0 {
		l.close(p.shared[i])
	}
}
