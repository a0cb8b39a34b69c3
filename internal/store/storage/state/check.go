package state

import (
	"errors"
	"fmt"
	"io/fs"
	"slices"
	"strings"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

const (
	manifestPrefix       = "MANIFEST-"
	manifestMarkerPrefix = "marker.manifest."
	// A folder's time shows every later change only once it is coarsestFileTime old.
	coarsestFileTime = 3 * time.Second
)

// atRest runs work while nothing changes the state's files. It does nothing if
// they are being changed.
func (s *State) atRest(work func()) {
	if !s.use() {
		return
	}
	defer s.users.Done()
	if !s.flushing.TryLock() {
		return
	}
	defer s.flushing.Unlock()
	if s.compacting.TryLock() {
		defer s.compacting.Unlock()
		work()
	}
}

// awaitRest is like atRest, but waits for the flush and the compaction that are under way. It holds
// up no flush meanwhile, so one may begin, and it then reports false. The state is in use.
func (s *State) awaitRest(work func()) bool {
	s.flushing.Lock()
	s.flushing.Unlock() //nolint:staticcheck,gocritic // It only waits.
	s.compacting.Lock()
	defer s.compacting.Unlock()
	if !s.flushing.TryLock() {
		return false
	}
	defer s.flushing.Unlock()
	work()
	return true
}

// inspect reports what a check of a sound state's files finds.
func (s *State) inspect(check func() error) {
	s.atRest(func() {
		if !s.Sound() || !s.hasFlushed() {
			return
		}
		if err := check(); err != nil {
			s.report(err)
		}
	})
}

// watch measures the state and checks its names, unless its folder is as when they were last found right.
func (s *State) watch() {
	if !s.hasFlushed() {
		return
	}
	changed := s.changedAt()
	if changed != 0 && changed == s.checkedAsOf.Load() && s.checkMarker() == nil {
		return
	}
	s.measure()
	s.compactIfOverdue()
	s.inspect(func() error {
		err := s.checkNames()
		if err == nil && time.Since(time.Unix(0, changed)) > coarsestFileTime {
			s.checkedAsOf.Store(changed)
		}
		return err
	})
}

// changedAt returns the Unix nanosecond at which a name last changed in the state's folder. It is
// zero if that is unknown, as in memory, or if another folder has taken its place.
func (s *State) changedAt() int64 {
	info, err := s.fs.Stat(s.path())
	if id, _ := files.Identify(info, err); id == (files.ID{}) || id != s.place {
		return 0
	}
	return info.ModTime().UnixNano()
}

// checkNames makes sure that a restart would find every file. It reads none.
func (s *State) checkNames() error {
	if err := s.checkHotNames(); err != nil {
		return err
	}
	return s.segments().CheckPlaces()
}

func (s *State) checkHotNames() error {
	err := files.CheckPlace(s.fs, s.path(), s.place)
	if errors.Is(err, files.ErrDisplaced) {
		return fmt.Errorf("%w: %w", ErrDamaged, err)
	}
	names, errList := s.fs.List(s.path())
	err = errors.Join(err, errList, s.checkMarker())
	if err != nil {
		return err
	}
	wanted := []string{manifestPrefix, manifestMarkerPrefix}
	for _, t := range s.listTables() {
		wanted = append(wanted, s.fs.PathBase(s.tablePath(t)))
	}
	slices.Sort(names)
	for _, prefix := range wanted {
		if i, _ := slices.BinarySearch(names, prefix); i == len(names) || !strings.HasPrefix(names[i], prefix) {
			return fmt.Errorf("%w: %s has lost its file %s", ErrDamaged, s.path(), prefix)
		}
	}
	return nil
}

// checkOwnManifest makes sure that a restart would find on the disk the state as it was last flushed.
func (s *State) checkOwnManifest() error {
	return errors.Join(s.checkLowMark(), s.checkManifest(files.FromDisk(s.fs), s.path(), s.Flushed()))
}

// checkManifest opens the database in a folder afresh. A running one never reads
// its manifest back.
func (s *State) checkManifest(disk vfs.FS, path string, flushed cell.Mark) error {
	count := func() int {
		names, _ := disk.List(path) // Opening it tells of a failure.
		return len(names)
	}
	for {
		before := count()
		db, _, err := s.openToRead(disk, path, flushed)
		if err == nil {
			return db.Close()
		}
		// Pebble deletes its obsolete files in the background, and may just have taken one that this had listed.
		if !errors.Is(err, fs.ErrNotExist) || count() >= before {
			return err
		}
	}
}

// recheck ends the state's fault if its files now read as they should.
func (s *State) recheck() {
	if !s.Sound() {
		s.atRest(s.recheckLocked)
	}
}

// recheckLocked is recheck, for a caller who holds s.flushing and s.compacting.
func (s *State) recheckLocked() {
	fault := s.fault.Load()
	if fault == nil || isSpoilt(*fault) || s.IsUnopened() && s.retryOpenLocked() != nil {
		return
	}
	if s.checkFiles(isDamage(*fault)) == nil && s.fault.CompareAndSwap(fault, nil) {
		s.folder.Log.Info("a copy's state reads correctly again", "cell", s.name.cell, "after", *fault)
		s.FlushSoon()
	}
}

// checkFiles reads the manifest and the files that have failed before, and perhaps all hot tables.
func (s *State) checkFiles(all bool) error {
	if !s.hasFlushed() {
		return nil
	}
	if err := errors.Join(s.checkNames(), s.checkOwnManifest(), s.checkSuspectSegmentsLocked()); err != nil {
		return err
	}
	if err := s.checkTables(all); err != nil {
		return err
	}
	s.suspects.Clear()
	// SyncLoaded may have passed over it.
	err := s.syncManifestsLocked()
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		s.report(err)
	}
	return err
}

// checkTables reads the hot tables that have failed before, and perhaps all.
func (s *State) checkTables(all bool) error {
	var suspects, others []string
	for _, t := range s.listTables() {
		path := s.tablePath(t)
		if _, failed := s.suspects.Load(path); failed {
			suspects = append(suspects, path)
		} else if all {
			others = append(others, path)
		}
	}
	for _, path := range slices.Concat(suspects, others) {
		if err := errors.Join(s.folder.ctx.Err(), s.checkTableOnDisk(path)); err != nil {
			return err
		}
	}
	return nil
}
