package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// AwaitsDisk reports whether, after the last Flush, any of the chosen cells has a write that is not durable.
func (g *Group) AwaitsDisk(chosen func(cell.ID) bool) bool {
	return slices.ContainsFunc(g.waiting.copies, func(c *Copy) bool { return chosen(c.id) })
}

// NeedsSync reports whether, after the last Flush, a caller or a move is held up by a write that is
// not durable. Other writes lose nothing if their sync starts at the next TickInterval.
func (g *Group) NeedsSync() bool { return slices.ContainsFunc(g.waiting.copies, (*Copy).needsSync) }

func (c *Copy) needsSync() bool {
	return c.saving != 0 || c.record.State != cell.Serving || c.follower == nil || c.follower.part != asSpare
}
