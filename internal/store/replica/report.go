package replica

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// signal is the part of a report that a move may be waiting for.
type signal struct {
	epoch, stoodDown                    cell.Epoch
	boot                                cell.BootID
	marked, leaseOver, unreached, ready bool
	seeking                             bool
}

func (c *Copy) signal() signal {
	_, marked := c.marker()
	return signal{
		epoch: c.record.Epoch, stoodDown: c.stoodDown, boot: c.self.Boot, marked: marked, unreached: c.unreached, seeking: c.unsought != 0,
		leaseOver: !c.record.State.Active() && c.now >= c.promise,
		ready:     c.record.State == cell.Open && c.home != nil && c.home.ready(),
	}
}

// report describes the copy to the controller. It is called only while the
// record is durable: a report from a sealed copy is a promise to stay sealed.
func (c *Copy) report() {
	invariant.Check(c.saving == 0, "a copy reports only a durable record")
	c.reported, c.lastReported = c.signal(), c.applied
	beneath := c.log.span.Beneath
	r := msg.Report{
		Cell: c.id, Epoch: c.record.Epoch, Boot: c.self.Boot,
		Beneath: beneath, Last: c.log.mark(max(c.log.durable, beneath.Position)), Applied: c.applied, Complete: c.complete(),
		Marked: c.reported.marked, LeaseOver: c.reported.leaseOver, Unreached: c.unreached, Unsound: c.unsound,
		Halted: c.haltedUntil != 0, HaltedUntil: c.haltedUntil,
		StoodDown: c.stoodDown, Origin: c.origin, Seeking: c.reported.seeking, Unconfirmed: c.unconfirmed(),
	}
	if marker, ok := c.marker(); ok {
		r.Last = marker
	}
	for _, end := range c.log.span.Ends {
		if c.applied.Less(end) && end.Epoch < r.Last.Epoch && len(r.Ends) < msg.MaxReportedEnds {
			r.Ends = append(r.Ends, end)
		}
	}
	if c.home != nil && c.record.State.Active() {
		r.Home = c.home.describe()
	}
	c.host.Report(r)
}
