package state

import (
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A cell's former state is the one that the store has erased and kept, or else the one that it has set aside. A kept one is
// always the newer of the two. No copy uses it, but once the cell's stores are lost it may be the latest that is left.

// Former returns the last entry of a cell's former state, or the zero Mark. It does not wait.
func (f *Folder) Former(id cell.ID) cell.Mark {
	if s := f.kept[id].Load(); s != nil {
		return s.keptThrough
	} else if m := f.asideThrough[id].Load(); m != nil {
		return *m
	}
	return cell.Mark{}
}

// recallAside finds where a state that was set aside before the start ends. One that cannot be opened counts as none.
func (f *Folder) recallAside(n name) {
	s := &State{folder: f, name: n, fs: f.FS}
	if db, h, err := s.openToRead(s.fs, s.path(), cell.Mark{}); err == nil {
		f.asideThrough[n.cell].Store(new(h.applied))
		_ = db.Close() // It was only read.
	}
}

// Revive makes a cell's former state the live one, in a folder that is not open, and returns its last entry. It refuses one that
// fails its audit or check, or is no later than a live one that passes. The live one is set aside. A dry run only looks.
func Revive(fs vfs.FS, dir string, id cell.ID, dryRun bool, check func(cell.Mark) error) (cell.Mark, error) {
	f := offlineFolder(fs, dir)
	defer f.Close()
	names, err := fs.List(dir)
	if err != nil {
		return cell.Mark{}, err
	}
	lives, kept := f.survey(names)
	former, flag, otherFlag := kept[id], keptSuffix, asideSuffix
	if former == (name{}) {
		former, flag, otherFlag = f.asides.of[id], asideSuffix, keptSuffix
	}
	if former == (name{}) {
		return cell.Mark{}, errors.New("the store has no former state of that cell")
	}
	applied, err := f.auditClosed(former)
	if err != nil {
		return applied, fmt.Errorf("the former state cannot be used: %w", err)
	}
	live, hasLive := lives[id]
	if hasLive {
		if own, err := f.auditClosed(live); err == nil && !own.Less(applied) {
			return applied, fmt.Errorf("the store's copy is sound and at entry %v, and the former state only at %v", own, applied)
		}
	}
	if err := check(applied); err != nil || dryRun {
		return applied, err
	} else if !hasLive {
		return applied, f.remark(f.path(former, flag), f.path(former, liveSuffix))
	}
	// The two never have the same flag, or a start after a crash would remove one.
	if err := f.remark(f.path(live, liveSuffix), f.path(live, otherFlag)); err != nil {
		return applied, err
	}
	if err := f.remark(f.path(former, flag), f.path(former, liveSuffix)); err != nil || otherFlag == asideSuffix {
		return applied, err
	}
	return applied, f.remark(f.path(live, otherFlag), f.path(live, asideSuffix))
}

// auditClosed reads all of a state that is not open, and returns its last entry.
func (f *Folder) auditClosed(n name) (cell.Mark, error) {
	var found Findings
	err := f.stateNamed(n).readClosed(cell.Mark{}, found.gather)
	if err == nil && found.Altered+len(found.Tables) > 0 {
		err = errors.New("it fails its audit")
	}
	return found.Applied, err
}
