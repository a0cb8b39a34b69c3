package wire

import (
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

var (
	errSilent = errors.New("the peer has stopped answering")
	errIdle   = errors.New("nothing has been heard for a long time")
)

// health tells a silent cut from a quiet peer.
//
// Whoever hears a frame owes a sign of life by its next tick. Any frame will do,
// so a connection with requests and replies carries nothing more. The sign does
// not wait for a ping, which could be stuck behind megabytes of a snapshot.
//
// Time is counted in ticks, not read from a clock, so a process that was itself
// frozen does not blame its peers when it wakes.
type health struct {
	// waiting: we have spoken since we last heard. owing: the reverse.
	waiting, owing atomic.Bool
	// heardSinceTick and handling both show that the peer is not to blame.
	heardSinceTick, handling atomic.Bool

	// Only Net.maintain touches these.
	quietTicks, waitedTicks int
}

func (h *health) spoke(wantsAnswer bool) {
	setFlag(&h.owing, false)
	if wantsAnswer {
		setFlag(&h.waiting, true)
	}
}

func (h *health) heard(wantsAnswer bool) {
	setFlag(&h.waiting, false)
	setFlag(&h.heardSinceTick, true)
	if wantsAnswer {
		setFlag(&h.owing, true)
	}
}

// setFlag avoids a store that changes nothing, as many cores share the flags.
func setFlag(flag *atomic.Bool, value bool) {
	if flag.Load() != value {
		flag.Store(value)
	}
}

// checkHealth is called once a tick.
//
// Only the gateway watches its connection. The store's reply is always the last
// word there, and confirming each would double the packets of a quiet link.
func (c *conn) checkHealth() {
	h, t := &c.health, &c.net.tuning
	handling := h.handling.Load()
	h.quietTicks++
	if h.heardSinceTick.Swap(false) || handling {
		h.quietTicks, h.waitedTicks = 0, 0
	}
	waiting := h.waiting.Load() && c.link != nil
	if waiting {
		h.waitedTicks++
	}
	inUse := c.link != nil && c.link.current.Load() == c
	switch {
	case h.waitedTicks > t.silentTicks && h.waitedTicks > t.silentTicks+c.slowTicks():
		c.link.closeSilent()
	case h.quietTicks > t.idleTicks:
		_ = c.close(errIdle)
	case (h.owing.Load() || handling) && (c.link == nil || c.net.rights() != cell.RoleGateway):
		c.send(frame{kind: framePong})
	case inUse && !waiting && h.quietTicks >= t.pingTicks && rand.N(pingSpreadTicks) == 0:
		c.send(frame{kind: framePing})
	}
}

// slowTicks is the further patience that a congested path is owed. A new
// connection would share the path, and its handshake would add to the queue. A
// cut brings no measurements, so it does not make a path seem slow.
func (c *conn) slowTicks() int {
	const factor, most = 4, 30
	return min(int(factor*c.socket.path().slowness()/c.net.tuning.tick), most)
}

// closeSilent closes each connection that has been quiet for long enough. They
// share a path, so falling back on an unused one would only repeat the wait.
func (l *link) closeSilent() {
	for _, c := range l.appendConns(nil) {
		if c.health.quietTicks >= l.net.tuning.silentTicks {
			_ = c.close(errSilent)
		}
	}
}

// pingSpreadTicks keeps links that came up together from pinging together.
const pingSpreadTicks = 4

// servedTicks is how long a guest counts as being served after it has spoken.
const servedTicks = 10

// isServed reports whether the line of handshakes must leave time for a connection. One
// that came with the present crowd does not count, or a crowd would slow its own tail.
func (c *conn) isServed() bool {
	return c.link == nil && c.health.quietTicks < servedTicks && time.Since(c.opened) > maxAdmissionWait
}

// maintain follows the configuration and checks each connection, until Close.
func (w *Net) maintain(changed <-chan struct{}) {
	ticker := time.NewTicker(w.tuning.tick)
	defer ticker.Stop()
	var conns []*conn
	for {
		select {
		case <-w.ctx.Done():
			for _, p := range w.peers.Load().byID {
				p.close()
			}
			return
		case <-changed:
			changed = w.node.Changed()
			w.updatePeers(false)
			w.sweep(w.connections(nil), 0)
		case <-w.routerReady:
			w.updatePeers(true)
		case <-ticker.C:
			conns = w.connections(conns[:0])
			// A handshake that began before a revocation may end after it, so one sweep would not do.
			w.sweep(conns, 1)
			var served int64
			for _, c := range conns {
				c.checkHealth()
				if c.isServed() {
					served++
				}
			}
			w.guestLimiter.served.Store(served)
			clear(conns)
		}
	}
}
