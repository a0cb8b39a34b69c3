package state

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// flushedRows is a state's files as of one flush. Any goroutine may read them.
type flushedRows struct {
	db pebble.Reader
	// If segments is nil, all rows are taken to be in db.
	segments *segment.Set
	header   *header
	// beneath, if set, gives the cold rows of a range of keys, and is then stopped.
	beneath func(from, to []byte) (_ rowSource, stop func())
}

// readClosed lends the rows of a state that is not open, and changes none of its files. They must have reached least.
func (s *State) readClosed(least cell.Mark, read func(flushedRows) error) (err error) {
	db, h, err := s.openToRead(s.fs, s.path(), least)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, db.Close()) }()
	rows := flushedRows{db: db, header: h}
	if !h.plain {
		h.periods, err = s.folder.readPeriods(db)
		if err == nil {
			rows.segments, err = s.openSegments(h)
		}
		if err != nil {
			return err
		}
		defer rows.segments.Release()
	}
	return read(rows)
}

// getStored reports whether it has the last word. Otherwise the row may be cold.
func (r flushedRows) getStored(key []byte) (stored []byte, known bool, err error) {
	if r.segments.Seals(key) {
		return r.segments.Get(key, false)
	}
	stored, err = get(r.db, key)
	return stored, true, err
}

// scanRows checks each row, and gives visit its value.
func (r flushedRows) scanRows(from, to []byte, visit visitor) error {
	from, ok := clip(from, to)
	if !ok {
		return nil
	}
	var wrong error
	err := r.scanStored(from, to, func(key, stored []byte) bool {
		var value []byte
		value, wrong = openRow(key, stored)
		return wrong == nil && visit(key, value)
	})
	return cmp.Or(err, wrong)
}

// scanStored visits rows as they are stored. A nil to is past the last key.
func (r flushedRows) scanStored(from, to []byte, visit visitor) (err error) {
	if r.segments == nil {
		return scanStored(r.db, from, to, visit)
	}
	more := true
	each := func(key, stored []byte) bool {
		more = len(stored) == 0 || visit(key, stored)
		return more
	}
	for from, to := range r.segments.Split(from, to) {
		if r.segments.Seals(from) {
			err = r.scanSealed(from, to, each)
		} else {
			err = scanStored(r.db, from, to, each)
		}
		if err != nil || !more {
			break
		}
	}
	return err
}

func (r flushedRows) scanSealed(from, to []byte, visit visitor) error {
	local := func(v visitor) error { return r.segments.ScanBulk(from, to, v) }
	if r.beneath == nil {
		return local(visit)
	}
	rows, stop := r.beneath(from, to)
	defer stop()
	return scanOver(local, rows, visit)
}

// scanStored scans a database alone, with an iterator of its own.
func scanStored(r pebble.Reader, from, to []byte, visit visitor) error {
	stored, err := r.NewIter(&pebble.IterOptions{LowerBound: from, UpperBound: to})
	if err != nil {
		return err
	}
	return errors.Join(scan(stored, visit), stored.Close())
}

// scan visits the rows of an iterator, which may be nil. The caller checks that for an error.
func scan(rows *pebble.Iterator, visit visitor) error {
	for more := rows != nil && rows.First(); more; more = rows.Next() {
		stored, err := rows.ValueAndErr()
		if err != nil || len(stored) > 0 && !visit(rows.Key(), stored) {
			return err
		}
	}
	return nil
}

func get(r pebble.Reader, key []byte) ([]byte, error) {
	value, closer, err := r.Get(key)
	if errors.Is(err, pebble.ErrNotFound) {
		return nil, nil
	}
	if err != nil {
		return nil, err
	}
	return bytes.Clone(value), closer.Close()
}
