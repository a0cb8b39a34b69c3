package replica

import (
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// maybeDropHeld has a home whose term a record ends forget the entries that its standby may not have checked. It has
// committed none of them [held-dropped]. A term that is only promoted goes on, and so do its standby's answers [held-promoted].
func (c *Copy) maybeDropHeld(r cell.Record) {
	if goesOn := r.Marker == c.led && (r.State == cell.Promoted || r.State.Active()); !goesOn {
		c.log.replace(c.log.passed(), nil)
	}
}

// dropUnanswered has a log source leave out the entries that it knows were never committed. Only the
// home may have checked them, and beneath a marker they would commit as they are. Their callers were told that
// the outcome is unknown, so they are sent again, and then checked like any write.
func (c *Copy) dropUnanswered() {
	marker := c.record.Marker
	latestHome := c.led.Epoch >= marker.Epoch && (c.log.span.Contains(c.led) || c.applied.Epoch == c.led.Epoch) || c.led == marker && c.commit >= marker.Position
	keep := max(c.led.Position, c.commit, c.applied.Position)
	if _, held := c.log.span.At(keep); c.led.Epoch != 0 && latestHome && held && keep < c.log.last() {
		c.log.cut(keep)
	}
}
