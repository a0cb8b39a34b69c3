package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// farTrip is a round trip to a standby that outlasts a TickInterval and a sync.
const farTrip = 2 * TickInterval

// AwaitsDisk reports whether, after the last Flush, any of the chosen cells has a write that is not durable.
func (g *Group) AwaitsDisk(chosen func(cell.ID) bool) bool {
	return slices.ContainsFunc(g.waiting.copies, func(c *Copy) bool { return chosen(c.id) })
}

// NeedsSync reports whether, after the last Flush, a caller or a move is held up by a write that is
// not durable. Other writes lose nothing if their sync starts at the next TickInterval.
func (g *Group) NeedsSync() bool { return slices.ContainsFunc(g.waiting.copies, (*Copy).needsSync) }

func (c *Copy) needsSync() bool {
	switch {
	case c.saving != 0 || c.record.State != cell.Serving:
		return true
	case c.home != nil:
		// Its entries commit no sooner than the standby answers.
		return c.home.standby.lastTrip < farTrip || c.home.standby.theirDurable > c.log.durable
	}
	return c.follower == nil || c.follower.part != asSpare
}
