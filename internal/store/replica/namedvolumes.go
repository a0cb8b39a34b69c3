package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// NamedVolumes counts the volumes of cold history in the log of a cell's home, whether or not they have been applied,
// and returns the home's epoch. It does not know until the cell is open.
func (g *Group) NamedVolumes(now time.Duration, id cell.ID) (named int, epoch cell.Epoch, known bool) {
	c := g.copies[id]
	if c == nil || c.home == nil || c.saving != 0 {
		return 0, 0, false
	}
	c.now = now
	h := c.home
	if !h.open || !h.record.State.Active() || !h.loadPeriods() {
		return 0, 0, false
	}
	if last := h.periods.last; last != nil {
		named = int(last.Number)
		if !last.Named() {
			named--
		}
	}
	return named, h.record.Epoch, true
}
