package event

import (
	"bytes"
	"cmp"
	"strings"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/kv"
)

// No row tells whether it is from before the index. So while the sweep is under way, each new row that lies ahead of
// it gets a note, which the sweep removes as it passes over that row.
//
// The sweep goes up the keys. If later rows have lower keys, it takes the tables from the last, and its index is read backwards.

// maxSweptBytes and maxSweptEvents bound one row of the index of earlier rows, which a reader takes whole.
const maxSweptBytes, maxSweptEvents = 64 << 10, 256

// turnOf returns how many tables are swept before the one at a place in e.Tables. It is its own inverse.
func turnOf(e *kv.Events, place int) int {
	if e.NewestFirst {
		return len(e.Tables) - 1 - place
	}
	return place
}

func noteKey(e *kv.Events, key []byte) []byte { return append([]byte{e.Progress, newer}, key...) }

func (b *Batch) keepFromSweep(tx Tx) error {
	e := b.Schema.Events
	var s sweep
	if _, err := get(tx, []byte{e.Progress, earlier}, s.code); err != nil {
		return err
	}
	return b.events.Each(func(key, _ []byte) {
		switch {
		case cmp.Or(cmp.Compare(turnOf(e, strings.IndexByte(e.Tables, key[0])), s.tables), bytes.Compare(key, s.next)) < 0:
		case b.Schema.IsAppendOnly(key[0]):
			tx.Add(noteKey(e, key), []byte{1})
		default:
			tx.Set(noteKey(e, key), []byte{1})
		}
	})
}

// Step is a part of the sweep that has been read, and has yet to be written.
type Step struct {
	// Read counts the rows that it has gone through.
	Read int
	// Finished says that no further step is needed.
	Finished bool

	schema kv.Schema
	// begun says that the cell has a head, and moved that the sweep is further on than it was.
	begun, moved bool
	sweep        sweep
	// rows are for the index, and the last has so many events.
	rows   []kv.Changes
	events int
	passed [][]byte
}

// Sweep reads the next step, of about maxRows. After an error, as for a row that is not in memory, the step still holds what came before.
func Sweep(state kv.Reader, schema kv.Schema, maxRows int) (*Step, error) {
	e, s := schema.Events, &Step{schema: schema}
	var h head
	var err error
	s.begun, err = get(state, []byte{e.Progress}, h.code)
	if err == nil && !h.swept {
		_, err = get(state, []byte{e.Progress, earlier}, s.sweep.code)
	}
	s.sweep.next = bytes.Clone(s.sweep.next)
	for err == nil && !h.swept && s.sweep.tables < len(e.Tables) && s.Read < maxRows {
		err = s.readTable(state, e.Tables[turnOf(e, s.sweep.tables)], maxRows)
	}
	s.Finished = h.swept || err == nil && s.sweep.tables == len(e.Tables)
	return s, err
}

// readTable goes on through a table.
func (s *Step) readTable(state kv.Reader, table byte, maxRows int) error {
	e := s.schema.Events
	from, to := s.sweep.next, kv.TableEnd(table)
	if len(from) == 0 {
		from = []byte{table}
	}
	// The notes come first, and may bring the end nearer.
	var notes [][]byte
	ended := true
	err := state.Scan(noteKey(e, from), noteKey(e, to), func(key, _ []byte) bool {
		if len(notes) == maxRows {
			to, ended = bytes.Clone(key[2:]), false
		} else {
			notes = append(notes, bytes.Clone(key))
		}
		return ended
	})
	if err != nil {
		return err
	}
	var last []byte
	var failure error
	more := true
	err = state.Scan(from, to, func(key, value []byte) bool {
		var is, noted bool
		is, failure = isEvent(e, key, value)
		if failure != nil {
			return false
		}
		notes, noted = s.pass(notes, key)
		if is && !noted {
			s.add(key, value)
		}
		last = append(last[:0], key...)
		s.Read += 1 + len(value)>>8
		more = s.Read < maxRows
		return more
	})
	err = cmp.Or(err, failure)
	switch {
	case err == nil && more:
		s.Read += len(notes)
		s.passed, s.sweep.next, s.moved = append(s.passed, notes...), to, true
		if ended {
			s.sweep.tables, s.sweep.next = s.sweep.tables+1, nil
		}
	case last != nil:
		s.sweep.next, s.moved = append(last, 0), true
	}
	return err
}

// pass takes from notes those of the keys through one, and reports whether that key had one.
func (s *Step) pass(notes [][]byte, key []byte) (_ [][]byte, noted bool) {
	for len(notes) > 0 && bytes.Compare(notes[0][2:], key) <= 0 {
		noted = bytes.Equal(notes[0][2:], key)
		s.passed, notes = append(s.passed, notes[0]), notes[1:]
	}
	return notes, noted
}

func (s *Step) add(key, value []byte) {
	if len(s.rows) == 0 || s.events == maxSweptEvents || len(s.rows[len(s.rows)-1]) >= maxSweptBytes {
		s.rows, s.events = append(s.rows, nil), 0
	}
	row := &s.rows[len(s.rows)-1]
	*row, s.events = list(*row, s.schema, key, value), s.events+1
}

// Changes reports whether there is anything to write. A cell with no rows gets no head, since a restore wants it empty.
func (s *Step) Changes() bool { return s.moved && (s.begun || s.Read > 0) }

// FoundEmpty reports whether the cell has neither a head nor earlier rows.
func (s *Step) FoundEmpty() bool { return s.Finished && !s.begun && s.Read == 0 }

// Write adds the step to the index. The state must be the one that it was read from.
func (s *Step) Write(tx Tx) error {
	e := s.schema.Events
	var h head
	if _, err := get(tx, []byte{e.Progress}, h.code); err != nil {
		return err
	}
	for _, row := range s.rows {
		s.sweep.rows, s.sweep.sum = s.sweep.rows+1, mix(s.sweep.sum, xxhash.Sum64(row))
		tx.Add(indexKey(nil, e, earlier, s.sweep.rows), row)
	}
	for _, note := range s.passed {
		tx.Set(note, nil)
	}
	h.swept = s.Finished
	tx.Set([]byte{e.Progress, earlier}, encode(s.sweep.code))
	tx.Set([]byte{e.Progress}, encode(h.code))
	return nil
}
