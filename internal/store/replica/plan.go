package replica

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// mayJoinEagerly reports whether the copy may take up its part in a new plan before that record is durable, so that one sync
// serves for the record and the marker [eager]. The disk writes them in order, and nothing counts until the marker is durable.
// A crash may undo the seal, but it also ends the process that the earlier record names.
//
// That is only for the usual plan, whose next home is a verified member and its own log source.
func (c *Copy) mayJoinEagerly() bool {
	r, plan := &c.record, &c.record.Plan
	usual := r.State == cell.CatchingUp && !r.Forcing() && plan.Source == plan.Home && r.Has(plan.Home)
	return usual && c.saving == 0 && plan.Has(c.self)
}

// mayStayInPlan reports whether a record opens the plan in which this copy is one of the next pair. It then goes on
// with early writes while it saves the record, just as if that had yet to arrive. A force may have entries to set aside first.
func (c *Copy) mayStayInPlan(r cell.Record) bool {
	opens := c.record.State == cell.CatchingUp && r.State.Active() && r.Marker.Epoch == c.record.Epoch
	return opens && c.saving == 0 && !c.record.Forcing() && r.Has(c.self)
}

// joinPlan takes up this copy's parts in a plan. It may be the log source as well
// as one of the next pair.
func (c *Copy) joinPlan() {
	plan := c.record.Plan
	relays := plan.Source != c.self && c.log.span.Last().Less(c.record.Kept)
	if plan.Home == c.self && c.record.ForcedPlan() && !c.joined() && !relays {
		// The force goes on from this copy's state. Its tail is out of reach, or comes back with the source's log.
		c.resetLog(c.applied)
	}
	if plan.Source == c.self && !c.record.ForcedPlan() { // A force keeps what it has said.
		c.dropUnanswered()
	}
	if plan.Source == c.self && plan.Home != c.self {
		c.handover = c.handOver(plan.Home.Store, asNextHome)
	}
	switch {
	case plan.Standby == c.self, plan.Second == c.self:
		c.follower = &follower{Copy: c, source: plan.Home.Store, part: asNextStandby}
	case plan.Home != c.self:
	case plan.Source != c.self:
		c.follower = &follower{Copy: c, source: plan.Source.Store, part: asNextHome}
	case !c.complete():
		c.unreached = true
	default:
		c.mark(c.log.last())
	}
}

// maybeMark ends a next home's copying of the source's log. One that is not complete cannot lead. It asks for its gap
// if that log, which begins at first, has all of it [bridge]. Otherwise it gives the plan up. It has still relayed
// the log: a complete copy that reaches its own can go on from there.
func (f *follower) maybeMark(end, first cell.Position) {
	f.bridging = first != 0 && first <= f.applied.Position+1 && !f.unsound && !f.offBranch && !f.diskFull && !f.record.Forcing()
	f.unreached = !f.complete() && !f.bridging
	if f.complete() {
		f.mark(end)
	}
}

// mark appends the next home's marker above the log source's last entry. Only now
// may the next home serve its log: without the marker, a copy of it could pass
// for a later log than the log source's while lacking some of its entries.
func (c *Copy) mark(above cell.Position) {
	invariant.Check(c.record.Plan.Home == c.self && c.complete(), "only the plan's home makes a marker, and on a whole copy [boot-plan, complete-home]")
	if kept := c.record.Kept; c.record.ForcedPlan() && kept != (cell.Mark{}) && c.log.span.Contains(kept) {
		above = kept.Position // A force keeps just what it has said, and not a failed plan's entries above that.
	}
	if c.overwrite(above, []cell.Entry{c.newMarker()}) {
		c.follower, c.home = nil, newHome(c, c.record.Epoch)
		c.led = c.log.span.Last()
		c.home.standbys = c.home.standbyRoom[:0]
		for _, p := range c.record.Plan.Members()[1:] {
			c.home.standbys = append(c.home.standbys, c.handOver(p.Store, asNextStandby))
		}
	}
}

// marker returns this epoch's marker, if the copy is one of the next pair and has it on disk.
func (c *Copy) marker() (cell.Mark, bool) {
	m, ok := c.markerInLog()
	return m, ok && c.record.Plan.Has(c.self) && m.Position <= c.log.durable
}

// markerInLog returns the plan's first entry: early writes may lie above it.
func (c *Copy) markerInLog() (m cell.Mark, ok bool) {
	r, span := &c.record, &c.log.span
	if r.State != cell.CatchingUp || span.Last().Epoch != r.Epoch {
		return m, false
	} else if c.planMarker.Epoch == r.Epoch {
		return c.planMarker, true
	} else if len(span.Ends) == 0 {
		return m, false
	}
	beneath := span.Beneath
	if n := len(span.Ends); n > 1 {
		beneath = span.Ends[n-2]
	}
	return cell.Mark{Epoch: r.Epoch, Position: beneath.Position + 1}, true
}

// overwrite replaces the log above a position. If that would undo committed
// entries it discards the copy instead, and returns false.
func (c *Copy) overwrite(above cell.Position, entries []cell.Entry) bool {
	if above < max(c.applied.Position, c.commit) {
		c.discard(ErrDiverged)
		return false
	}
	c.log.replace(above, entries)
	return true
}
