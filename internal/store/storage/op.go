package storage

import (
	"math"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// opKind is part of the disk format: add new ones at the end.
type opKind uint8

const (
	// opRecord replaces a copy's record.
	opRecord opKind = iota + 1
	// opAppend replaces a copy's log above prev with the entries.
	opAppend
	// opReset empties a copy's log, which goes on above prev.
	opReset
	// opMove is like opAppend, on a second log that is being built from the
	// first so that old segments can go. One with no entries starts it afresh.
	opMove
	// opMoved makes the second log, which ends at prev, the copy's own.
	opMoved
)

// op is one record of the write-ahead log. It names the entry beneath its own,
// so it makes sense when the segments before it are gone.
type op struct {
	kind    opKind
	cell    cell.ID
	record  cell.Record
	prev    cell.Mark
	entries []cell.Entry
}

func (o *op) code(c *codec.Coder) {
	codec.Uint(c, &o.kind)
	codec.Uint(c, &o.cell)
	switch o.kind {
	case opRecord:
		cell.CodeRecord(c, &o.record)
	case opAppend, opReset, opMove, opMoved:
		cell.CodeMark(c, &o.prev)
		codec.Slice(c, &o.entries, math.MaxInt32, cell.CodeEntry)
	default:
		c.Fail()
	}
}

// decodeOp reads an op whose entries point into data.
func decodeOp(data []byte) (op, error) {
	var o op
	c := codec.Reader(data)
	o.code(&c)
	return o, c.Done()
}
