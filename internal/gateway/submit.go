package gateway

// submit hands a request to the dispatcher: with the rest of its turn, if it was read in one.
func (x *exchange) submit(inTurn bool) {
	if x.request.Write {
		x.failure = errUnknown
	}
	if g := x.gateway; inTurn {
		g.gather(x)
	} else {
		g.driver.submit(g.driver.direct, x)
	}
}

// gather keeps a request for the end of the turn.
func (g *gateway) gather(x *exchange) {
	g.gathering.Lock()
	defer g.gathering.Unlock()
	g.gathered = append(g.gathered, x)
}

// endTurn sends the requests that a turn has read, in one write to each store.
func (g *gateway) endTurn() {
	if len(g.gathered) > 0 {
		g.driver.submit(g.batch, g.gathered...)
		clear(g.gathered)
		g.gathered = g.gathered[:0]
	}
}
