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
	// opPlainAppend and opPlainMove are those of version 1, whose entries have no digests. They are only read.
	opPlainAppend
	// opReset empties a copy's log, which goes on above prev.
	opReset
	opPlainMove
	// opMoved makes the second log, which ends at prev, the copy's own.
	opMoved
	// opAppend replaces a copy's log above prev with the entries.
	opAppend
	// opMove is like opAppend, on a second log that is being built from the
	// first so that old segments can go. One with no entries starts it afresh.
	// Entries that lead up to the start of the copy's own log also extend that downwards.
	opMove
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
	case opAppend, opMove:
		cell.CodeMark(c, &o.prev)
		codec.Slice(c, &o.entries, math.MaxInt32, codeEntry)
	case opPlainAppend, opReset, opPlainMove, opMoved:
		cell.CodeMark(c, &o.prev)
		codec.Slice(c, &o.entries, math.MaxInt32, cell.CodeEntry)
	default:
		c.Fail()
	}
}

func codeEntry(c *codec.Coder, e *cell.Entry) {
	cell.CodeEntry(c, e)
	codec.Bytes(c, &e.Digest)
}

// decodeOp reads an op whose entries point into data.
func decodeOp(data []byte) (op, error) {
	var o op
	c := codec.Reader(data)
	o.code(&c)
	switch o.kind {
	case opPlainAppend:
		o.kind = opAppend
	case opPlainMove:
		o.kind = opMove
	default:
	}
	return o, c.Done()
}
