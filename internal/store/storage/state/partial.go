package state

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Each table of a snapshot is linked into its cell's partial folder once it is whole and
// synced. The next attempt takes from there the sealed files that any source has, and the hot tables that
// the same one still has. So a copy goes on after a move, or a restart of either store.
// A failure in here only means that a table is fetched again, so none is reported.

const (
	partialPattern = "partial-%03d"
	// A snapshot within this share of the memory, 6 MiB by default, is not worth resuming.
	smallShare = 256
)

func (f *Folder) partialPath(id cell.ID, file string) string {
	return f.FS.PathJoin(f.Dir, fmt.Sprintf(partialPattern, id), file)
}

func partialName(file listedFile) string {
	if file.isSealed() {
		return file.name
	}
	return fmt.Sprintf("%016x", file.identity)
}

// notePartial takes a name in the folder of states, at a start.
func (f *Folder) notePartial(file string) {
	var id cell.ID
	if _, err := fmt.Sscanf(file, "partial-%d", &id); err == nil {
		f.partials[id].Store(new(time.Now()))
	}
}

func (f *Folder) dropPartial(id cell.ID) {
	if f.partials[id].Swap(nil) != nil {
		_ = f.FS.RemoveAll(f.partialPath(id, ""))
	}
}

func (s *Snapshot) resumable() bool { return s.bytes > s.state.folder.MemoryBytes/smallShare }

// savePartial keeps a table for the next attempt.
func (s *Snapshot) savePartial(file listedFile) {
	f, id := s.state.folder, s.state.name.cell
	if !s.resumable() {
		return
	}
	f.partials[id].Store(new(time.Now()))
	_ = f.FS.MkdirAll(f.partialPath(id, ""), 0o700)
	_ = f.FS.Link(s.pathOf(file), f.partialPath(id, partialName(file)))
}

// reusePartial takes the listed tables that earlier attempts left, and removes the others.
func (s *Snapshot) reusePartial() {
	f, id := s.state.folder, s.state.name.cell
	if f.partials[id].Load() == nil {
		return
	}
	listed := make(map[string]*listedFile)
	for i := range s.files {
		if s.files[i].isTable() && !s.files[i].isSealed() {
			listed[partialName(s.files[i])] = &s.files[i]
		}
	}
	names, _ := f.FS.List(f.partialPath(id, ""))
	for _, name := range names {
		if file := listed[name]; file != nil {
			file.held = f.FS.Link(f.partialPath(id, name), s.pathOf(*file)) == nil
		} else if _, err := f.FS.Stat(s.pathOf(listedFile{name: name})); err != nil { // It is no sealed file that has been reused.
			_ = f.FS.Remove(f.partialPath(id, name))
		}
	}
}
