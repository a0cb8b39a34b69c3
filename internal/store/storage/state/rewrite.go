package state

import (
	"cmp"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// rewrite replaces a live state that is not open with one whose checksums and digests are made afresh, and
// returns that one's name. valueOf takes each row as it is stored, but for those that mended replaces or adds. The digests are provisional.
func (f *Folder) rewrite(n name, mended map[string][]byte, valueOf func(key, stored []byte) ([]byte, error)) (name, error) {
	old, least, err := f.liveState(n)
	if err != nil {
		return n, err
	}
	next := f.newState(n.cell)
	err = old.readClosed(least, func(rows flushedRows) error { return next.buildFrom(rows, mended, valueOf) })
	next.segments().Release()
	if built := next.database(); built != nil {
		err = errors.Join(err, built.Close())
	}
	if err != nil {
		return n, errors.Join(err, next.remove())
	}
	if err := next.replace(old); err != nil {
		return n, err
	}
	return next.name, errors.Join(old.remove(), f.FS.RemoveAll(f.path(n, wrongSuffix)))
}

// buildFrom audits what it has built, since the rows that it was made from are about to be deleted.
func (s *State) buildFrom(from flushedRows, mended map[string][]byte, valueOf func(key, stored []byte) ([]byte, error)) error {
	if from.segments != nil {
		s.changeSegments(func(*segment.Set) *segment.Set { return s.segmentDir().Empty(from.segments.Schema()) })
	}
	h := &header{applied: from.header.applied}
	h.digests.Provisional = true
	var failure, unread error
	err := s.build(h, func(put func(key, value []byte) error) error {
		left := slices.Sorted(maps.Keys(mended))
		putMendedThrough := func(key []byte) {
			for ; len(left) > 0 && left[0] <= string(key) && failure == nil; left = left[1:] {
				failure = put([]byte(left[0]), mended[left[0]])
			}
		}
		unread = from.scanStored(firstKey, nil, func(key, stored []byte) bool {
			putMendedThrough(key)
			if failure != nil || mended[string(key)] != nil {
				return failure == nil
			}
			var value []byte
			value, failure = valueOf(key, stored)
			if failure == nil && len(value) > 0 {
				failure = put(key, value)
			}
			return failure == nil
		})
		putMendedThrough(kv.TableEnd(integrity.LastTable))
		return cmp.Or(failure, unread)
	})
	if unread != nil {
		return files.AsDamage(unread)
	}
	if err == nil {
		s.standAt(h)
		err = newHotAudit(flushedRows{db: s.database(), segments: s.segments(), header: h}, integrity.FirstTable, integrity.LastTable).run(s.folder.ctx.Err)
	}
	if isDamage(err) {
		return fmt.Errorf("%s does not read back as it was written: %v", s.path(), err) //nolint:errorlint // It must not pass for damage to the old state.
	}
	return err
}
