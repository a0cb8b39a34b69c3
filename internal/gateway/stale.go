package gateway

import "time"

const (
	// A caller who has closed its side of the connection may only have finished sending, and is
	// served. But once its request has lain unattended for staleAfter, it is taken to have gone.
	staleAfter = 250 * time.Millisecond
	// closeTime is how far a close may follow a retransmitted request, or a reset a probe: a long round trip, and a delayed acknowledgement.
	closeTime = 500 * time.Millisecond
)

// maybeSubmit passes a request on, unless its caller hung up while it lay unread. A payment must not be made
// long after that. A late read does no harm, so the kernel is asked about one only when time is scarce.
func (c *conn) maybeSubmit(inTurn bool) {
	behind := c.gateway.clients.Behind()
	c.arrived = time.Now()
	if !c.request.Write && !behind {
		c.submit(false, inTurn)
		return
	}
	a := c.Arrival(c.reader == nil && c.reading == 0)
	c.arrived = c.arrived.Add(-a.Waited)
	atMost := a.Waited + a.HeldBack
	abandoned := (behind || atMost >= staleAfter) && c.Gone()
	switch {
	case abandoned || !c.request.Write:
	case a.HeldBack > 0 && atMost >= c.request.Timeout:
		// Its time-out may have passed, and so may that of any behind it. A new connection has no such doubt.
		c.last = true
		c.respond(errOverloaded)
		return
	case a.Delayed:
		c.arrived = c.arrived.Add(closeTime) // A slow handshake alone must not use up a short time-out.
		c.Go(c.awaitClose)
		return
	case a.Blind >= staleAfter:
		c.sentAhead = len(answerStart)
		c.Probe([]byte(answerStart))
		c.Go(c.awaitClose)
		return
	}
	c.submit(abandoned, inTurn)
}

func (c *conn) awaitClose() {
	time.Sleep(closeTime)
	c.submit(c.Gone(), false)
}

func (c *conn) submit(abandoned, inTurn bool) {
	if abandoned {
		c.last, c.farewell = true, true // The same goes for whatever it has sent ahead.
		c.respond(errOverloaded)
		return
	}
	if c.request.Write {
		c.failure = errUnknown
	}
	if g := c.gateway; inTurn {
		g.gather(c)
	} else {
		g.driver.submit(g.driver.direct, c)
	}
}
