package state

import (
	"errors"
	"fmt"
	"io/fs"

	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// A state that a start cannot open stays its cell's, with a fault, as if the store had met that while it ran. It answers no read,
// and none of its files is given up: a snapshot reuses its sound segments, and it is opened as soon as it can be.

var errUnopened = errors.New("the state could not be opened")

// IsUnopened reports whether the state is such a one.
func (s *State) IsUnopened() bool {
	fault := s.fault.Load()
	return fault != nil && errors.Is(*fault, errUnopened)
}

// IsLost reports whether that is for damage, and not for a read that may yet work.
func (s *State) IsLost() bool {
	fault := s.fault.Load()
	return fault != nil && errors.Is(*fault, errUnopened) && isDamage(*fault)
}

// keepIfUnopened takes the result of opening a live state.
func (f *Folder) keepIfUnopened(n name, err error) error {
	if err == nil {
		return nil
	}
	if !isDamage(err) && (!f.BadSectors || !isFault(err)) {
		return fmt.Errorf("cell %d: %w", n.cell, err)
	}
	f.Log.Error("a copy's state is damaged or cannot be read, and is kept out of use until it is mended", "cell", n.cell, "error", err)
	s, least, _ := f.liveState(n) // Without its marker's mark, it claims to have nothing.
	s.noteSuspect(err)
	s.fault.Store(new(fmt.Errorf("%w: %w", errUnopened, err)))
	if s.loadDatabase(least) != nil {
		s.standAt(&header{applied: least})
	}
	f.current[n.cell].Store(s)
	return nil
}

// retryOpenLocked opens such a state, if its files now read as they should. The caller holds s.flushing.
func (s *State) retryOpenLocked() error {
	if err := s.checkSuspectSegmentsLocked(); err != nil {
		return err
	}
	if s.database() == nil {
		db, h, err := s.openToRead(files.FromDisk(s.fs), s.path(), s.Flushed())
		if err != nil {
			return err
		}
		// The copy has told others where it stands, and only a start can change that.
		if err := db.Close(); err != nil || h.applied != s.Flushed() || h.digests.Provisional {
			return errors.Join(errUnopened, err)
		}
		if err := s.loadDatabase(h.applied); err != nil {
			return err
		}
	}
	if _, err := s.fs.Stat(s.folder.path(s.name, wrongSuffix)); !errors.Is(err, fs.ErrNotExist) {
		return errors.Join(errWasWrong, err)
	}
	return s.loadSegments()
}

// segmentNames also has those of an unopened state, as far as they can be listed.
func (s *State) segmentNames() []segment.Name {
	if !s.IsUnopened() {
		return s.segments().Names()
	}
	listed, _ := s.fs.List(s.path())
	return segment.Live(listed, s.Flushed().Position)
}
