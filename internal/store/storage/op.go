package storage

import (
	"bytes"
	"math"
	"slices"

	"github.com/klauspost/compress/s2"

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
	opMove
	// opPacked is followed by another op, as a block of S2.
	opPacked
)

// Only ops between these sizes are packed. A payment's entry names its account and its key several times over.
// Smaller ones repeat too little, and packing a larger one would hold up the worker.
const minPackedBytes, maxPackedBytes = 160, 64 << 10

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

// pack returns the record for an encoded op, and buf for another use. The record is that op, or lies in buf.
func pack(buf, encoded []byte) (record, _ []byte) {
	if len(encoded) < minPackedBytes || len(encoded) > maxPackedBytes {
		return encoded, buf
	}
	buf = slices.Grow(append(buf[:0], byte(opPacked)), s2.MaxEncodedLen(len(encoded)))
	if n := 1 + len(s2.Encode(buf[1:cap(buf)], encoded)); n < len(encoded) {
		return buf[:n], buf
	}
	return encoded, buf
}

func unpack(record []byte) ([]byte, error) {
	block, packed := bytes.CutPrefix(record, []byte{byte(opPacked)})
	if !packed {
		return record, nil
	} else if n, err := s2.DecodedLen(block); err != nil || n > maxPackedBytes {
		return nil, codec.ErrMalformed
	}
	return s2.Decode(nil, block)
}

// decodeOp reads an op whose entries may point into the record.
func decodeOp(record []byte) (o op, _ error) {
	data, err := unpack(record)
	if err != nil {
		return o, err
	}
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
