package store

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// ready reports whether a store that has opened its data can be given work by the controller.
func (s *store) ready() bool {
	return !s.leaving.Load() && slices.ContainsFunc(s.node.Config().Topology().Members(), func(m cell.Node) bool { return s.net.Connected(m.ID) })
}
