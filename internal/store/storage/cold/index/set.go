package index

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/store/storage/bloom"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

// The oldest run is written again once the others have one entry for each growth of its own.
const growth = 16

// Dir is the folder of one copy's index.
type Dir struct {
	FS   vfs.FS
	Path string
	// Pool, if set, bounds how many runs have their files open.
	Pool *files.Pool
}

// Set is the index of a cell's first volumes. It never changes, and is safe for concurrent use. Whoever makes or holds
// one releases it. Only one goroutine at a time may make further sets, and only from the newest.
//
// A function named rest is called between the steps of long work, and ends that with its error.
type Set struct {
	dir Dir
	// runs has the oldest first.
	runs    []*run
	holders atomic.Int64
}

// Open takes the digest of each volume that the log names, and opens the runs that index the most of them. It writes nothing.
// The caller must see to it that the rows of any later volume are still on its disk.
func (d Dir) Open(digests []uint64) (*Set, error) {
	listed, err := d.FS.List(d.Path)
	if err != nil {
		return nil, err
	}
	sums := make([]uint64, len(digests)+1)
	for i, digest := range digests {
		sums[i+1] = sums[i] + digest
	}
	longest := map[uint32]name{}
	for _, file := range listed {
		if n, ok := parseName(file); ok && int(n.to) < len(sums) && n.digest == sums[n.to]-sums[n.from] && n.to > longest[n.from].to {
			longest[n.from] = n
		}
	}
	var runs []*run
	defer func() { release(runs) }()
	for n, ok := longest[0]; ok; n, ok = longest[n.to] {
		r, err := openRun(d.FS, d.FS.PathJoin(d.Path, n.String()), n)
		if err != nil {
			return nil, err
		}
		r.Share(d.Pool)
		runs = append(runs, r)
	}
	return d.newSet(runs), nil
}

// newSet holds the runs for itself.
func (d Dir) newSet(runs []*run) *Set {
	for _, r := range runs {
		r.Hold()
	}
	return (&Set{dir: d, runs: runs}).Hold()
}

// Hold keeps the set readable until one more Release.
func (s *Set) Hold() *Set {
	s.holders.Add(1)
	return s
}

// Release undoes a Hold, or the making of the set.
func (s *Set) Release() {
	if s.holders.Add(-1) == 0 {
		release(s.runs)
	}
}

// Volumes returns how many it indexes.
func (s *Set) Volumes() uint32 {
	if len(s.runs) == 0 {
		return 0
	}
	return s.runs[len(s.runs)-1].to
}

// Find returns the volumes that have a key with a fingerprint, newest first. After Compact it reads the disk once,
// and once more for each filter that passes the fingerprint.
func (s *Set) Find(f Fingerprint) (volumes []uint32, err error) {
	found := make([]Entry, 0, 8)
	for _, r := range s.runs {
		found, err = r.find(found, f)
		if err != nil {
			return nil, err
		}
	}
	slices.SortFunc(found, func(a, b Entry) int { return cmp.Compare(b.Volume, a.Volume) })
	net := 0
	for i, e := range found {
		net += e.sign()
		if i+1 < len(found) && found[i+1].Volume == e.Volume {
			continue
		}
		if net < 0 || e.Volume == 0 || e.Volume > s.Volumes() {
			return nil, errRemoval
		} else if net > 0 {
			volumes, net = append(volumes, e.Volume), 0
		}
	}
	return volumes, nil
}

// Each visits the fingerprints that lead to a volume. They are known to be right only once it has returned nil.
func (s *Set) Each(volume uint32, rest func() error, visit func(Fingerprint) error) error {
	var last Fingerprint
	var net int
	var failure error
	flush := func() {
		if net < 0 {
			failure = errRemoval
		}
		for ; net > 0 && failure == nil; net-- {
			failure = visit(last)
		}
	}
	err := inOrder(s.runs, func() error { return cmp.Or(failure, rest()) }, func(e Entry) {
		if e.Volume != volume {
			return
		} else if e.Fingerprint != last {
			flush()
		}
		last, net = e.Fingerprint, net+e.sign()
	})
	if err == nil {
		flush()
	}
	return cmp.Or(err, failure)
}

// With durably adds the next volume. Its entries, which fill adds in any order, must have this digest.
func (s *Set) With(digest uint64, rest func() error, fill func(add func(Entry) error) error) (*Set, error) {
	return s.withLimit(spillEntries, digest, rest, fill)
}

func (s *Set) withLimit(limit int, digest uint64, rest func() error, fill func(add func(Entry) error) error) (*Set, error) {
	next := s.Volumes() + 1
	if next > MaxVolumes {
		return nil, errors.New("the cell has too many cold volumes")
	}
	sorted := sorter{dir: s.dir, name: name{next - 1, next, digest}, rest: rest, limit: limit}
	defer sorted.discard()
	err := fill(func(e Entry) error {
		if e.Volume == 0 || e.Volume > next || e.Removes == (e.Volume == next) {
			return fmt.Errorf("cold volume %d cannot have the entry %+v", next, e)
		}
		return sorted.add(e)
	})
	if err != nil {
		return nil, err
	}
	r, err := sorted.finish()
	if err != nil {
		return nil, err
	}
	defer r.Release()
	return s.dir.newSet(append(slices.Clip(s.runs), r)), nil
}

// Compact returns the same index in few runs, with filters of at most so many bytes for all but the oldest.
// If that memory suffices, an entry is written growth+1 times, and about once more for each doubling of its run.
// If not, the whole is written again whenever the filters outgrow it.
func (s *Set) Compact(memoryBytes int64, rest func() error) (*Set, error) {
	runs := s.runs
	if keep := s.toKeep(memoryBytes); keep+1 < len(runs) {
		old := runs[keep:]
		merged, err := s.dir.merge(name{old[0].from, s.Volumes(), sumOf(old)}, old, true, rest)
		if err != nil {
			return nil, err
		}
		defer merged.Release()
		for _, r := range old {
			r.Remove()
		}
		runs = append(slices.Clip(runs[:keep]), merged)
	}
	for i, r := range runs {
		if i > 0 && r.filter.Load() == nil {
			if err := r.loadFilter(rest); err != nil {
				return nil, err
			}
		}
	}
	return s.dir.newSet(runs), nil
}

// toKeep returns how many of the oldest runs need no merging. Each later run must outweigh all that follow it.
func (s *Set) toKeep(memoryBytes int64) int {
	keep, later, lines := len(s.runs), int64(0), int64(0)
	for i := len(s.runs) - 1; i > 0; i-- {
		if s.runs[i].entries <= later {
			keep = i
		}
		later, lines = later+s.runs[i].entries, lines+s.runs[i].filterLines()
	}
	if len(s.runs) == 0 || later*growth > s.runs[0].entries || lines*bloom.LineBytes > memoryBytes {
		return 0
	}
	return keep
}

// Audit reads all of the index from the disk, past the kernel's cache, and checks it against the log's digests.
func (s *Set) Audit(rest func() error) error {
	for _, r := range s.runs {
		fresh, err := openRun(files.FromDisk(r.FS), r.Path, r.name)
		if err == nil {
			err = fresh.audit(rest)
			fresh.Release()
		}
		if err != nil && !r.Obsolete() { // If it has been merged away, its disk no longer matters.
			return err
		}
	}
	return nil
}

// Files returns the names of the set's files, which any other copy of the cell can use.
func (s *Set) Files() (names []string) {
	for _, r := range s.runs {
		names = append(names, r.String())
	}
	return names
}

// IsFile reports whether a name could be among some set's Files.
func IsFile(file string) bool {
	_, ok := parseName(file)
	return ok
}

// CheckPlaces makes sure that each file's name still leads to the file that was opened.
func (s *Set) CheckPlaces() error {
	for _, r := range s.runs {
		if err := r.CheckPlace(); err != nil {
			return err
		}
	}
	return nil
}

// Usage returns the bytes of its files, and those of its filters.
func (s *Set) Usage() (disk, memory int64) {
	for _, r := range s.runs {
		disk += r.Size()
		if r.filter.Load() != nil {
			memory += r.filterLines() * bloom.LineBytes
		}
	}
	return disk, memory
}

// Tidy removes the runs and drafts that a crash has left beside the set's files. Nothing else may be writing there.
func (s *Set) Tidy() error {
	d, live := s.dir, s.Files()
	listed, err := d.FS.List(d.Path)
	listed = slices.DeleteFunc(listed, func(file string) bool {
		return !strings.HasPrefix(file, immutable.DraftPrefix) && (!IsFile(file) || slices.Contains(live, file))
	})
	if err != nil || len(listed) == 0 {
		return err
	}
	// A killed process may have left a merged run whose name is not yet durable.
	if err := files.SyncDir(d.FS, d.Path); err != nil {
		return err
	}
	for _, file := range listed {
		err = errors.Join(err, d.FS.Remove(d.FS.PathJoin(d.Path, file)))
	}
	return err
}
