package gateway

import "time"

const (
	// A caller who has closed its side of the connection may only have finished sending, and is
	// served. But once its request is staleAfter old, it is taken to have gone.
	staleAfter = 250 * time.Millisecond
	// closeTime is how far a retransmitted close may follow its request: a long round trip, and a delayed acknowledgement.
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
	a := c.Arrival()
	if a.Delayed && c.request.Write {
		c.Go(func() {
			time.Sleep(closeTime)
			c.arrived = time.Now()
			c.submit(c.Gone(), false)
		})
		return
	}
	c.arrived = c.arrived.Add(-a.Waited)
	c.submit((behind || a.Age >= staleAfter) && c.Gone(), inTurn)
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
