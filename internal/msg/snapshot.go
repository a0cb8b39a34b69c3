package msg

import (
	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/codec"
)

// SnapshotQuery asks a store for part of a snapshot of a cell.
type SnapshotQuery struct{ Cell cell.ID }

// SnapshotPart answers a SnapshotQuery.
type SnapshotPart struct{ Cell cell.ID }

func (*SnapshotQuery) kind() kind { return kindSnapshotQuery }
func (*SnapshotPart) kind() kind  { return kindSnapshotPart }

func (m *SnapshotQuery) code(c *codec.Coder) { codec.Uint(c, &m.Cell) }
func (m *SnapshotPart) code(c *codec.Coder)  { codec.Uint(c, &m.Cell) }
