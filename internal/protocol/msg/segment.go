package msg

import (
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// SegmentQuery asks another copy of a cell, which need not be sound, for help with files that the asker has lost.
type SegmentQuery struct {
	Cell cell.ID
	// ID is repeated in the SegmentPart.
	ID uint64
	// File is the name of a segment's file. If List is set, it asks for the names of those that may have
	// that one's rows, a line for each. Otherwise it asks for its contents, or for a hot table's.
	// Package backfill has further names, which list the hot tables and entries of the log.
	File   string
	List   bool
	Offset uint64
}

// SegmentPart has some of what a SegmentQuery asks for, from its offset on. It is empty at the end, or if that cannot be read.
type SegmentPart struct {
	ID   uint64
	Data []byte
}

func (*SegmentQuery) kind() kind { return kindSegmentQuery }
func (*SegmentPart) kind() kind  { return kindSegmentPart }

func (m *SegmentQuery) code(c *codec.Coder) {
	codec.Uint(c, &m.Cell)
	codec.Uint(c, &m.ID)
	codec.String(c, &m.File)
	codec.Bool(c, &m.List)
	codec.Uint(c, &m.Offset)
}

func (m *SegmentPart) code(c *codec.Coder) {
	codec.Uint(c, &m.ID)
	codec.Bytes(c, &m.Data)
}
