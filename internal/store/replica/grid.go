package replica

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Grid says which store passes on one store's outbox batches for each other. Every store has batches for every
// other, so among N stores few would share a packet. On the grid each uses about 2√N links.
//
// A row is some stores of one site, so the first hop adds no distance. It leads to the
// store in the destination's column. An acknowledgement comes back the same way.
type Grid struct {
	// Relays has no entry for a store that is reached directly.
	Relays map[cell.NodeID]cell.NodeID
	// Links is about how many stores this one then exchanges batches with.
	Links int
}

// NewGrid returns a store's part of the grid.
func NewGrid(t *cell.Topology, self cell.NodeID) Grid {
	rows := gridRows(t)
	own := slices.IndexFunc(rows, func(row []cell.NodeID) bool { return slices.Contains(row, self) })
	if own < 0 { // It has been retired.
		return Grid{}
	}
	g := Grid{Relays: map[cell.NodeID]cell.NodeID{}, Links: len(rows[own]) + len(rows) - 2}
	for i, row := range rows {
		for column, to := range row {
			if relay := rows[own][column%len(rows[own])]; i != own && relay != self {
				g.Relays[to] = relay
			}
		}
	}
	return g
}

// gridRows deals each site's stores into rows of at least √N, or into one.
func gridRows(t *cell.Topology) (rows [][]cell.NodeID) {
	width := int(math.Sqrt(float64(len(t.Stores()))))
	for site := range t.SiteNames {
		stores := slices.DeleteFunc(slices.Clone(t.Stores()), func(n cell.Node) bool { return int(n.Site) != site })
		dealt := make([][]cell.NodeID, max(len(stores)/width, min(len(stores), 1)))
		for i, n := range stores {
			dealt[i%len(dealt)] = append(dealt[i%len(dealt)], n.ID)
		}
		rows = append(rows, dealt...)
	}
	return rows
}
