package state

import (
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
)

// errMismatch means that a difference did not lead from its base to the source's state.
var errMismatch = fmt.Errorf("%w: the difference does not fit the old copy", ErrDamaged)

// baseFor chooses the state that a cell's next snapshot may be built on, if there is one.
func (f *Folder) baseFor(id cell.ID) (base *State) {
	current := f.Current(id)
	if !current.Sound() {
		return nil // An older state may share its damaged table.
	}
	var furthest Point
	for _, s := range []*State{current, f.kept[id].Load()} {
		if s == nil || !s.Sound() || s.distrusted.Load() {
			continue
		}
		if p := s.point(); p.Position > furthest.Position {
			base, furthest = s, p
		}
	}
	return base
}

// cloneBase starts the snapshot's folder as a checkpoint of its base. That takes a
// hard link for each table, and leaves the base as it is should the rest fail.
func (s *Snapshot) cloneBase() error {
	if s.base == nil || !s.base.use() {
		return ErrReplaced
	}
	defer s.base.users.Done()
	if err := s.base.flush(); err != nil {
		return err
	}
	if err := s.base.checkpoint(s.state.path()); err != nil {
		return err
	}
	names, err := s.state.fs.List(s.state.path())
	for _, name := range names {
		if (listedFile{name: name}).isTable() {
			s.unchecked = append(s.unchecked, name)
		}
	}
	return err
}

// applyDeltas brings the clone to the end of the difference.
func (s *Snapshot) applyDeltas() error {
	for tables := slices.DeleteFunc(slices.Clone(s.listing.files), listedFile.isSealed); len(tables) > 0; {
		first, _ := parseDeltaTable(tables[0].name)
		var paths []string
		for ; len(tables) > 0; tables = tables[1:] {
			if d, _ := parseDeltaTable(tables[0].name); d.to != first.to {
				break
			}
			paths = append(paths, s.pathOf(tables[0]))
		}
		if err := errors.Join(s.state.folder.ctx.Err(), s.state.applyDelta(paths)); err != nil {
			return err
		}
	}
	if s.state.point() != s.listing.end {
		return errMismatch
	}
	return nil
}

// applyDelta ingests one delta, if the state lies on its way.
func (s *State) applyDelta(paths []string) error {
	t, err := s.readTrail(paths[0])
	if err != nil {
		return err
	}
	if t == nil || !t.passes(s.point()) {
		return errMismatch
	}
	s.flushing.Lock()
	defer s.flushing.Unlock()
	db, err := s.openToWrite()
	if err != nil {
		return err
	}
	if err := s.adopt(db, t, paths); err != nil {
		return err
	}
	h, err := readHeader(db)
	if err != nil {
		return files.AsDamage(err)
	}
	s.standAt(h)
	return nil
}
