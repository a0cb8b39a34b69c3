package state

import (
	"errors"
	"fmt"
	"os"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// A database's folder never moves, since Pebble may still be writing in it. A
// marker file beside it says what it is, so creating, replacing or erasing
// a state is one change to one name. A folder with no marker is rubbish.
const (
	liveSuffix  = ".live"
	asideSuffix = ".aside"
	keptSuffix  = ".kept"
	wrongSuffix = ".wrong"
	namePattern = "%03d-%d"
)

// name names a database's folder. A cell's generations are never reused.
type name struct {
	cell       cell.ID
	generation uint64
}

func (n name) String() string { return fmt.Sprintf(namePattern, n.cell, n.generation) }

func parseName(file string) (n name, suffix string, ok bool) {
	if _, err := fmt.Sscanf(file, "%d-%d", &n.cell, &n.generation); err != nil {
		return n, "", false
	}
	suffix, ok = strings.CutPrefix(file, n.String())
	return n, suffix, ok
}

func (f *Folder) path(n name, suffix string) string { return f.FS.PathJoin(f.Dir, n.String()+suffix) }

// mark durably creates a marker.
func (f *Folder) mark(n name, suffix string) error {
	file, err := f.FS.Create(f.path(n, suffix), vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	return errors.Join(file.Close(), files.SyncDir(f.FS, f.Dir))
}

// remark durably turns one marker into another.
func (f *Folder) remark(from, to string) error {
	if err := f.FS.Rename(from, to); err != nil {
		return err
	}
	return files.SyncDir(f.FS, f.Dir)
}

// publish makes the state's database the one that a restart will find, and
// notes a mark that it has reached.
func (s *State) publish(flushed cell.Mark) error {
	s.marker.Lock()
	defer s.marker.Unlock()
	if s.marker.never {
		return nil
	}
	if !s.marker.live {
		s.marker.live = true
		if err := s.folder.mark(s.name, liveSuffix); err != nil {
			return err
		}
	}
	return s.writeLowMarkLocked(flushed)
}

// checkMarker makes sure that a state that has been published still is.
func (s *State) checkMarker() (err error) {
	s.marker.Lock()
	defer s.marker.Unlock()
	if s.marker.live && !s.marker.never {
		_, err = s.fs.Stat(s.folder.path(s.name, liveSuffix))
	}
	return err
}

// takeMarker stops the state from being published, and reports whether it has been.
func (s *State) takeMarker() (live bool) {
	s.marker.Lock()
	defer s.marker.Unlock()
	s.marker.never = true
	return s.marker.live
}

// withdraw makes sure that no restart will find the state.
func (s *State) withdraw(aside bool) error {
	f := s.folder
	switch {
	case !s.takeMarker():
		return nil
	case aside:
		return f.remark(f.path(s.name, liveSuffix), f.path(s.name, asideSuffix))
	}
	return errors.Join(f.FS.RemoveAll(f.path(s.name, liveSuffix)), files.SyncDir(f.FS, f.Dir))
}

// replace publishes s in place of old.
func (s *State) replace(old *State) error {
	f := s.folder
	if old.takeMarker() {
		if !old.Sound() { // Its marker may lie on a bad sector. With two markers, a start takes either state.
			if err := s.publish(s.Flushed()); err != nil {
				return err
			}
			return errors.Join(f.FS.RemoveAll(f.path(old.name, liveSuffix)), files.SyncDir(f.FS, f.Dir))
		}
		// The marker may have been lost just now.
		err := f.remark(f.path(old.name, liveSuffix), f.path(s.name, liveSuffix))
		if err != nil && !errors.Is(err, os.ErrNotExist) {
			return err
		}
		s.marker.Lock()
		s.marker.live = err == nil
		s.marker.Unlock()
	}
	return s.publish(s.Flushed())
}

// keepAside notes a closed state that has been set aside, and its last entry. Only each cell's newest
// is kept, so they cannot fill the disk.
func (f *Folder) keepAside(n name, through cell.Mark) error {
	f.Log.Warn("a copy's old state is kept for inspection", "cell", n.cell, "path", f.path(n, ""))
	f.asides.Lock()
	defer f.asides.Unlock()
	older, found := f.asides.of[n.cell]
	if older.generation > n.generation {
		n, older = older, n
	} else {
		f.asideThrough[n.cell].Store(&through)
	}
	f.asides.of[n.cell] = n
	if !found {
		return nil
	}
	return errors.Join(f.FS.RemoveAll(f.path(older, asideSuffix)), f.FS.RemoveAll(f.path(older, "")))
}

// survey takes the names in the folder, and returns each cell's live and kept ones.
func (f *Folder) survey(names []string) (live, kept map[cell.ID]name) {
	live, kept = make(map[cell.ID]name), make(map[cell.ID]name)
	newest := map[string]map[cell.ID]name{liveSuffix: live, asideSuffix: f.asides.of, keptSuffix: kept}
	for _, file := range names {
		f.notePartial(file)
		n, suffix, _ := parseName(file)
		f.generation.Store(max(f.generation.Load(), n.generation))
		if of := newest[suffix]; of != nil && n.generation > of[n.cell].generation {
			of[n.cell] = n
		}
	}
	return live, kept
}

// tidy removes what a crash left behind, and returns each cell's live and kept names.
func (f *Folder) tidy() (live, kept map[cell.ID]name, err error) {
	names, err := f.FS.List(f.Dir)
	if err != nil {
		return nil, nil, files.Unreadable(err)
	}
	live, kept = f.survey(names)
	for _, file := range names {
		n, suffix, ours := parseName(file)
		keep := n == live[n.cell] && suffix != asideSuffix || n == f.asides.of[n.cell] || n == kept[n.cell]
		if !ours || keep {
			continue
		}
		path := f.FS.PathJoin(f.Dir, file)
		stays := f.FS.RemoveAll(path)
		if suffix == liveSuffix { // It would bring its state back, once the newer one had been erased.
			err = errors.Join(err, stays)
		} else if stays != nil {
			f.Log.Warn("cannot remove what is no longer needed", "path", path, "error", stays)
		}
	}
	// A killed process may have left a marker that is not yet durable.
	return live, kept, errors.Join(err, files.SyncDir(f.FS, f.Dir))
}
