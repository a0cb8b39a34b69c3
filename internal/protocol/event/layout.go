// Package event lays out the index of a cell's events, and reads and writes it. journal/events.md has the reasons.
//
// An event is a change to a row of the application's first table. Each log entry that has any adds one row to the index,
// in the same step, with the next number. So every copy has the same index, whatever its log has trimmed, and the
// index is backed up and goes cold like any table. An append-only row is listed by its key, and any other with its value.
//
// Rows from before there was an index have a second one, which the home makes by going through their tables once.
//
//	Index, 'n', number   a sum, sometimes the time, and the entry's events
//	Index, 'e', number   some of the earlier rows
//	Progress             head
//	Progress, 'a'        says that `cell accept` has taken this state, which may so lack rows that the index lists
//	Progress, 'b'        the branches
//	Progress, 'e'        sweep: how far the earlier rows have been indexed
//	Progress, 'n', key   says that this row is no earlier one, until the sweep has passed it
package event

import (
	"encoding/binary"
	"fmt"
	"math"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

const newer, earlier, branched, accepted = 'n', 'e', 'b', 'a'

// A row has the time if its number is a multiple of datedEvery.
const datedEvery = 16

// Getter reads a state.
type Getter interface {
	Get(key []byte) ([]byte, error)
}

// Tx is the entry being made. Add is for a row that cannot exist, and so spares a lookup.
type Tx interface {
	Getter
	Set(key, value []byte)
	Add(key, value []byte)
}

// head is the end of the index. A cell has none before its first event, unless it has earlier rows.
type head struct {
	rows uint64
	// sum is a hash of all the events so far. A cursor has it too, and so cannot be mistaken for one of another history.
	sum uint32
	// branch is the Term's as the last of the branches began, or zero.
	branch uint32
	// swept says that all the earlier rows have been indexed.
	swept bool
}

func (h *head) code(c *codec.Coder) {
	codec.Uint(c, &h.rows)
	codec.Uint(c, &h.sum)
	codec.Uint(c, &h.branch)
	codec.Bool(c, &h.swept)
}

// IsHead reports whether a key of the table Progress is the head's.
func IsHead(key []byte) bool { return len(key) == 1 }

// branch is the part of the index that was written after a force or a restore.
type branch struct {
	// name comes from its first entry, since two restores of one cut have the same Term. It is never zero.
	name uint32
	// rows and sum were the head's as it began.
	rows uint64
	sum  uint32
	// forced says that a force began it. That may keep entries which the lost history had dropped, so the two can part anywhere before.
	forced bool
}

type branches []branch

func (all *branches) code(c *codec.Coder) {
	codec.Slice(c, (*[]branch)(all), math.MaxInt32, func(c *codec.Coder, b *branch) {
		codec.Uint(c, &b.name)
		codec.Uint(c, &b.rows)
		codec.Uint(c, &b.sum)
		codec.Bool(c, &b.forced)
	})
}

// sweep is the index of earlier rows, as far as it goes.
type sweep struct {
	rows uint64
	// sum is a hash of those rows.
	sum uint32
	// tables counts those that are finished, and next is where to go on in the following one, or empty.
	tables int
	next   []byte
}

func (s *sweep) code(c *codec.Coder) {
	codec.Uint(c, &s.rows)
	codec.Uint(c, &s.sum)
	codec.Int(c, &s.tables)
	codec.Bytes(c, &s.next)
}

func indexKey(buf []byte, e *kv.Events, part byte, number uint64) []byte {
	return record.Ascending.Append(append(buf[:0], e.Index, part), number)
}

// indexRow is one of the newer index.
type indexRow struct {
	// sum is the head's after it.
	sum        uint32
	unixSecond uint32
	// events has no value for an append-only row, nor for a deleted one.
	events kv.Changes
}

func (r indexRow) append(buf []byte, number uint64) []byte {
	buf = binary.BigEndian.AppendUint32(buf, r.sum)
	if number%datedEvery == 0 {
		buf = binary.BigEndian.AppendUint32(buf, r.unixSecond)
	}
	return append(buf, r.events...)
}

func parseIndexRow(value []byte, number uint64) (r indexRow, err error) {
	start := 4
	if number%datedEvery == 0 {
		start = 8
	}
	if len(value) <= start {
		return r, fmt.Errorf("row %d of the index of events: %w", number, record.ErrMalformed)
	}
	if start == 8 {
		r.unixSecond = binary.BigEndian.Uint32(value[4:])
	}
	r.sum, r.events = binary.BigEndian.Uint32(value), value[start:]
	return r, nil
}

// get decodes a row of the table Progress, and reports whether there is one.
func get(state Getter, key []byte, code func(*codec.Coder)) (found bool, err error) {
	value, err := state.Get(key)
	if err != nil || value == nil {
		return false, err
	}
	c := codec.Reader(value)
	code(&c)
	if c.Done() != nil {
		return false, fmt.Errorf("row %q: %w", key, record.ErrMalformed)
	}
	return true, nil
}

func encode(code func(*codec.Coder)) []byte {
	c := codec.Writer(nil)
	code(&c)
	return c.Buffer()
}

// mix adds a hash to a sum.
func mix(sum uint32, hash uint64) uint32 {
	return uint32((uint64(sum)<<16 ^ hash) * 0x9e3779b97f4a7c15 >> 32)
}
