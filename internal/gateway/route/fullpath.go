package route

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// ownDelay is how much of a round trip may have been spent in this node.
func (n *Network) ownDelay() time.Duration {
	if n.Delay == nil {
		return 0
	}
	return 2 * n.Delay()
}

// transmit sends an attempt, unless its path is to keep it back.
func (u *uplink) transmit(l *link, m *msg.Request) {
	p, owed := u.pathOf(l), u.bands.TakeTurn(u.now, l.store, m)
	if owed {
		p.Bypass()
	}
	if owed || p.Offer(u.now, m) {
		u.net.Send(l.addr, m)
	} else if p.Kept() == 1 && !slices.Contains(u.keeping, l.addr) {
		u.keeping = append(u.keeping, l.addr)
		u.wakeAt(u.now)
	}
}

// sendKept sends what a path now has room for.
func (u *uplink) sendKept(hop msg.Addr) {
	p := u.path(hop)
	if p.Kept() == 0 {
		return
	}
	for m := p.Next(u.now); m != nil; m = p.Next(u.now) {
		if u.owner.awaits(m.ID) {
			u.net.Send(hop, m)
		}
	}
	if p.PingDue(u.now) {
		u.net.Send(hop, u.ping(p))
	}
}

// reviewKept refuses what has been kept back in vain, as its next hop would have.
func (u *uplink) reviewKept() {
	for _, hop := range u.keeping {
		for _, m := range u.path(hop).Review(u.now) {
			if m.Status == msg.Overloaded {
				u.stats.Shed++
			}
			u.owner.onReply(hop.Node, m)
		}
		u.sendKept(hop)
	}
	u.keeping = slices.DeleteFunc(u.keeping, func(hop msg.Addr) bool { return u.path(hop).Kept() == 0 })
	if len(u.keeping) > 0 {
		u.wakeAt(u.now)
	}
}

func (d *Dispatcher) awaits(attempt uint64) bool {
	j := d.attempts.find(attempt)
	return j != nil && !d.deserted(*j)
}

func (r *Router) awaits(attempt uint64) bool { return r.attempts.find(attempt) != nil }
