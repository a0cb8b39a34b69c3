package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// step takes a message about this cell.
func (c *Copy) step(from msg.Addr, m msg.Message) {
	switch m := m.(type) {
	case *msg.Notice:
		if m.Record.Epoch < c.record.Epoch {
			c.notify(from)
		}
		c.learn(m.Record)
		return
	case *msg.EpochQuery:
		c.fail(from, m.ID, msg.Stale)
		return
	case *msg.Append:
		if m.Record != nil && m.Record.Cell == c.id {
			c.learn(*m.Record)
		}
	}
	if l := (envelope{from: from, m: m, until: c.now + patience(m)}); !c.gathers(l) {
		c.fence(l)
	}
}

// envelope is a message with its sender, and the time until which it may wait.
type envelope struct {
	from  msg.Addr
	m     msg.Message
	until time.Duration
	// tries counts the times that it has waited for the disk.
	tries int
	// preloading says that the rows of an Append or a batch have been listed, and missed has those not yet found in memory.
	preloading bool
	missed     [][]byte
	// fetches counts the times that it has waited for cold history, which it may do until historyUntil.
	fetches      int
	historyUntil time.Duration
}

func patience(m msg.Message) time.Duration {
	if r, ok := m.(*msg.Request); ok {
		return min(r.Timeout, maxWait)
	}
	return maxWait
}

// stamp returns the epoch that a message was sent in, and whether it is work for
// the home, which may arrive ahead of the record that lets the home do it.
func (c *Copy) stamp(m msg.Message) (epoch cell.Epoch, forHome bool) {
	switch m := m.(type) {
	case *msg.Request:
		return m.Epoch, true
	case *msg.OutboxBatch:
		return m.Epoch, true
	case *msg.Restore:
		return m.Epoch, true
	case *msg.Append:
		return m.Epoch, false
	case *msg.Ack:
		return m.Epoch, false
	}
	return c.record.Epoch, true // an acknowledgement holds in any epoch
}

// fence is the one epoch check. Nothing reaches a role except through here, in
// the epoch of a durable record or of a plan joined eagerly or, for an early write, in another of the same term.
func (c *Copy) fence(l envelope) {
	epoch, forHome := c.stamp(l.m)
	if r, ok := l.m.(*msg.Request); ok && r.Opened && c.home != nil && epoch == c.home.term.Opening() {
		c.home.hearOpening()
	}
	switch {
	case c.overtaken(l.m):
		c.takeOvertaken(l)
	case epoch < c.record.Epoch:
		if ack, ok := l.m.(*msg.Ack); ok && c.home != nil {
			c.home.ackedEarlier(l.from.Node, ack)
		}
		c.turnAway(l, msg.Stale)
	case forHome:
		c.offerWork(l, epoch)
	case epoch > c.latestEpoch():
		c.notify(l.from) // the sender answers with its record
	case c.isEarly(epoch):
		c.park(l)
	default:
		c.deliver(l)
	}
}

// isEarly reports whether a message of an epoch that is not stale must wait for its record to come, or to be durable.
func (c *Copy) isEarly(epoch cell.Epoch) bool { return epoch > c.record.Epoch || c.awaitsRecord() }

// offerWork takes work for the home that is not stale. It is done, parked or refused, as the copy is ready for it.
func (c *Copy) offerWork(l envelope, epoch cell.Epoch) {
	h := c.home
	switch {
	case h != nil && (h.disputed() || h.closedTo(l.m)):
		c.turnAway(l, msg.Unavailable)
	case h != nil && c.record.State == cell.CatchingUp && (h.runsEarly(l.m) || h.takesJointly(l.m)):
		c.deliver(l)
	case c.isEarly(epoch), c.saving != 0:
		c.park(l)
	case c.follower != nil && asksForEvents(l.m):
		c.follower.readEvents(l)
	case c.readsAsStandby(l.m):
		c.follower.read(l, l.m.(*msg.Request))
	case h == nil || !c.record.State.Active():
		c.turnAway(l, msg.Unavailable)
	case !h.open:
		c.park(l)
	default:
		c.deliver(l)
	}
}

// overtaken reports whether a message has early writes of the very plan that made this copy the standby [plan-term].
// News of the opening often comes first. To refuse them would cost their callers the round trip that they were run early to save.
func (c *Copy) overtaken(m msg.Message) bool {
	a, ok := m.(*msg.Append)
	return ok && a.Epoch == c.record.Marker.Epoch && !a.Joint && c.record.State.Active() && c.record.HasStandby(c.self)
}

func (c *Copy) takeOvertaken(l envelope) {
	if c.saving != 0 {
		c.park(l)
		return
	}
	c.notify(l.from)
	c.deliver(l)
}

// keepOwedAck is for a next standby that hears of the opening. Its home waits for word of that, and perhaps of its last early
// writes. It parks an empty repeat of the last Append, so that it answers as the standby, and the home need not ask.
func (c *Copy) keepOwedAck() {
	f := c.follower
	if f == nil || f.part != asNextStandby || c.backed == f.latest.Epoch {
		return
	}
	prev, held := c.log.span.At(f.matched)
	repeat := &msg.Append{Cell: c.id, Epoch: f.latest.Epoch, Seq: f.latest.Seq, Sent: f.latest.Sent, Prev: prev}
	if held && c.overtaken(repeat) {
		c.park(envelope{from: msg.To(f.source), m: repeat, until: c.now + maxWait})
	}
}

func (c *Copy) deliver(l envelope) {
	switch m := l.m.(type) {
	case *msg.Request:
		if !m.Write || c.home.repeats(m) {
			c.home.read(l, m)
		} else if !c.home.screens(l) && c.home.preloaded(&l) {
			c.home.write(l, m)
		}
	case *msg.OutboxBatch, *msg.OutboxAck:
		if !c.home.screens(l) && c.home.preloaded(&l) {
			c.home.runArrival(l)
		}
	case *msg.Restore:
		c.home.restore(l.from, m)
	case *msg.Append:
		if m.Joint || m.ToSpare {
			c.maybeFollowNextHome(l.from.Node, m)
		}
		switch f := c.follower; {
		case f == nil || l.from.Node != f.source:
		case m.Beneath:
			f.takeBeneath(m)
		case f.preloaded(l, m):
			f.take(m)
		}
	case *msg.Ack:
		if err := c.log.mend(m.Garbled); err != nil {
			c.discard(err)
		} else if c.home != nil {
			c.home.acked(l.from.Node, m)
		} else if c.handover != nil && l.from.Node == c.handover.to {
			c.handover.acked(m)
		}
	}
}

// turnAway refuses a message, and tells a sender that is behind what is current.
func (c *Copy) turnAway(l envelope, why msg.Status) {
	if r, ok := l.m.(*msg.Request); ok {
		c.fail(l.from, r.ID, why)
	} else if r, ok := l.m.(*msg.Restore); ok {
		c.fail(l.from, r.ID, why)
	} else if why == msg.Stale {
		c.notify(l.from)
	}
}

// fail answers a request with anything but a result.
func (c *Copy) fail(to msg.Addr, id uint64, status msg.Status) {
	route := c.record.Route()
	c.host.Send(to, &msg.Reply{ID: id, Cell: c.id, Status: status, Route: &route})
}
