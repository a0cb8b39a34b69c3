package event

import (
	"errors"

	"github.com/ferrowise/cellgate/kv"
)

// Seeder makes the index of earlier rows for a made-up history, so that no home has to sweep that.
type Seeder struct {
	Schema kv.Schema
	// Rows is the number of the last row that has been made.
	Rows uint64
	// Put takes each, in order of key.
	Put  func(key, value []byte) error
	step Step
}

// Add takes the history's next row, in the order of a sweep.
func (s *Seeder) Add(key, value []byte) error {
	is, err := isEvent(s.Schema.Events, key, value)
	if !is {
		return err
	}
	s.step.schema = s.Schema
	s.step.add(key, value)
	return s.putAllBut(1)
}

// Flush puts the row that is being filled.
func (s *Seeder) Flush() error { return s.putAllBut(0) }

func (s *Seeder) putAllBut(n int) (err error) {
	for ; len(s.step.rows) > n && err == nil; s.step.rows = s.step.rows[1:] {
		s.Rows++
		err = s.Put(indexKey(nil, s.Schema.Events, earlier, s.Rows), s.step.rows[0])
	}
	return err
}

// SeedProgress puts the hot rows of a finished sweep, whose index has so many rows. Those of an empty cell are none.
func SeedProgress(e *kv.Events, rows uint64, put func(key, value []byte) error) error {
	if rows == 0 {
		return nil
	}
	h, s := head{swept: true}, sweep{rows: rows, sum: mix(0, rows), tables: len(e.Tables)}
	return errors.Join(put([]byte{e.Progress}, encode(h.code)), put([]byte{e.Progress, earlier}, encode(s.code)))
}
