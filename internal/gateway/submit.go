package gateway

import "time"

// maybeSubmit passes a request on, unless it has lain unread for too long.
func (c *conn) maybeSubmit(inTurn bool) {
	c.arrived = time.Now()
	switch c.freshness() {
	case fresh:
		c.submit(inTurn)
	case doubtful:
		c.Go(c.awaitClose)
	case stale:
		c.refuseStale()
	}
}

// submit hands a request to the dispatcher: with the rest of its turn, if it was read in one.
func (c *conn) submit(inTurn bool) {
	if c.request.Write {
		c.failure = errUnknown
	}
	if g := c.gateway; inTurn {
		g.gather(c)
	} else {
		g.driver.submit(g.driver.direct, c)
	}
}

// gather keeps a request for the end of the turn.
func (g *gateway) gather(c *conn) {
	g.gathering.Lock()
	defer g.gathering.Unlock()
	g.gathered = append(g.gathered, c)
}

// endTurn sends the requests that a turn has read, in one write to each store.
func (g *gateway) endTurn() {
	if len(g.gathered) > 0 {
		g.driver.submit(g.batch, g.gathered...)
		clear(g.gathered)
		g.gathered = g.gathered[:0]
	}
}
