package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// A copy's own reads never call a place. If the index says that one may have a row, and the row has not lately
// been fetched, the read fails with a ColdMiss. Its request runs again once that has been fetched.

// A scan's cold rows are fetched pieceBytes at a time.
const pieceBytes = 128 << 10

// maxExpected is the limit that kv.Miss states.
const maxExpected = 64

var errIncomplete = fmt.Errorf("%w: the copy has not yet indexed the history that it inherited", cold.ErrUnavailable)

// coldRead is a read of cold history.
type coldRead struct {
	kind     coldKind
	from, to string
}

type coldKind uint8

const (
	coldGet coldKind = iota
	coldRun
	coldScan
)

// ColdMiss is the error of a read that needs a place. It says nothing against the state.
type ColdMiss struct {
	state *State
	coldRead
	// incomplete says that the index could not be asked.
	incomplete bool
	// expected has the keys that a Get's caller will read next.
	expected [][]byte
}

var _ kv.Miss = (*ColdMiss)(nil)

// Expect implements kv.Miss.
func (m *ColdMiss) Expect(key []byte) {
	if len(key) > 0 && len(m.expected) < maxExpected {
		m.expected = append(m.expected, bytes.Clone(key))
	}
}

func (*ColdMiss) Error() string { return "the row may be in cold history, and has not been fetched" }

// Matched reports whether it is that of a Get, whose key the index matches.
func (m *ColdMiss) Matched() bool { return m.kind == coldGet && !m.incomplete }

// ReadsEveryVolume reports whether it is that of a scan which the index does not help.
func (m *ColdMiss) ReadsEveryVolume() bool {
	return m.kind == coldScan || m.kind == coldRun && !m.state.appliedPeriods().keying.Grouped([]byte(m.from))
}

// Fetch keeps the rows for a while. It waits for a place, and any goroutine may call it. Its error wraps cold.ErrUnavailable or cold.ErrDamaged.
func (m *ColdMiss) Fetch(ctx context.Context) error {
	s := m.state
	if !s.use() {
		return nil // The next try will look elsewhere.
	}
	defer s.users.Done()
	ctx, stop := s.folder.untilClosed(ctx)
	defer stop()
	segments, p := s.holdApplied()
	defer segments.Release()
	if segments.Adopted() < p.inherited {
		return errIncomplete
	}
	h := s.readable(segments, p)
	defer h.Release()
	err := m.fetch(ctx, h, func(r coldRead, p *piece) { s.folder.coldRows.put(pieceKey{s.name, segments.Adopted(), r}, p) })
	if err == nil || isCold(err) {
		return err
	}
	if _, local := errors.AsType[*immutable.Error](err); local && isFault(err) {
		s.report(err)
	}
	return fmt.Errorf("%w: %q", cold.ErrUnavailable, err.Error())
}

// isCold reports whether an error is the places', or a volume's.
func isCold(err error) bool {
	return errors.Is(err, cold.ErrUnavailable) || errors.Is(err, cold.ErrDamaged)
}

func (m *ColdMiss) fetch(ctx context.Context, h *cold.History, keep func(coldRead, *piece)) (err error) {
	p, from, to := new(piece), []byte(m.from), []byte(m.to)
	switch m.kind {
	case coldGet:
		return fetchKeys(ctx, h, slices.Concat(m.expected, [][]byte{from}), keep)
	case coldRun:
		err = h.ScanRun(ctx, from, to, func(key, value []byte) bool {
			if len(key) == len(from) {
				p.add(key, value)
			}
			return true
		})
	case coldScan:
		err = h.Scan(ctx, 0, len(h.Volumes()), from, to, func(key, value []byte) bool {
			if len(p.rows) < pieceBytes {
				p.add(key, value)
			} else {
				p.next = string(key)
			}
			return p.next == ""
		})
	}
	if err == nil {
		keep(m.coldRead, p)
	}
	return err
}

func fetchKeys(ctx context.Context, h *cold.History, keys [][]byte, keep func(coldRead, *piece)) error {
	slices.SortFunc(keys, bytes.Compare)
	keys = slices.CompactFunc(keys, bytes.Equal)
	values, err := h.GetAll(ctx, keys)
	for i := 0; i < len(keys) && err == nil; i++ {
		p := new(piece)
		if values[i] != nil {
			p.add(keys[i], values[i])
		}
		keep(coldRead{kind: coldGet, from: string(keys[i])}, p)
	}
	return err
}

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

// fetched returns the rows of a read, or a ColdMiss. It reads only the index.
func (c coldReader) fetched(kind coldKind, from, to []byte) (*piece, error) {
	first, last := tablesOf(from, to)
	h, incomplete := c.set.Cold(), c.set.Adopted() < c.periods.inherited
	if !c.periods.hasCold(first, last) || h == nil && !incomplete {
		return emptyPiece, nil
	}
	if !incomplete {
		may, err := mayHave(h, kind, from, to)
		if !may || err != nil {
			return emptyPiece, err
		}
	}
	r := coldRead{kind, string(from), string(to)}
	if p := c.folder.coldRows.get(pieceKey{c.name, c.set.Adopted(), r}); p != nil {
		return p, nil
	}
	if !c.scanning {
		c.folder.missedAt.Store(new(time.Now()))
	}
	return nil, &ColdMiss{c.State, r, incomplete, nil}
}

func mayHave(h *cold.History, kind coldKind, from, to []byte) (bool, error) {
	switch kind {
	case coldGet:
		return h.MayHave(from)
	case coldRun:
		return h.MayHaveRun(from, to)
	}
	return h.HasTables(tablesOf(from, to)), nil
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
	p, err := c.fetched(coldGet, key, nil)
	if err != nil {
		return nil, err
	}
	_, stored, _ = p.rows.Cut()
	return bytes.Clone(stored), nil
}

func (c coldReader) scan(from, to []byte, visit visitor) error {
	return scanOver(func(v visitor) error { return c.set.Scan(from, to, v) }, c.rows(coldScan, from, to), visit)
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
	return scanOver(func(v visitor) error { return c.set.ScanRun(from, to, v) }, c.rows(coldRun, from, to), visit)
}

// rowSource gives rows in order of key and in their stored form, and then a nil key.
type rowSource func() (pair, error)

func (c coldReader) rows(kind coldKind, from, to []byte) rowSource {
	left := piece{next: string(from)}
	return func() (row pair, _ error) {
		for len(left.rows) == 0 && left.next != "" {
			p, err := c.fetched(kind, []byte(left.next), to)
			if err != nil {
				return row, err
			}
			left = *p
		}
		row.key, row.value, left.rows = left.rows.Cut()
		return row, nil
	}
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
