package state

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// A state that meets damage, or cannot be read, has a fault. It then takes no
// changes and gives no snapshots, and its files and buffers stay as they are. The
// fault ends when the files are found sound after all (see recheck), or when a
// snapshot has taken the state's place.

// ErrDamaged means that files are not as they were written.
var ErrDamaged = files.ErrDamaged

// errSpoilt marks an Apply that failed half-way.
var errSpoilt = fmt.Errorf("%w", ErrDamaged)

// isSpoilt reports whether an error is damage that sound files do not disprove.
func isSpoilt(err error) bool { return errors.Is(err, errSpoilt) || errors.Is(err, integrity.ErrWrong) }

// spoilt returns the state's fault, if it is one after which nothing may be read.
func (s *State) spoilt() error {
	if fault := s.fault.Load(); fault != nil && (isSpoilt(*fault) || errors.Is(*fault, errUnopened)) {
		return *fault
	}
	return nil
}

// isDamage reports whether reads worked, and gave bad or missing data.
func isDamage(err error) bool {
	return !errors.Is(err, files.ErrUnreadable) &&
		(errors.Is(err, ErrDamaged) || errors.Is(err, integrity.ErrWrong) || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist))
}

// isFault tells what costs one copy from what stops the store: a failed write, or
// a process that has run out of files or memory.
func isFault(err error) bool {
	shortage := errors.Is(err, syscall.EMFILE) || errors.Is(err, syscall.ENFILE) || errors.Is(err, syscall.ENOMEM)
	return !shortage && (errors.Is(err, files.ErrUnreadable) || isDamage(err))
}

// isPassing reports whether an error is a fault that ends as soon as the read works.
func isPassing(err error) bool { return isFault(err) && !isDamage(err) }

// IsNoRoom reports whether a write has failed for lack of room.
func IsNoRoom(err error) bool {
	return errors.Is(err, ErrNoRoom) || errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT)
}

// snapshotFailed stops the store if the system has refused a write or a sync of a snapshot, as for any other.
// Only lack of room is excused: a snapshot may be too large for a disk that has room for all else.
func (f *Folder) snapshotFailed(id cell.ID, err error) {
	if _, refused := errors.AsType[syscall.Errno](err); refused && !isFault(err) && !IsNoRoom(err) {
		f.fail(fmt.Errorf("write a snapshot of cell %d: %w", id, err))
	}
}

// Sound reports whether the state is free of faults.
func (s *State) Sound() bool { return s.fault.Load() == nil }

// spoil stops all writing to the state, and reports whether that is news.
func (s *State) spoil(err error) bool {
	s.noteSuspect(err)
	if !isSpoilt(err) || s.IsUnopened() {
		return s.fault.CompareAndSwap(nil, &err)
	}
	old := s.fault.Swap(&err)
	if errors.Is(err, integrity.ErrWrong) && (old == nil || !errors.Is(*old, integrity.ErrWrong)) {
		s.markWrong()
	}
	return old == nil
}

func (s *State) noteSuspect(err error) {
	if bad, ok := errors.AsType[*immutable.Error](err); ok {
		s.suspects.Store(bad.Path, nil)
	}
}

// report handles an error from work in the background.
func (s *State) report(err error) {
	switch news := s.spoil(err); {
	case !isFault(err):
		s.folder.fail(fmt.Errorf("write the state of cell %d: %w", s.name.cell, err))
	case news && s.folder.Current(s.name.cell) == s:
		s.folder.Damaged(s.name.cell, err)
	}
}

// reportBetweenFlushes is report, for work that runs beside flushes. A flush that has found
// the files readable again is then not failed by the late news of an earlier read.
func (s *State) reportBetweenFlushes(err error) {
	s.flushing.Lock()
	defer s.flushing.Unlock()
	s.report(err)
}

// reportLinked reports a fault that was met in another link to a table, if the state still has that table.
func (s *State) reportLinked(table string, err error) {
	own := s.fs.PathJoin(s.path(), table)
	if _, statErr := s.folder.FS.Stat(own); statErr == nil {
		s.suspects.Store(own, nil)
		s.report(err)
	}
}

// readFailed handles an error from a read by the copy's own goroutine, which gets it back.
func (s *State) readFailed(err error) error {
	err = fmt.Errorf("read the state of cell %d: %w", s.name.cell, files.AsDamage(err))
	s.spoil(err)
	if !isFault(err) {
		s.folder.fail(err)
	}
	return err
}

// noteUnreadable is told of every read of the state's files that fails.
func (s *State) noteUnreadable(path string, err error) {
	s.suspects.Store(path, nil)
	s.lastUnreadable.Store(&err)
	s.folder.readFailed.Store(true)
}

// reading runs work that reads the state's files, and classes its error. A failed
// read counts even if Pebble has passed over it, or called it something else.
func (s *State) reading(work func() error) error {
	before := s.lastUnreadable.Load()
	err := work()
	if after := s.lastUnreadable.Load(); after != before {
		return *after
	}
	return files.AsDamage(err)
}
