package gateway

import (
	"net/http"
	"time"
)

const (
	// A caller who has closed its side of the connection may only have finished sending, and is
	// served. But once its request has lain unattended for staleAfter, it is taken to have gone.
	staleAfter = 250 * time.Millisecond
	// closeTime is how far a close may follow a retransmitted request, or a reset a probe: a long round trip, and a delayed acknowledgement.
	closeTime = 500 * time.Millisecond
)

// deserted is asked once a request has waited. A caller who is then found to have closed has
// also given up whatever it sent behind that request, so the connection takes no more.
func (c *conn) deserted() bool {
	gone := c.Conn.Gone()
	if gone && c.driver.Loop.Behind() {
		c.gateway.noteGaveUp()
	}
	c.last, c.heldUp = c.last || gone, 0
	return gone
}

// heldUpLong ends a request, and reports whether to look for its caller. What lies behind a held or slow request has been held for
// as long. Prompt service does not count, so a caller who has only finished sending may have a pipeline of any length.
func (c *conn) heldUpLong(status int) bool {
	took := time.Since(c.began)
	if took >= staleAfter || c.trace.Held || status >= http.StatusTooManyRequests {
		c.heldUp += took
	}
	return c.heldUp >= closeTime
}

// freshness says whether a request that has just been read is still wanted.
type freshness uint8

const (
	fresh freshness = iota
	// A doubtful request's caller may have gone, with its close still on the way.
	doubtful
	stale
	// An overdue request is wanted, but would be served too late.
	overdue
)

// freshness also dates the request's arrival. A payment must not be made long after its caller hung up.
// A late read does no harm, so the kernel is asked about one only when time is scarce.
func (c *conn) freshness() freshness {
	behind := c.driver.Loop.Behind()
	if !c.request.Write && (!behind || !c.driver.timesRead()) {
		return fresh
	}
	a := c.Arrival(c.reader == nil && c.reading == 0)
	c.arrived = c.arrived.Add(-a.Waited)
	c.driver.lastWait.Store(int64(a.Waited))
	switch atMost := a.Waited + a.HeldBack; {
	case (behind || atMost >= staleAfter) && c.deserted():
		return stale
	case behind && c.shed(a.Waited):
		return overdue
	case !c.request.Write:
	case a.HeldBack > 0 && atMost >= c.request.Timeout:
		return stale // Its time-out may have passed. A new connection has no such doubt.
	case a.Delayed:
		c.arrived = c.arrived.Add(closeTime) // A slow handshake alone must not use up a short time-out.
		return doubtful
	case a.Blind >= staleAfter:
		c.sentAhead = len(answerStart)
		c.Probe([]byte(answerStart))
		return doubtful
	}
	return fresh
}

func (c *conn) awaitClose() {
	time.Sleep(closeTime)
	if c.deserted() {
		c.refuseStale()
	} else {
		c.submit(false)
	}
}

// refuseStale ends the connection too, since whatever the caller has sent ahead is no fresher.
func (c *conn) refuseStale() {
	c.last = true
	c.respond(errOverloaded)
}
