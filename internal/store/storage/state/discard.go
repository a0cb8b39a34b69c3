package state

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// findLive looks for a cell's state in a folder that is not open, and changes nothing.
func (f *Folder) findLive(id cell.ID) (_ name, found bool, _ error) {
	names, err := f.FS.List(f.Dir)
	live, _ := f.survey(names)
	n, found := live[id]
	return n, found, err
}

// Discard sets a cell's state aside in a folder that is not open, and touches no other. It returns the state's
// last entry, as far as that can be read. A dry run only looks.
func Discard(fs vfs.FS, dir string, id cell.ID, dryRun bool) (applied cell.Mark, found bool, _ error) {
	f := offlineFolder(fs, dir)
	defer f.Close()
	names, err := fs.List(dir)
	live, kept := f.survey(names)
	n, found := live[id]
	if !found {
		return applied, false, err
	}
	s, applied, _ := f.liveState(n) // A state that cannot be read may be why it is being discarded.
	if db, h, err := s.openToRead(s.fs, s.path(), applied); err == nil {
		applied = h.applied
		_ = db.Close() // It was only read.
	}
	if dryRun {
		return applied, true, nil
	}
	if older, isKept := kept[id]; isKept { // It may be wrong in the same way.
		err = fs.Remove(f.path(older, keptSuffix))
	}
	return applied, true, errors.Join(err, f.remark(f.path(n, liveSuffix), f.path(n, asideSuffix)))
}
