package state

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// firstKey is the least key that is not the engine's own.
var firstKey = []byte{1}

// Get implements kv.Reader.
func (s *State) Get(key []byte) ([]byte, error) {
	value, _, err := s.Prove(key)
	return value, err
}

// Prove is like Get. proven says that the index of checksums vouches for the row, or for its absence.
func (s *State) Prove(key []byte) (value []byte, proven bool, err error) {
	if err := s.spoilt(); err != nil {
		return nil, false, err
	}
	stored, known := s.recall(key)
	if !known {
		stored, err = s.seek(key, true)
		if err != nil {
			return nil, false, err
		}
	}
	return s.checkRead(key, stored)
}

// Reread is like Get, but trusts no image, no filter that does not check itself, and no cached block of a segment. If those give another answer, the state is wrong.
func (s *State) Reread(key []byte) ([]byte, error) {
	usual, err := s.Get(key)
	if err != nil {
		return nil, err
	}
	usual, hash := bytes.Clone(usual), hashOf(key)
	s.mu.Lock()
	stored, found := s.newerLocked(key, hash)
	err = cmp.Or(s.mu.active.checkSearch(hash), s.mu.frozen.checkSearch(hash))
	s.mu.Unlock()
	if err != nil {
		return nil, s.readFailed(err)
	}
	if !found {
		stored, err = s.seek(key, false)
		if err != nil {
			return nil, err
		}
	}
	value, _, err := s.checkRead(key, stored)
	if err == nil && !bytes.Equal(value, usual) {
		return nil, s.readFailed(fmt.Errorf("%w: its filters or its image have row %q wrong", integrity.ErrWrong, string(key)))
	}
	return value, err
}

// checkRead takes what a read has found under a key, which may be nothing, and returns its value.
func (s *State) checkRead(key, stored []byte) (value []byte, proven bool, err error) {
	value, err = openRow(key, stored)
	if err == nil {
		s.mu.Lock()
		proven, err = s.mu.index.check(key, stored)
		s.mu.Unlock()
	}
	if err != nil {
		return nil, false, s.readFailed(err)
	}
	return value, proven, nil
}

// openRow checks a row in its stored form, and returns its value. An empty one is no row.
func openRow(key, stored []byte) (value []byte, err error) {
	if len(stored) > 0 {
		value, _, err = integrity.CheckRow(key, stored)
	}
	return value, err
}

// seek looks a row up in the state's files. The row gets memory of its own, since it may be the next call's argument.
func (s *State) seek(key []byte, filtered bool) (stored []byte, err error) {
	if s.layout().Seals(key) {
		err = s.withSegments(func(rows coldReader) (err error) {
			stored, err = rows.get(key, !filtered)
			return err
		})
		return stored, err
	}
	var to []byte
	seek := (*pebble.Iterator).SeekPrefixGE
	if !filtered {
		to, seek = append(slices.Clip(key), 0), (*pebble.Iterator).SeekGE
	}
	err = s.withSeeker(nil, to, func(rows *pebble.Iterator) error {
		if rows == nil || !seek(rows, key) {
			return nil
		}
		value, err := rows.ValueAndErr()
		stored = bytes.Clone(value) // The seeker may be closed while the caller has it.
		return err
	})
	return stored, err
}

// recall looks a row up in memory, if it can.
func (s *State) recall(key []byte) (stored []byte, known bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	hash, table := hashOf(key), byte(lead(key))
	sealed := s.mu.segments.Seals(key)
	resident := !sealed && s.mu.image != nil && s.folder.isResident(table)
	if b := s.mu.active; resident && b != nil && b.keys > 0 {
		// Most keys are looked for in both, so let the waits overlap.
		prefetch.Value(b.firstSlot(hash))
		prefetch.Bytes(s.mu.image.bucket(s.mu.image.bucketOf(hash)))
	}
	switch stored, found := s.newerLocked(key, hash); {
	case found:
		return stored, true
	case resident:
		return s.mu.image.get(key, hash), true
	case sealed:
		return nil, !s.mu.periods.hasCold(table, table) && s.mu.segments.RulesOut(key)
	}
	return nil, s.mu.lastKeys.rulesOut(key)
}

// GetNewer implements kv.Layered. A row that is wrong counts as none, and fails the next read.
func (s *State) GetNewer(key []byte) []byte {
	s.mu.Lock()
	stored, _ := s.newerLocked(key, hashOf(key))
	s.mu.Unlock()
	if stored == nil || s.spoilt() != nil {
		return nil
	}
	value, _, err := s.checkRead(key, stored)
	if err != nil {
		s.folder.Damaged(s.name.cell, err)
	}
	return value
}

// newerLocked looks in the buffers. A key that was deleted is found, and nil.
func (s *State) newerLocked(key []byte, hash uint32) (value []byte, found bool) {
	value, found = s.mu.active.get(key, hash)
	if !found {
		value, found = s.mu.frozen.get(key, hash)
	}
	if len(value) == 0 {
		return nil, found
	}
	return value, true
}

// withSeeker lends an iterator with these bounds, or nil if there is no database.
func (s *State) withSeeker(from, to []byte, read func(*pebble.Iterator) error) error {
	if s.gaveUp() {
		return files.ErrMiss
	}
	s.mu.Lock()
	seeker, seekers, db, fits := s.mu.seeker, s.mu.seekers, s.mu.db, s.mu.image != nil
	s.mu.seeker = nil
	readers := s.mu.readers
	if readers != nil {
		readers.Add(1)
		defer readers.Done()
	}
	s.mu.Unlock()

	var err error
	if s.probe(func() { seeker, err = lend(seeker, db, fits, from, to, read) }) {
		err = files.ErrMiss
	}

	s.mu.Lock()
	if err == nil && s.mu.seekers == seekers && s.mu.seeker == nil {
		s.mu.seeker = seeker
	} else if seeker != nil {
		_ = seeker.Close() // It would only repeat err.
	}
	s.mu.Unlock()
	if err != nil && !s.gaveUp() {
		return s.readFailed(err)
	}
	return err
}

// withSegments lends the segments for a read, with the cold rows beneath them.
func (s *State) withSegments(read func(coldReader) error) (err error) {
	if s.gaveUp() {
		return files.ErrMiss
	}
	segments, p := s.holdApplied()
	defer segments.Release()
	if s.probe(func() { err = read(coldReader{s, segments, p}) }) {
		return files.ErrMiss
	}
	if _, isCold := errors.AsType[*ColdMiss](err); err != nil && !isCold && !s.gaveUp() {
		return s.readFailed(err)
	}
	return err
}

// lend has read use a seeker, which it opens if need be. fits says that the state's resident keys are in memory.
//
// If so, most of the keys that are sought are absent, and the filters of the bottom level are worth asking. If not, most
// are there, and each such filter that has left the cache costs a read twenty times as long as the row's.
func lend(seeker *pebble.Iterator, db *pebble.DB, fits bool, from, to []byte, read func(*pebble.Iterator) error) (_ *pebble.Iterator, err error) {
	if db == nil {
		return nil, read(nil)
	}
	if seeker == nil {
		seeker, err = db.NewIter(&pebble.IterOptions{UseL6Filters: fits})
		if err != nil {
			return nil, err
		}
	}
	seeker.SetBounds(from, to)
	return seeker, errors.Join(read(seeker), seeker.Error())
}

// dropSeekerLocked lets go of the tables that the seeker has pinned. One that is
// in use is closed when it comes back.
func (s *State) dropSeekerLocked() {
	s.mu.seekers++
	if s.mu.seeker != nil {
		_ = s.mu.seeker.Close() // A seeker that has failed is not kept.
		s.mu.seeker = nil
	}
}

// firstScanKeys is about how many of a buffer's keys a scan sorts at first.
const firstScanKeys = 2048

// Scan implements kv.Reader. It sorts the buffers in growing parts, so one that stops early pays for little of them.
func (s *State) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	s.mu.Lock()
	active, frozen := s.mu.active, s.mu.frozen
	s.mu.Unlock()
	more := true
	for keys := firstScanKeys; more && bytes.Compare(from, to) < 0; keys *= 4 {
		end := frozen.narrow(from, active.narrow(from, to, keys), keys)
		// If these are flushed meanwhile, the database only repeats them.
		err := s.scanBeneath(overlay(active.between(from, end), frozen.between(from, end)), from, end, false, func(key, value []byte) bool {
			more = visit(key, value)
			return more
		})
		if err != nil {
			return err
		}
		from = end
	}
	return nil
}

// ScanOlder implements kv.Layered.
func (s *State) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	return s.scanBeneath(nil, from, to, s.folder.Schema.IsNumbered(byte(lead(from))), visit)
}

// visitor takes a row, and reports whether it wants more.
type visitor = func(key, value []byte) bool

func (s *State) scanBeneath(newer []pair, from, to []byte, oneRun bool, visit visitor) error {
	from, ok := clip(from, to)
	if !ok {
		return nil
	}
	wrong := s.spoilt()
	if wrong != nil {
		return wrong
	}
	s.scanning = true
	defer func() { s.scanning = false }()
	more := true
	give := func(key, stored []byte) {
		if more && len(stored) > 0 {
			var value []byte
			value, _, wrong = s.checkRead(key, stored)
			more = wrong == nil && visit(key, value)
		}
	}
	older := func(key, stored []byte) bool {
		for ; more && len(newer) > 0 && bytes.Compare(newer[0].key, key) < 0; newer = newer[1:] {
			give(newer[0].key, newer[0].value)
		}
		if len(newer) == 0 || !bytes.Equal(newer[0].key, key) {
			give(key, stored)
		}
		return more
	}
	for from, to := range s.layout().Split(from, to) {
		var err error
		if s.layout().Seals(from) {
			err = s.withSegments(func(rows coldReader) error {
				if oneRun {
					return rows.scanRun(from, to, older)
				}
				return rows.scan(from, to, older)
			})
		} else {
			err = s.withSeeker(from, to, func(stored *pebble.Iterator) error { return scan(stored, older) })
		}
		if err != nil || !more {
			return cmp.Or(err, wrong)
		}
	}
	for _, p := range newer {
		give(p.key, p.value)
	}
	return wrong
}

// overlay merges two lists that are in order of key. The first one's values win.
func overlay(newer, older []pair) []pair {
	all := append(newer, older...) //nolint:gocritic // newer is not used again.
	slices.SortStableFunc(all, func(x, y pair) int { return bytes.Compare(x.key, y.key) })
	return slices.CompactFunc(all, func(x, y pair) bool { return bytes.Equal(x.key, y.key) })
}

// clip keeps a scan off the engine's own keys, and reports whether any range is left.
func clip(from, to []byte) ([]byte, bool) {
	if bytes.Compare(from, firstKey) < 0 {
		from = firstKey
	}
	return from, bytes.Compare(from, to) < 0
}
