package route

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// spareLag is about how much later a spare has a write than the standby.
const spareLag = 100 * time.Millisecond

// followerForEvents returns the standby or the spare, whichever should give a new event sooner, for the first attempt at a
// page of events. It returns nil if the home is to have it.
func (d *Dispatcher) followerForEvents(j *job) (best *link) {
	route := &d.routes[j.Cell]
	if !j.Events || j.AtHome || j.sent || j.held || route.State != cell.Serving {
		return nil
	}
	var soonest time.Duration
	for i, store := range [...]cell.NodeID{route.Standby, cmp.Or(route.Second, route.Spare)} {
		if store == 0 || d.now < d.cells[j.Cell].eventsFrom[i] || d.link(store).addr.Node == 0 {
			continue
		}
		l := d.link(store)
		var delay time.Duration
		if store == route.Spare {
			delay = spareLag
		}
		if l.site != d.layout.Site {
			delay += l.latency * 3 / 2 // An event may just miss one page, and then comes with the next.
		}
		if best == nil || delay < soonest {
			best, soonest = l, delay
		}
	}
	return best
}

// onFollowerSetback sends home an ask for events that a follower has not answered.
func (d *Dispatcher) onFollowerSetback(j *job, store cell.NodeID, status msg.Status) {
	route := &d.routes[j.Cell]
	for i, follower := range [...]cell.NodeID{route.Standby, cmp.Or(route.Second, route.Spare)} {
		if follower == store && status != msg.AskHome && status != msg.Stale {
			d.cells[j.Cell].eventsFrom[i] = d.now + cellRest
		}
	}
	d.retry(j)
}

// CutOff reports whether this gateway's site reaches no other, so that every request is refused.
func (d *Dispatcher) CutOff() bool { return d.way.cutOff() }
