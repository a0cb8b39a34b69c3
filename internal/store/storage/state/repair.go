package state

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/cold"
	"github.com/ferrowise/cellgate/internal/store/storage/cold/index"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
)

// A state with a fault gives no snapshot, so a cell whose copies all have one could refill none. Each still lends the others its
// segments. A name's digest vouches for the rows, whatever the copy that they come from.

// Lend lists the segments of a cell's state that may have rows of another copy's.
func (f *Folder) Lend(id cell.ID, want segment.Name) []segment.Name {
	return slices.DeleteFunc(f.Current(id).segmentNames(), func(n segment.Name) bool { return !n.Overlaps(want) })
}

// ReadLent reads a part of a segment, a kept file, a run of the index or a hot table, or what there is before its end. It gives zeros for a page
// that cannot be read, since the borrower checks it all, and may have a use for the rest.
func (f *Folder) ReadLent(id cell.ID, name string, buf []byte, offset int64) ([]byte, error) {
	if _, isSegment := segment.ParseName(name); !isSegment && !isHotTable(name) && !cold.IsKept(name) && !index.IsFile(name) {
		return nil, fs.ErrNotExist
	}
	file, err := f.FS.Open(f.FS.PathJoin(f.Current(id).path(), name))
	if err != nil {
		return nil, err
	}
	info, err := file.Stat()
	if err != nil {
		return nil, errors.Join(err, file.Close())
	}
	buf = buf[:max(0, min(int64(len(buf)), info.Size()-offset))]
	files.ReadOrZero(file, buf, offset)
	return buf, file.Close()
}

// saveLoan writes a borrowed file, if that leaves the disk its reserve.
func (f *Folder) saveLoan(path string, contents io.Reader) error {
	if err := f.FS.MkdirAll(f.FS.PathDir(path), 0o700); err != nil {
		return err
	}
	file, err := f.FS.Create(path, vfs.WriteCategoryUnspecified)
	if err != nil {
		return err
	}
	file = files.WriteBack(file)
	const stepBytes = 1 << 20
	for err == nil {
		err = f.withSpareRoom(stepBytes, func() error {
			_, err := io.CopyN(file, contents, stepBytes)
			return err
		})
	}
	if errors.Is(err, io.EOF) {
		err = file.Sync()
	}
	return errors.Join(err, file.Close())
}

// Repair makes a state's damaged and missing segments again. It is for one goroutine, which closes it.
type Repair struct {
	// Want is the segment that will take their place.
	Want  segment.Name
	state *State
	// listed has the state's segments at the start, and sound those that were not found damaged.
	listed, sound []segment.Name
	// floor is where those begin.
	floor cell.Position
	// scratch has the fetched ones. It has no marker, so a start removes it.
	scratch segment.Dir
	fetched []segment.Name
}

// Repair returns nil unless a cell's state has a fault that other copies' segments could end.
// Without a header it can tell only the damaged ones. Salvage.Repair also tells the missing.
func (f *Folder) Repair(id cell.ID) *Repair {
	return f.Current(id).repair((*State).knownPeriods, segment.Total)
}

// repair asks totalOf what the segments should add up to, if no header says so. It is given those that are listed.
func (s *State) repair(periodsOf func(*State) *periods, totalOf func([]segment.Name) uint64) *Repair {
	f := s.folder
	if !s.isMendable() || !s.use() {
		return nil
	}
	r := &Repair{state: s, scratch: segment.Dir{FS: f.FS, Path: f.path(f.newName(s.name.cell), "")}}
	if !r.survey(periodsOf(s), totalOf) {
		r.Close()
		return nil
	}
	return r
}

// survey reports whether any segment is lacking.
func (r *Repair) survey(p *periods, totalOf func([]segment.Name) uint64) (lacking bool) {
	s := r.state
	s.flushing.Lock()
	defer s.flushing.Unlock()
	floor, err := s.findFloor(p)
	if err != nil {
		return false // The index comes first.
	}
	flushed := s.Flushed().Position
	var h *header
	if db := s.database(); db != nil {
		h, _ = readHeader(db) // It may be what is damaged.
	}
	if h != nil {
		flushed = h.applied.Position
	}
	r.floor, r.listed = floor.End, segment.Above(s.segmentsThrough(flushed), floor.End)
	local := segment.Name{From: floor.End, To: flushed, Digest: totalOf(append(slices.Clip(r.listed), segment.Name{Digest: floor.Digests.Total()}))}
	if h != nil {
		local.Digest = h.sealed
	}
	local.Digest -= floor.Digests.Total()
	var bad []segment.Name
	disk := segment.Dir{FS: files.FromDisk(s.fs), Path: s.path()}
	for _, n := range r.listed {
		if _, err := s.fs.Stat(disk.PathOf(n)); err != nil || s.isSuspect(n.String()) && disk.CheckBlocks(n) != nil {
			bad = append(bad, n)
		} else {
			r.sound = append(r.sound, n)
		}
	}
	for _, stretch := range stretches(local, r.listed, p.all[floor.Volumes:], floor.Digests.Total()) {
		r.Want, lacking = segment.Lacking(within(r.listed, stretch), within(bad, stretch), stretch)
		if lacking {
			break
		}
	}
	return lacking
}

// findFloor returns what the state's folder has indexed. Its History is not to be used.
func (s *State) findFloor(p *periods) (*segment.Floor, error) {
	floor, release, err := s.openFloor(p)
	if err == nil {
		release()
	}
	return floor, err
}

// stretches divides a state's local rows at the ends of its periods, which no segment may cross. The cold ones add up to before.
func stretches(local segment.Name, listed []segment.Name, periods []Period, before uint64) (all []segment.Name) {
	noneLost := segment.Total(listed) == local.Digest
	for _, p := range periods {
		stretch := segment.Name{From: local.From, To: p.End.Position, Digest: p.sealed - before}
		if noneLost {
			stretch.Digest = segment.Total(within(listed, stretch))
		}
		all, before = append(all, stretch), p.sealed
		local.From, local.Digest = stretch.To, local.Digest-stretch.Digest
	}
	return append(all, local)
}

func within(names []segment.Name, stretch segment.Name) []segment.Name {
	return slices.DeleteFunc(slices.Clone(names), func(n segment.Name) bool { return n.To <= stretch.From || n.To > stretch.To })
}

// segmentsThrough leaves out those that a flush has added before it failed.
func (s *State) segmentsThrough(flushed cell.Position) []segment.Name {
	return slices.DeleteFunc(s.segmentNames(), func(n segment.Name) bool { return n.To > flushed })
}

// Add takes one of the segments that another copy lends, unless it has that one.
func (r *Repair) Add(n segment.Name, contents io.Reader) error {
	if slices.Contains(r.fetched, n) {
		return nil
	}
	if err := r.state.folder.saveLoan(r.scratch.PathOf(n), contents); err != nil {
		return err
	}
	if err := r.scratch.CheckBlocks(n); err != nil {
		return err
	}
	r.fetched = append(r.fetched, n)
	return nil
}

// Finish gives the state its segment, and the folder then finds by itself that the fault has ended. After
// segment.ErrIncomplete, more may be added.
func (r *Repair) Finish() error {
	s, f := r.state, r.state.folder
	s.merging.Lock()
	defer s.merging.Unlock()
	s.flushing.Lock()
	defer s.flushing.Unlock()
	// It may have been sound meanwhile, and have merged some.
	if now := segment.Above(s.segmentNames(), r.floor); s.Sound() || s.checkCurrent() != nil || !slices.Equal(now[:min(len(now), len(r.listed))], r.listed) {
		return ErrReplaced
	}
	var g *segment.Segment
	err := f.withSpareRoom(r.sizeOf(r.scratch, r.fetched)+r.sizeOf(s.segmentDir(), r.sound), func() (err error) {
		g, err = s.segmentDir().Rebuild(r.Want, r.sound, r.scratch, r.fetched, s.pause)
		return err
	})
	switch {
	case errors.Is(err, files.ErrUncertain) && !isFault(err):
		f.fail(fmt.Errorf("repair the state of cell %d: %w", s.name.cell, err))
	case err != nil:
		s.noteSuspect(err)
	default:
		r.replace(g)
	}
	return err
}

// sizeOf adds up those of some segments that may have rows which are wanted.
func (r *Repair) sizeOf(dir segment.Dir, names []segment.Name) (bytes int64) {
	for _, n := range names {
		if info, err := dir.FS.Stat(dir.PathOf(n)); err == nil && n.Overlaps(r.Want) {
			bytes += info.Size()
		}
	}
	return bytes
}

func (r *Repair) replace(rebuilt *segment.Segment) {
	for _, g := range r.state.segments().Segments() {
		if g.Name != r.Want && g.Overlaps(r.Want) {
			g.Remove()
		}
	}
	r.state.addSegment(rebuilt) // An unopened state loads them all afresh.
}

// Close removes what has been fetched.
func (r *Repair) Close() {
	_ = r.scratch.FS.RemoveAll(r.scratch.Path) // The next start tries again.
	r.state.users.Done()
}
