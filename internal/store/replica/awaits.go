package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// AwaitsDisk reports whether, after the last Flush, any of the chosen cells has a write that is not durable.
func (g *Group) AwaitsDisk(chosen func(cell.ID) bool) bool {
	return slices.ContainsFunc(g.waiting.copies, func(c *Copy) bool { return chosen(c.id) })
}
