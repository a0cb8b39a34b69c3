package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// parking holds the messages that came a moment too early: before their record,
// before it was durable, or before the home had applied its marker.
type parking struct {
	envelopes []envelope
	bytes     int
}

func (l *envelope) size() int {
	size := itemOverheadBytes
	switch m := l.m.(type) {
	case *msg.Request:
		size += len(m.Body)
	case *msg.OutboxBatch:
		size += len(m.Body)
	case *msg.OutboxAck:
		size += len(m.Body)
	case *msg.Restore:
		size += len(m.Changes)
	case *msg.Append:
		size += sizeOf(m.Entries)
	}
	return size
}

func (c *Copy) park(l envelope) {
	if c.parked.bytes > maxParkedBytes {
		c.turnAway(l, msg.Overloaded)
		return
	}
	c.parked = parking{append(c.parked.envelopes, l), c.parked.bytes + l.size()}
}

// unpark passes the parked messages through the fence again.
func (c *Copy) unpark() {
	envelopes := c.parked.envelopes
	c.parked = parking{}
	for _, l := range envelopes {
		c.fence(l)
	}
}

func (c *Copy) expireParked() {
	envelopes := c.parked.envelopes
	c.parked = parking{}
	for _, l := range envelopes {
		switch epoch, _ := c.stamp(l.m); {
		case c.now < l.until:
			c.park(l)
		case epoch > c.latestEpoch():
			c.turnAway(l, msg.Behind)
			c.maybeAskAround()
		default:
			c.turnAway(l, msg.Unavailable)
		}
	}
}

// maybeAskAround asks the other stores for the cell's record, once senders have long been ahead of this copy.
// They may have their route from a store that has no part in the cell, and the members may be gone.
func (c *Copy) maybeAskAround() {
	if c.now < c.askAroundAt {
		return
	}
	first := c.askAroundAt == 0
	c.askAroundAt = c.now + routePatience
	if first {
		return
	}
	var stores []cell.NodeID
	for id := range cell.Count {
		r := c.host.Route(cell.ID(id))
		stores = append(stores, r.Home, r.Standby, r.Second, r.Spare)
	}
	slices.Sort(stores)
	for _, store := range slices.Compact(stores) {
		if store != 0 && store != c.self.Store {
			c.notify(msg.To(store))
		}
	}
}
