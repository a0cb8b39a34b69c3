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
	if p := from.header.periods; p != nil && len(p.all) > 0 {
		if err := s.rewriteSealed(from.segments, p, valueOf); err != nil {
			return err
		}
		h.digests, from.segments = *s.segments().Digests(), nil // Only the hot rows are left.
	}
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

// rewriteSealed gives an empty state the cold history of another, and its segments one by one, so that none crosses the end of a period.
func (s *State) rewriteSealed(old *segment.Set, p *periods, valueOf func(key, stored []byte) ([]byte, error)) error {
	if _, err := s.openToWrite(); err != nil {
		return err
	}
	for _, file := range old.ColdFiles() {
		if err := s.fs.Link(s.fs.PathJoin(old.Cold().Dir.Path, file), s.fs.PathJoin(s.path(), file)); err != nil {
			return err
		}
	}
	floor, release, err := s.openFloor(p)
	if err != nil {
		return err
	}
	defer release()
	s.changeSegments(func(empty *segment.Set) *segment.Set { return empty.On(floor) })
	for _, g := range old.Segments() {
		next, err := s.segments().Rewrite(g, valueOf, s.folder.ctx.Err)
		if err != nil {
			return err
		}
		s.addSegment(next)
	}
	return errors.Join(s.segments().AuditCold(s.folder.ctx.Err), files.SyncDir(s.fs, s.path()))
}
