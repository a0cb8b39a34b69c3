package gateway

import (
	"math/rand/v2"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
)

// Over HTTP/1 a refusal costs half as much as an answer, and a caller who is refused comes straight back.
// So a full gateway cannot refuse its way out. But each connection has one request at a time, and the wait
// is therefore set by their number. It closes some after their answers, until the rest are served in good time.

const (
	// Connections are closed once a request has lain unread for one part in thinFrom of its time-out, and it is refused from one
	// part in refuseFrom. Callers who hang up sooner without saying so close their own, and the door keeps them out.
	thinFrom, refuseFrom = 3, 2
	// fullFor is how long after that the gateway says that it has no room.
	fullFor = time.Second
	// It turns new callers away once they have waited lobbyTime. To do that for lobbyRoom of them in that time takes a few percent of a core.
	lobbyRoom, lobbyTime = 1024, time.Second
)

var (
	errFull    = errOverloaded.because("this gateway is full")
	errSurplus = errOverloaded.because("this gateway has too many connections")
)

// patience is how long the request's caller is counted on to wait.
func (x *exchange) patience() time.Duration {
	if x.request.Declared {
		return x.request.Timeout
	}
	return min(x.request.Timeout, admission.DefaultPatience)
}

// timesRead reports whether a loop that is behind should ask the kernel about a read. While waits are short, a sample will do.
func (d *driver) timesRead() bool {
	const short, oneIn = 100 * time.Millisecond, 16
	return time.Duration(d.lastWait.Load()) >= short || rand.N(oneIn) == 0
}

// sought reports whether its loop has enough requests for the refusal of one to help the others. A
// loop with fewer is behind only because its machine keeps it waiting, and serves them all.
func (d *driver) sought() bool {
	const few = 4
	return d.readNow.Load()+d.readBefore.Load() > few
}

// shed judges a request that a loop which is behind has left unread for some time.
func (c *conn) shed(waited time.Duration) (refused bool) {
	patience := max(c.request.Timeout, admission.DefaultPatience) // The dispatcher deals with a shorter time-out.
	excess := waited - patience/thinFrom
	if excess <= 0 || !c.driver.sought() {
		return false
	}
	g := c.gateway
	g.fullUntil.Store(int64(g.shards.Now() + fullFor))
	if c.request.Timeout < defaultTimeout {
		g.noteGaveUp()
	}
	// The effect shows only after another such wait, so closing the whole excess would overshoot.
	if !c.last && rand.N(2*waited) < excess {
		c.last = true
		g.thinned.Add(1)
	}
	return waited >= patience/refuseFrom
}

// hasRoom reports whether the gateway is turning no callers away.
func (g *gateway) hasRoom() bool {
	return !g.clients.Crowded() && g.clients.Conns() < g.options.MaxConns && g.shards.Now() >= time.Duration(g.fullUntil.Load())
}
