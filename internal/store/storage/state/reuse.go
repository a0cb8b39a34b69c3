package state

import (
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// A snapshot lists all of its source's sealed files. Those whose contents are already on this disk do not travel,
// whichever copy they came from, and however they were merged. Cold rows never do.

// reuse says where a snapshot has found a sealed file.
type reuse struct {
	// from is nil for what an earlier attempt brought.
	from *State
	// trusted says that it needs no audit: it has passed one here, and nothing has cast doubt on its state since.
	trusted bool
}

// reuseSealed links what it can into the snapshot's folder, and marks the files that it stands for as held.
func (s *Snapshot) reuseSealed() {
	f, id := s.state.folder, s.state.name.cell
	s.reused = make(map[string]reuse)
	for _, own := range []*State{f.Current(id), f.kept[id].Load()} {
		if own == nil || own.segmentsDistrusted.Load() {
			continue
		}
		held, r := slices.DeleteFunc(own.sealedFiles(), own.isSuspect), reuse{own, own.Sound() && own.doubts.Load() == 0}
		if s.reuseFrom(own.path(), held, aSegment, r) && r.trusted {
			s.linkAll(own.path(), segment.IndexFile) // It may have none.
		}
		s.reuseFrom(own.path(), held, aKeptFile, r)
		if s.reuseFrom(own.path(), held, aRun, r) {
			for _, file := range own.listFolder(cold.IsLocalFile) { // Each is checked as it is read, and fetched again if it is missing.
				s.linkAll(own.path(), file)
			}
		}
	}
	if f.partials[id].Load() != nil {
		held, _ := f.FS.List(f.partialPath(id, "")) // What cannot be listed is fetched.
		for _, kind := range []sealedKind{aSegment, aRun, aKeptFile} {
			s.reuseFrom(f.partialPath(id, ""), held, kind, reuse{})
		}
	}
}

// reuseFrom takes those of one kind among a folder's files. It reports whether any was of use.
func (s *Snapshot) reuseFrom(dir string, files []string, kind sealedKind, r reuse) (used bool) {
	lacking, held := make(map[segment.Name]*listedFile), make(map[segment.Name]string)
	var end cell.Position
	for i := range s.files {
		if f, ok := parseSealed(s.files[i].name); ok && f.kind == kind && !s.files[i].held {
			lacking[f.Name], end = &s.files[i], max(end, f.To)
		}
	}
	for _, file := range files {
		if f, ok := parseSealed(file); ok && f.kind == kind && f.To <= end {
			held[f.Name] = file
		}
	}
	for _, same := range segment.Match(slices.Collect(maps.Keys(lacking)), segment.Outermost(slices.Collect(maps.Keys(held)))) {
		var linked []string
		for _, n := range same.Held {
			linked = append(linked, held[n])
		}
		// A volume with no rows adds nothing to a digest, and must still be in some run.
		if kind == aRun && lengthOf(same.Held) != lengthOf(same.Wanted) || !s.linkAll(dir, linked...) {
			continue
		}
		for _, n := range same.Wanted {
			lacking[n].held = true
		}
		for _, file := range linked {
			s.reused[file] = r
		}
		used = true
	}
	return used
}

func lengthOf(ranges []segment.Name) (length cell.Position) {
	for _, n := range ranges {
		length += n.To - n.From
	}
	return length
}

// linkAll links all of a folder's files, or none. One may have been lost, or merged away just now.
func (s *Snapshot) linkAll(dir string, files ...string) bool {
	fs := s.state.folder.FS
	for i, file := range files {
		if fs.Link(fs.PathJoin(dir, file), s.pathOf(listedFile{name: file})) != nil {
			for _, file := range files[:i] {
				_ = fs.Remove(s.pathOf(listedFile{name: file})) // If it stays and is in the way, the snapshot does not open.
			}
			return false
		}
	}
	return true
}

// sealedFailed sees to it that the next attempt fetches a bad file, and keeps the others.
func (s *Snapshot) sealedFailed(bad *immutable.Error) error {
	f := s.state.folder
	file := f.FS.PathBase(bad.Path)
	_ = f.FS.Remove(f.partialPath(s.state.name.cell, file)) // It need not be there.
	r, reused := s.reused[file]
	if r.from != nil {
		r.from.reportLinked(file, bad.Err)
	}
	if reused && isDamage(bad) {
		return fmt.Errorf("%w: %v", ErrDamaged, bad) //nolint:errorlint // It must not pass for a wrong source.
	}
	return bad
}

// planSegmentChecks audits the segments that are not trusted. It also reads from the disk those that were found there, since
// another copy may be let go once this one is installed. Only a sound current state's are left to the audit in the background.
func (s *Snapshot) planSegmentChecks(segments *segment.Set) {
	current := s.state.folder.Current(s.state.name.cell)
	fromKept := false
	for _, g := range slices.Backward(segments.Segments()) {
		r, reused := s.reused[g.String()]
		fromKept = fromKept || r.trusted && r.from != current
		if reused && (!r.trusted || r.from != current) {
			s.audits = append(s.audits, func() (bool, error) { return false, segments.ScrubBlocks(g.Name) })
		}
		if !r.trusted {
			s.audits = append(s.audits, g.NewAudit().Step)
		}
	}
	if fromKept {
		s.audits = append(s.audits, func() (bool, error) { return false, s.state.dropIndexIfDamaged() })
	}
}

// planRunChecks does the same for the index of cold keys.
func (s *Snapshot) planRunChecks(segments *segment.Set) {
	current := s.state.folder.Current(s.state.name.cell)
	for _, file := range segments.ColdFiles() {
		r, reused := s.reused[file]
		if r.trusted && r.from == current {
			continue
		}
		if reused {
			s.audits = append(s.audits, func() (bool, error) { return false, s.dropCache(file) })
		}
		s.audits = append(s.audits, segments.Cold().Index().NewAudit(file))
	}
}

// planKeptChecks does the same for the kept files.
func (s *Snapshot) planKeptChecks() {
	current := s.state.folder.Current(s.state.name.cell)
	for _, file := range s.state.listFolder(cold.IsKept) {
		if r := s.reused[file]; !r.trusted || r.from != current {
			s.audits = append(s.audits, func() (bool, error) {
				return false, cold.CheckKept(files.FromDisk(s.state.fs), s.pathOf(listedFile{name: file}))
			})
		}
	}
}

func (s *Snapshot) dropCache(name string) error {
	file, err := s.state.fs.Open(s.pathOf(listedFile{name: name}))
	if err != nil {
		return err
	}
	return errors.Join(files.DropCache(file), file.Close())
}

// dropIndexIfDamaged is for one who has the state to itself.
func (s *State) dropIndexIfDamaged() error {
	err := s.segments().CheckIndex(s.folder.ctx.Err)
	if isFault(err) {
		return s.dropSegmentIndex()
	}
	return err
}
