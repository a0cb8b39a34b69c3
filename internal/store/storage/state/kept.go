package state

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A store that returns after its cells were given to others erases its copies, and is
// often given the same cells a moment later. So an erased state is kept for a time.
// Nothing reads it but a difference, as its base, unless an operator revives it (former.go).

// Kept returns the size of the erased state that is kept of a cell, or zero. A store
// that has one most likely needs only a difference to hold the cell again.
func (f *Folder) Kept(id cell.ID) uint64 {
	if s := f.kept[id].Load(); s != nil {
		return max(s.size.Load(), 1)
	}
	return 0
}

// keep withdraws a state that is no longer current, and makes it its cell's kept one.
func (f *Folder) keep(s *State) error {
	marked := s.takeMarker()
	if marked {
		if err := f.remark(f.path(s.name, liveSuffix), f.path(s.name, keptSuffix)); err != nil {
			return err
		}
	}
	f.noteKept(s)
	f.workers.Go(func() {
		f.keeping.Lock() // A returning store erases all its copies at once.
		defer f.keeping.Unlock()
		if f.ctx.Err() != nil || !s.use() {
			return
		}
		defer s.users.Done()
		err := s.flush()
		if err == nil && !marked {
			err = f.mark(s.name, keptSuffix)
		}
		if err != nil {
			f.dropKept(s)
		}
		s.flushing.Lock()
		defer s.flushing.Unlock()
		s.dropResident()
		s.measure()
	})
	return nil
}

func (f *Folder) noteKept(s *State) {
	s.keptAt, s.keptThrough = time.Now(), s.Applied()
	if older := f.kept[s.name.cell].Swap(s); older != nil {
		older.retire(deleteFiles)
	}
}

// reopenKept opens the kept state that a start has found. It is not worth waiting for.
func (f *Folder) reopenKept(n name) {
	s := f.stateNamed(n)
	s.marker.never = true
	err := s.eachManifest(files.DropCache)
	if err == nil {
		err = s.load(cell.Mark{})
	}
	if errors.Is(err, errPlain) && s.remove() == nil {
		return // It would save less copying than its migration costs.
	}
	if err != nil {
		f.Log.Warn("an erased copy cannot be used again, and is removed", "cell", n.cell, "error", errors.Join(err, s.remove()))
		return
	}
	f.noteKept(s)
}

// dropKept removes a state, if it is still its cell's kept one. It may be nil.
func (f *Folder) dropKept(s *State) {
	if s != nil && f.kept[s.name.cell].CompareAndSwap(s, nil) {
		s.retire(deleteFiles)
	}
}

// remove deletes a closed state that is not live.
func (s *State) remove() error {
	f := s.folder
	return errors.Join(f.FS.RemoveAll(f.path(s.name, keptSuffix)), f.FS.RemoveAll(s.path()))
}

// Forget removes, in the background, what is kept of a cell only to save copying.
func (f *Folder) Forget(id cell.ID) {
	f.dropKept(f.kept[id].Load())
	f.dropPartial(id)
}
