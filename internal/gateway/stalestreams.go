package gateway

import (
	"sync/atomic"
	"time"
)

// A reset comes after its request, and may still be in the caller's kernel when that is read. But a
// ping comes back behind all that the caller had sent. So writes that have lain unattended wait for one.

// pingTime is how long they wait.
const pingTime = 2 * closeTime

// hearing is what an HTTP/2 connection knows about the age of its input.
type hearing struct {
	// waited is how long the input that has just been read may have lain unattended.
	waited time.Duration
	// Until doubt comes back, writes are held, and are taken to have arrived at doubtSince.
	doubt      ping
	doubtSince time.Time
	held       []*stream
	// paused says that the doubt is about closeTime or more.
	paused atomic.Bool
}

// dateInputLocked follows each read. It reports whether the caller may still be there.
func (c *multiplex) dateInputLocked() (open bool) {
	var delayed bool
	c.waited, delayed = c.socket.Neglect()
	if c.waited >= staleAfter || delayed {
		if c.doubt.number == 0 {
			c.doubtSince = c.now.Add(-c.waited)
		}
		c.now = time.Now() // The pause may have fallen in this very turn.
		c.doubt = c.pingLocked()
		c.paused.Store(c.now.Sub(c.doubtSince) >= closeTime)
	}
	return !driverOf(c.socket).Loop.Behind() || !c.socket.Gone()
}

// reviewDoubtLocked ends the doubt if the ping is back. What was read along with it is still dated by the doubt.
func (c *multiplex) reviewDoubtLocked() {
	if c.doubt.number != 0 && !c.awaitsLocked(c.doubt) {
		c.doubt, c.waited = ping{}, c.now.Sub(c.doubtSince)
		c.paused.Store(false)
	}
}

// deaf reports whether a pause may be hiding resets. A write that was held through it is then given up, and not sent.
func (c *multiplex) deaf() bool { return c.paused.Load() || c.socket.Unheard(closeTime) }

// releaseHeld passes on the held writes once the doubt has ended, or refuses them if it has lasted too long.
func (c *multiplex) releaseHeld(inTurn bool) {
	if c.doubt.number != 0 {
		if c.now.Sub(c.doubt.at) >= pingTime {
			c.refuseHeld()
		}
		return
	}
	for _, s := range c.held {
		if s.gone.Load() {
			s.respond(errOverloaded)
		} else {
			s.submit(inTurn)
		}
	}
	c.held = nil
}

func (c *multiplex) refuseHeld() {
	for _, s := range c.held {
		s.respond(errOverloaded)
	}
	c.held = nil
}
