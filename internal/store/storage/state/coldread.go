package state

import (
	"bytes"
	"cmp"
	"context"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// A copy's own reads never call a place. If the index says that one may have a row, and the row has not lately
// been fetched, the read fails with a ColdMiss. Its request runs again once that has been fetched.

// coldRead is a read of cold history. That of one key has no end.
type coldRead struct {
	kind     coldKind
	from, to string
	// A scan reads the volumes above after, up to lotSize of them.
	after int
}

type coldKind uint8

const (
	coldGet coldKind = iota
	// coldRun is that of grouped keys which differ only in their last byte.
	coldRun
	coldScan
)

// holdApplied returns the segments, and the periods as applied. The caller releases the segments.
func (s *State) holdApplied() (*segment.Set, *periods) {
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.segments.Hold(), s.mu.periods
}

// coldReader is the copy's goroutine reading the segments and what lies beneath them.
type coldReader struct {
	*State
	set     *segment.Set
	periods *periods
}

// mayHave reports whether a read needs cold rows. It reads only the index, and fails with a ColdMiss if that is not whole.
func (c coldReader) mayHave(kind coldKind, from, to []byte) (bool, error) {
	first, last := tablesOf(from, to)
	switch h := c.set.Cold(); {
	case !c.periods.hasCold(first, last):
		return false, nil
	case c.set.Adopted() < c.periods.inherited:
		miss := c.miss(coldRead{kind: kind, from: string(from), to: string(to)})
		miss.incomplete = true
		return false, miss
	case h == nil:
		return false, nil
	case kind == coldGet:
		return h.MayHave(from)
	case kind == coldRun:
		return h.MayHaveRun(from, to)
	default:
		return h.HasTables(first, last), nil
	}
}

// cached returns the piece that serves a read, or nil.
func (c coldReader) cached(r coldRead) *piece {
	return c.folder.coldRows.get(r.shelf(c.name, c.set.Adopted()), r)
}

func (c coldReader) miss(reads ...coldRead) *ColdMiss {
	if !c.scanning {
		c.folder.missedAt.Store(new(time.Now()))
	}
	return &ColdMiss{state: c.State, reads: reads}
}

// lookUp returns the cold rows of a key or of a run.
func (c coldReader) lookUp(kind coldKind, from, to []byte) (*pieceCursor, error) {
	if may, err := c.mayHave(kind, from, to); !may || err != nil {
		return nil, err
	}
	r := coldRead{kind: kind, from: string(from), to: string(to)}
	p := c.cached(r)
	if p == nil {
		return nil, c.miss(r)
	}
	return p.cursor(r), nil
}

// tablesOf returns the first and the last that a range meets. With no end, it is one key.
func tablesOf(from, to []byte) (first, last byte) {
	switch len(to) {
	case 0:
		return from[0], from[0]
	case 1:
		return from[0], to[0] - 1
	}
	return from[0], to[0]
}

// get gives the row memory of its own.
func (c coldReader) get(key []byte, wary bool) ([]byte, error) {
	stored, found, err := c.set.Get(key, wary)
	if found || err != nil || c.localOnly {
		return stored, err
	}
	rows, err := c.lookUp(coldGet, key, nil)
	if rows == nil {
		return nil, err
	}
	return bytes.Clone(rows.head.value), nil
}

func (c coldReader) scan(from, to []byte, visit visitor) error {
	return scanOver(func(v visitor) error { return c.set.Scan(from, to, v) }, c.scanRows(from, to), visit)
}

// scanRun asks cold history only from the first number that the segments lack. So a page that is all local needs no place, though its group is cold.
func (c coldReader) scanRun(from, to []byte, visit visitor) error {
	if !c.set.InRuns(from[0]) {
		return c.scan(from, to, visit)
	} else if !c.periods.hasCold(from[0], from[0]) {
		return c.set.ScanRun(from, to, visit)
	}
	stem := slices.Clip(from[:len(from)-1])
	next, more := int(from[len(stem)]), true
	err := c.set.ScanRun(from, to, func(key, stored []byte) bool {
		if int(key[len(stem)]) != next {
			return false
		}
		next, more = next+1, visit(key, stored)
		return more
	})
	from, to = append(stem, byte(next)), slices.MinFunc([][]byte{to, append(stem, math.MaxUint8, 0)}, bytes.Compare)
	if err != nil || !more || next > math.MaxUint8 || bytes.Compare(from, to) >= 0 {
		return err
	}
	return scanOver(func(v visitor) error { return c.set.ScanRun(from, to, v) }, c.runRows(from, to), visit)
}

// rowSource gives rows in order of key and in their stored form, and then a nil key.
type rowSource func() (pair, error)

// runRows gives the cold rows of a run.
func (c coldReader) runRows(from, to []byte) rowSource {
	if !c.periods.keying.Grouped(from) {
		all := c.scanRows(from, to)
		return func() (pair, error) {
			for {
				if row, err := all(); row.key == nil || len(row.key) == len(from) {
					return row, err
				}
			}
		}
	}
	rows, err := c.lookUp(coldRun, from, to)
	return func() (row pair, _ error) {
		if rows != nil {
			row = rows.take()
		}
		return row, err
	}
}

// scanRows gives the cold rows of any range. It merges the pieces of all the lots of volumes, the newest first.
func (c coldReader) scanRows(from, to []byte) rowSource {
	may, err := c.mayHave(coldScan, from, to)
	var lots []*pieceCursor
	for after := 0; may && after < c.set.Adopted(); after += lotSize {
		lots = append(lots, &pieceCursor{left: coldRead{coldScan, string(from), string(to), after}})
	}
	slices.Reverse(lots)
	return func() (pair, error) {
		for err == nil {
			err = c.fill(lots)
			if err != nil {
				break
			}
			row := takeLeast(lots)
			if row.key == nil || len(row.value) > 0 { // An empty one deletes an older lot's.
				return row, nil
			}
		}
		return pair{}, err
	}
}

// fill gives each cursor its next row, unless it has one or is at its end. It misses all the pieces that are lacking at once.
func (c coldReader) fill(lots []*pieceCursor) error {
	var missed []coldRead
	for _, lot := range lots {
		for lot.head.key == nil && lot.left.from < lot.left.to {
			p := c.cached(lot.left)
			if p == nil {
				missed = append(missed, lot.left)
				break
			}
			*lot = *p.cursor(lot.left)
		}
	}
	if missed != nil {
		return c.miss(missed...)
	}
	return nil
}

// takeLeast takes the least key from every cursor that has it, and returns the first one's row.
func takeLeast(cursors []*pieceCursor) (least pair) {
	for _, c := range cursors {
		if c.head.key != nil && (least.key == nil || bytes.Compare(c.head.key, least.key) < 0) {
			least = c.head
		}
	}
	for _, c := range cursors {
		if c.head.key != nil && bytes.Equal(c.head.key, least.key) {
			c.take()
		}
	}
	return least
}

// scanOver merges a scan of segments with the rows beneath them. A deleted row is visited, and is empty.
func scanOver(local func(visitor) error, beneath rowSource, visit visitor) error {
	row, failure := beneath()
	if failure != nil {
		return failure
	} else if row.key == nil {
		return local(visit)
	}
	more := true
	visitBelow := func(key []byte) {
		for more && row.key != nil && (key == nil || bytes.Compare(row.key, key) <= 0) {
			more = bytes.Equal(row.key, key) || visit(row.key, row.value)
			if more {
				row, failure = beneath()
				more = failure == nil
			}
		}
	}
	err := local(func(key, stored []byte) bool {
		visitBelow(key)
		more = more && visit(key, stored)
		return more
	})
	if err == nil {
		visitBelow(nil)
	}
	return cmp.Or(err, failure)
}

// waitForRows is a rowSource that calls the places. The caller stops it.
func waitForRows(ctx context.Context, h *cold.History, after, through int, from, to []byte) (_ rowSource, stop func()) {
	var err error
	var stored []byte
	next, stop := iter.Pull2(func(yield func(key, value []byte) bool) { err = h.Scan(ctx, after, through, from, to, yield) })
	return func() (pair, error) {
		key, value, ok := next()
		if !ok {
			return pair{}, err
		}
		stored = integrity.AppendChecksum(append(stored[:0], value...), integrity.Hash(key, value))
		return pair{key, stored}, nil
	}, stop
}
