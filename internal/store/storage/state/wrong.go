package state

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A state that is found wrong gets a marker, so that a restart does not put it back in use. The fault may
// have been only in memory, so the next start audits the state, and takes the marker away if it passes.

var errWasWrong = fmt.Errorf("%w: it was found wrong before the store started", integrity.ErrWrong)

func (s *State) markWrong() {
	s.marker.Lock()
	defer s.marker.Unlock()
	if !s.marker.live || s.marker.never {
		return // No restart will find it.
	}
	if err := s.folder.mark(s.name, wrongSuffix); err != nil {
		s.folder.fail(fmt.Errorf("mark the state of cell %d as wrong: %w", s.name.cell, err))
	}
}

// recallWrong gives a state that is being opened the fault that it had.
func (s *State) recallWrong() error {
	_, err := s.fs.Stat(s.folder.path(s.name, wrongSuffix))
	if err == nil {
		s.fault.Store(&errWasWrong)
	} else if !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// retryWrong audits the states that the start found marked as wrong.
func (f *Folder) retryWrong() {
	for left := true; left && f.ctx.Err() == nil; f.rest(watchInterval, nil) {
		left = false
		for id := range f.current {
			if s := f.current[id].Load(); s.fault.Load() == &errWasWrong {
				s.retry()
				left = true // A read may have failed.
			}
		}
	}
}

func (s *State) retry() {
	f := s.folder
	switch err := s.auditFlushed(0); {
	case err == nil:
		_ = f.FS.Remove(f.path(s.name, wrongSuffix)) // If it stays, the next start audits again.
		s.fault.CompareAndSwap(&errWasWrong, nil)
		f.Log.Info("a copy that was found wrong has passed its audit", "cell", s.name.cell)
	case s.checkCurrent() == nil && isDamage(files.AsDamage(err)):
		s.fault.Store(new(errors.Join(errWasWrong, err)))
		f.Log.Error("a copy that was found wrong fails its audit again", "cell", s.name.cell, "error", err)
	}
}
