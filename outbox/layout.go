package outbox

import (
	"bytes"
	"cmp"
	"fmt"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

// Tables gives the first byte of the keys of each table that an Outbox keeps in its cell's state.
// They must differ from each other, or Open fails.
type Tables struct {
	// Messages maps an id to its payload. The byte after it is taken too, and maps a destination and a lane to its backlog.
	Messages byte
	// Links maps an id to the next one in its backlog.
	Links byte
	// LowWater is one row: an id with only settled or backlogged messages beneath it.
	LowWater byte
	// OldLowWater, unless it is zero, is read while there is no LowWater. It is never written.
	OldLowWater byte
	// Debts maps a sender to the sum of its messages in backlogs.
	Debts byte

	// Cursors maps a source cell and a lane to the last id handled.
	Cursors byte
	// Earlier maps a source cell, an epoch and a lane to the last id handled before the first of that epoch. It is append-only.
	Earlier byte
	// Rejections maps a source cell and an id to the Verdict's Reason. It is append-only.
	Rejections byte
}

func (t Tables) backlogs() byte { return t.Messages + 1 }

// check refuses tables that would overwrite each other. One that an application never uses may be zero.
func (t Tables) check() error {
	if t.Messages == 0xff {
		return fmt.Errorf("%w: the outbox's Messages table is 0xff, and needs the byte after it", cellgate.ErrMachine)
	}
	all := []byte{t.Messages, t.backlogs(), t.Links, t.LowWater, t.OldLowWater, t.Debts, t.Cursors, t.Earlier, t.Rejections}
	for i, table := range all {
		if table != 0 && (table < kv.FirstKeyByte || bytes.IndexByte(all, table) < i) {
			return fmt.Errorf("%w: the outbox's table %#x is reserved, or is given twice", cellgate.ErrMachine, table)
		}
	}
	return nil
}

// ID names a message among those of its cell: the log entry that sent it, and an Index.
// That has its lane in the top byte, and beneath it how many messages the entry sent before.
type ID struct {
	Epoch    cellgate.Epoch    `json:"epoch"`
	Position cellgate.Position `json:"position"`
	Index    uint32            `json:"index,omitzero"`
}

// Mark returns that of the entry which sent the message.
func (id ID) Mark() cellgate.Mark { return cellgate.Mark{Epoch: id.Epoch, Position: id.Position} }

const laneShift = 24

// Lane returns that of the message.
func (id ID) Lane() cellgate.Lane { return cellgate.Lane(id.Index>>laneShift) % cellgate.Lanes }

// Compare orders the ids of one lane as their messages were sent.
func (id ID) Compare(o ID) int {
	if order := id.Mark().Compare(o.Mark()); order != 0 {
		return order
	}
	return cmp.Compare(id.Index, o.Index)
}

// Less reports whether id was sent before o.
func (id ID) Less(o ID) bool { return id.Compare(o) < 0 }

func (id ID) String() string {
	s := id.Mark().String()
	if n := id.Index % (1 << laneShift); n != 0 {
		s += fmt.Sprintf("+%d", n)
	}
	if id.Lane() != 0 {
		s += fmt.Sprintf(" in lane %d", id.Lane())
	}
	return s
}

// Code gives the layout of an ID.
func (id *ID) Code(k *codec.Coder) {
	id.CodeMark(k)
	codec.Uint(k, &id.Index)
}

// CodeMark leaves out the Index, for a record that keeps it in an optional part.
func (id *ID) CodeMark(k *codec.Coder) {
	codec.Uint(k, &id.Epoch)
	codec.Uint(k, &id.Position)
}

// codeRecord is the layout of a record that is just an ID.
func (id *ID) codeRecord(k *codec.Coder) {
	id.CodeMark(k)
	if k.More(id.Index != 0) {
		codec.Uint(k, &id.Index)
	}
}

// appendID ends a key with an id, so that keys sort as their ids do.
func appendID(key []byte, id ID) []byte {
	key = record.Ascending.Append(record.Ascending.Append(key, uint64(id.Epoch)), uint64(id.Position))
	if id.Index == 0 {
		return key
	}
	return record.Ascending.Append(key, uint64(id.Index))
}

func parseID(key []byte) ID {
	epoch, key := record.Ascending.Cut(key)
	position, key := record.Ascending.Cut(key)
	index, _ := record.Ascending.Cut(key)
	return ID{cellgate.Epoch(epoch), cellgate.Position(position), uint32(index)}
}

// rows is an outbox's part of a cell's state.
type rows struct {
	*Config
	state *record.State
}

func (r rows) key(table byte) []byte                       { return append(r.state.Key[:0], table) }
func (r rows) idKey(table byte, id ID) []byte              { return appendID(r.key(table), id) }
func (r rows) cellKey(table byte, id cellgate.Cell) []byte { return append(r.key(table), byte(id)) }

// appendLane ends a key with a lane. Lane 0 takes no byte.
func appendLane(key []byte, lane cellgate.Lane) []byte {
	if lane == 0 {
		return key
	}
	return append(key, byte(lane))
}

func (r rows) backlogKey(w way) []byte {
	return appendLane(r.cellKey(r.Tables.backlogs(), w.to), w.lane)
}

func (r rows) cursorKey(from cellgate.Cell, lane cellgate.Lane) []byte {
	return appendLane(r.cellKey(r.Tables.Cursors, from), lane)
}

// id reads a record that is just an ID, or gives zero.
func (r rows) id(key []byte) (id ID) {
	r.state.Get(key, id.codeRecord)
	return id
}

func (r rows) lowWater() ID {
	lowWater := r.id(r.key(r.Tables.LowWater))
	if lowWater == (ID{}) && r.Tables.OldLowWater != 0 {
		return r.id(r.key(r.Tables.OldLowWater))
	}
	return lowWater
}

// escape precedes a stored payload that is empty, since an empty value is no row, or that itself begins so. Other
// payloads are stored bare. Its bytes are random, so that no row from before it existed begins with them.
const escape = "\x00\x9d\x41\xe7\x0b\xc2\x76\xf8\x53\xaa\x1e\x64\xd9\x37\x8c\xb5"

// storedPayload returns the value of a message's row.
func storedPayload(payload []byte) []byte {
	if len(payload) == 0 || bytes.HasPrefix(payload, []byte(escape)) {
		return append([]byte(escape), payload...)
	}
	return payload
}

// Payload returns the message in the value of a row of Tables.Messages.
func Payload(value []byte) []byte { return bytes.TrimPrefix(value, []byte(escape)) }

// storedMessage makes a message of a row of Tables.Messages.
func (r rows) storedMessage(key, value []byte) message {
	m := message{id: parseID(key[1:]), payload: bytes.Clone(Payload(value))}
	var ok bool
	m.Envelope, ok = r.Describe(m.payload)
	if !ok {
		r.state.Fail(key, record.ErrMalformed)
	}
	return m
}
