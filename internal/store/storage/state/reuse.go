package state

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// A snapshot lists all of its source's segments. Those whose rows are already on this disk do not travel,
// whichever copy they came from, and however they were merged.

// reuse says where a snapshot has found a segment.
type reuse struct {
	// from is nil for what an earlier attempt brought.
	from *State
	// trusted says that it needs no audit: it has passed one here, and nothing has cast doubt on its state since.
	trusted bool
}

// reuseSegments links what it can into the snapshot's folder, and marks the files that it stands for as held.
func (s *Snapshot) reuseSegments() {
	f, id := s.state.folder, s.state.name.cell
	s.reused = make(map[segment.Name]reuse)
	for _, own := range []*State{f.Current(id), f.kept[id].Load()} {
		if own == nil || own.segmentsDistrusted.Load() {
			continue
		}
		var files []string
		for _, n := range own.segmentNames() {
			if !own.isSuspect(n.String()) {
				files = append(files, n.String())
			}
		}
		r := reuse{own, own.Sound() && own.doubts.Load() == 0}
		if s.reuseFrom(own.path(), files, r) && r.trusted {
			_ = f.FS.Link(f.FS.PathJoin(own.path(), segment.IndexFile), s.pathOf(listedFile{name: segment.IndexFile})) // It may have none.
		}
	}
	if f.partials[id].Load() != nil {
		files, _ := f.FS.List(f.partialPath(id, "")) // What cannot be listed is fetched.
		s.reuseFrom(f.partialPath(id, ""), files, reuse{})
	}
}

// reuseFrom reports whether any of a folder's files was of use.
func (s *Snapshot) reuseFrom(dir string, files []string, r reuse) (used bool) {
	lacking := make(map[segment.Name]*listedFile)
	var wanted []segment.Name
	var end cell.Position
	for i := range s.files {
		if n, ok := segment.ParseName(s.files[i].name); ok && !s.files[i].held {
			lacking[n], wanted, end = &s.files[i], append(wanted, n), max(end, n.To)
		}
	}
	for _, same := range segment.Match(wanted, segment.Live(files, end)) {
		if !s.linkAll(dir, same.Held) {
			continue
		}
		for _, n := range same.Wanted {
			lacking[n].held = true
		}
		for _, n := range same.Held {
			s.reused[n] = r
		}
		used = true
	}
	return used
}

// linkAll links all of some segments, or none. One may have been lost, or merged away just now.
func (s *Snapshot) linkAll(dir string, names []segment.Name) bool {
	fs, to := s.state.folder.FS, s.state.segmentDir()
	for i, n := range names {
		if fs.Link(fs.PathJoin(dir, n.String()), to.PathOf(n)) != nil {
			for _, n := range names[:i] {
				_ = fs.Remove(to.PathOf(n)) // If it stays and is in the way, the snapshot does not open.
			}
			return false
		}
	}
	return true
}

// segmentFailed sees to it that the next attempt fetches a bad segment, and keeps the others.
func (s *Snapshot) segmentFailed(bad *immutable.Error) error {
	f := s.state.folder
	file := f.FS.PathBase(bad.Path)
	_ = f.FS.Remove(f.partialPath(s.state.name.cell, file)) // It need not be there.
	n, _ := segment.ParseName(file)
	r, reused := s.reused[n]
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
		r, reused := s.reused[g.Name]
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

// dropIndexIfDamaged is for one who has the state to itself.
func (s *State) dropIndexIfDamaged() error {
	err := s.segments().CheckIndex(s.folder.ctx.Err)
	if isFault(err) {
		return s.dropSegmentIndex()
	}
	return err
}
