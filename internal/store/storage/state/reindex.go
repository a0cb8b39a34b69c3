package state

import (
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// RebuildColdIndex is for a copy with a fault that gets no snapshot. It makes from the places whatever the index lacks of the
// volumes that are named, and reports whether it has. That also stands in for any lost segment of theirs, which no other
// copy may have any more. The folder then finds by itself that the fault has ended.
func (f *Folder) RebuildColdIndex(id cell.ID) (rebuilt bool, err error) {
	s := f.Current(id)
	if !s.isMendable() || !s.use() {
		return false, nil
	}
	defer s.users.Done()
	s.adoption.Lock()
	defer s.adoption.Unlock()
	p := s.knownPeriods()
	if !s.lacksColdIndex(p) {
		return false, nil
	}
	scratch := index.Dir{FS: f.FS, Path: f.path(f.newName(id), "")} // It has no marker, so a start removes it.
	defer func() { _ = f.FS.RemoveAll(scratch.Path) }()
	damaged, err := s.linkSoundRuns(scratch)
	if err == nil {
		err = s.indexAll(p, scratch)
	}
	if err == nil {
		err = s.takeRuns(p, scratch, damaged)
	}
	if errors.Is(err, files.ErrUncertain) && !isFault(err) {
		f.fail(fmt.Errorf("rebuild the index of cell %d's cold keys: %w", id, err))
	}
	return err == nil, err
}

// LendIndex lists the runs of a cell's index of cold keys, if that has all the inherited volumes.
func (f *Folder) LendIndex(id cell.ID) []string {
	if volumes, indexed := f.Inherited(id); indexed < volumes {
		return nil
	}
	return f.Current(id).segments().ColdFiles()
}

// BorrowIndex does nothing unless a copy has failed to index its inherited volumes. It then takes the runs that lent gives it, if they
// index them all, and reports whether it has. The log's digests vouch for a run, whatever the copy that it comes from.
func (f *Folder) BorrowIndex(id cell.ID, lent func(add func(file string, contents io.Reader) error) error) (borrowed bool, err error) {
	s := f.Current(id)
	if !s.failsToIndex() || !s.Sound() || !s.use() {
		return false, nil
	}
	defer s.users.Done()
	scratch := index.Dir{FS: f.FS, Path: f.path(f.newName(id), "")} // It has no marker, so a start removes it.
	defer func() { _ = f.FS.RemoveAll(scratch.Path) }()
	err = f.FS.MkdirAll(scratch.Path, 0o700)
	if err == nil {
		err = lent(func(file string, contents io.Reader) error {
			if !index.IsFile(file) {
				return fmt.Errorf("%q is no run of an index", file)
			}
			return f.saveLoan(f.FS.PathJoin(scratch.Path, file), contents)
		})
	}
	if err != nil {
		return false, err
	}
	s.adoption.Lock()
	defer s.adoption.Unlock()
	p := s.knownPeriods() // [flush-first]
	if s.segments().Adopted() >= p.inherited {
		return false, nil
	} else if whole, err := s.checkBorrowedIndex(p, scratch); !whole {
		return false, err
	}
	err = s.syncLoaded()
	if err == nil {
		err = s.takeRuns(p, scratch, nil)
	}
	s.wantAdoption()
	return err == nil, s.noteLocal(err)
}

// failsToIndex reports whether the last try at an inherited volume has failed.
func (s *State) failsToIndex() bool {
	return s.segments().Adopted() < s.appliedPeriods().inherited && s.adoption.failure.Load() != nil
}

// checkBorrowedIndex reports whether a folder has sound runs for all the inherited volumes, and removes any that it has not checked.
func (s *State) checkBorrowedIndex(p *periods, dir index.Dir) (whole bool, _ error) {
	c := s.coldConfig(p)
	c.Dir = dir
	h, err := cold.Open(c, p.volumes)
	if err != nil {
		return false, err
	}
	defer h.Release()
	if len(h.Volumes()) < p.inherited {
		return false, nil
	}
	err = errors.Join(h.Index().Audit(s.checkCurrent), h.Index().Tidy())
	return err == nil, err
}

// knownPeriods returns the flushed ones, or none if the state is unopened and they cannot be read.
func (s *State) knownPeriods() *periods {
	if db := s.database(); db != nil && s.IsUnopened() {
		if p, err := s.folder.readPeriods(db); err == nil {
			return p
		}
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	return s.mu.flushedPeriods
}

func (s *State) lacksColdIndex(p *periods) bool {
	h, err := cold.Open(s.coldConfig(p), p.volumes)
	if err != nil {
		return len(p.volumes) > 0
	}
	defer h.Release()
	return len(h.Volumes()) < len(p.volumes) || h.Index().Audit(s.pause) != nil
}

// linkSoundRuns returns the others.
func (s *State) linkSoundRuns(to index.Dir) (damaged []string, _ error) {
	disk := index.Dir{FS: files.FromDisk(s.fs), Path: s.path()}
	err := to.FS.MkdirAll(to.Path, 0o700)
	for _, file := range s.listFolder(index.IsFile) {
		if disk.CheckFile(file) != nil {
			damaged = append(damaged, file)
		} else if err == nil {
			err = to.FS.Link(s.fs.PathJoin(s.path(), file), to.FS.PathJoin(to.Path, file))
		}
	}
	return damaged, err
}

func (s *State) indexAll(p *periods, dir index.Dir) error {
	c, err := s.reachingPlaces(p)
	if err != nil {
		return err
	}
	c.Dir = dir
	var bytes int64
	for _, v := range p.volumes {
		bytes += v.Bytes / indexShare
	}
	return s.folder.withSpareRoom(bytes, func() error { return c.AdoptAll(s.folder.ctx, p.volumes, s.pause) })
}

// takeRuns puts a folder's files in the place of the damaged ones. The caller holds s.adoption.
func (s *State) takeRuns(p *periods, from index.Dir, damaged []string) error {
	listed, err := from.FS.List(from.Path)
	s.flushing.Lock()
	for _, file := range listed {
		// A run that was linked stays as it is, since an open state may be reading it.
		if _, errStat := s.fs.Stat(s.fs.PathJoin(s.path(), file)); err == nil && (errStat != nil || slices.Contains(damaged, file)) {
			err = s.fs.Rename(from.FS.PathJoin(from.Path, file), s.fs.PathJoin(s.path(), file))
		}
	}
	if err == nil {
		err = files.Uncertain(files.SyncDir(s.fs, s.path()))
	}
	unopened := s.IsUnopened()
	s.flushing.Unlock()
	if err != nil || unopened { // It loads them all afresh.
		return err
	}
	h, err := cold.Open(s.coldConfig(p), p.volumes)
	if err != nil {
		return err
	}
	s.useHistory(h) // The next start removes the runs that it no longer has.
	return nil
}
