package segment

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
	"github.com/ferrowise/cellgate/kv"
)

// Set is a state's segments at one time. It never changes, and is safe for concurrent use. Whoever
// makes or holds one releases it.
type Set struct {
	*Layout
	dir   Dir
	floor *Floor
	// segments has the oldest first, and loose those that the index does not cover.
	segments, loose []*Segment
	// index may be nil. slots has the segment that now holds the rows of each of its own, or nil.
	index   *Index
	slots   []*Segment
	holders atomic.Int64
}

// Empty returns the set of a state with no rows.
func (d Dir) Empty(schema kv.Schema) *Set {
	layout, _ := newLayout(schema, new(integrity.Digests), noFloor, nil) // Only segments can disagree.
	return d.newSet(layout, noFloor, nil, nil)
}

// newSet holds the files for itself.
func (d Dir) newSet(layout *Layout, floor *Floor, segments []*Segment, index *Index) *Set {
	slices.SortFunc(segments, func(a, b *Segment) int { return a.compare(b.Name) })
	s := &Set{Layout: layout, dir: d, floor: floor, segments: segments}
	if floor.History != nil {
		floor.History.Hold()
	}
	s.useIndex(index)
	s.eachFile((*immutable.File).Hold)
	return s.Hold()
}

func (s *Set) eachFile(do func(*immutable.File)) {
	for _, g := range s.segments {
		do(g.File)
	}
	if s.index != nil {
		do(s.index.File)
	}
}

// Hold keeps the set's files readable until one more Release.
func (s *Set) Hold() *Set {
	s.holders.Add(1)
	return s
}

// Release undoes a Hold, or the making of the set.
func (s *Set) Release() {
	if s.holders.Add(-1) == 0 {
		s.eachFile((*immutable.File).Release)
		if s.floor.History != nil {
			s.floor.History.Release()
		}
	}
}

// Contents is what a state's header says of its segments. No list of them is kept: their names tell the rest.
type Contents struct {
	Applied cell.Position
	Digests *integrity.Digests
	// Total is the sum of their digests and the Floor's.
	Total uint64
	Floor *Floor
}

// Open opens the segments in the folder, and writes nothing.
func (d Dir) Open(c Contents, schema kv.Schema) (*Set, error) {
	listed, err := d.FS.List(d.Path)
	if err != nil {
		return nil, err
	}
	names := Above(Live(listed, c.Applied), c.Floor.End)
	if c.Floor.Digests.Total()+Total(names) != c.Total { // [start-adds-up]
		return nil, fmt.Errorf("%w: %s has lost a segment or the index of its cold keys, or has one of another history", files.ErrDamaged, d.Path)
	}
	var segments []*Segment
	defer func() {
		for _, g := range segments {
			g.Release()
		}
	}()
	for _, n := range names {
		g, err := d.open(n)
		if err != nil {
			return nil, err
		}
		segments = append(segments, g)
	}
	layout, err := newLayout(schema, c.Digests, c.Floor, segments)
	if err != nil {
		return nil, err
	}
	index := d.openIndex()
	if index != nil {
		defer index.Release()
	}
	s := d.newSet(layout, c.Floor, segments, index)
	if err := s.Check(c.Digests); err != nil {
		s.Release()
		return nil, err
	}
	return s, nil
}

// Digests returns those of the tables that are in the segments, with their cold rows.
func (s *Set) Digests() *integrity.Digests { return s.addTo(new(s.floor.Digests)) }

// LocalDigests leaves those rows out.
func (s *Set) LocalDigests() *integrity.Digests { return s.addTo(new(integrity.Digests)) }

func (s *Set) addTo(digests *integrity.Digests) *integrity.Digests {
	for _, g := range s.segments {
		for _, t := range g.tables {
			digests.Add(t.table, t.change)
		}
	}
	return digests
}

// Check makes sure that they are the log's.
func (s *Set) Check(digests *integrity.Digests) error {
	found := s.Digests()
	for table, kind := range s.Layout {
		if kind == hot {
			found.Add(byte(table), digests.Table(byte(table)))
		}
	}
	return digests.Compare(found, integrity.FirstTable, integrity.LastTable)
}

// CheckPlaces makes sure that the name of each segment, and of each file of the cold index, still leads to the file that was opened.
func (s *Set) CheckPlaces() error {
	for _, g := range s.segments {
		if err := g.CheckPlace(); err != nil {
			return err
		}
	}
	if h := s.Cold(); h != nil {
		return h.Index().CheckPlaces()
	}
	return nil
}

// Tidy removes what a crash has left beside the set's files. Nothing else may be writing there.
func (s *Set) Tidy() error {
	d, live := s.dir, s.byName()
	listed, err := d.FS.List(d.Path)
	listed = slices.DeleteFunc(listed, func(file string) bool {
		n, isSegment := ParseName(file)
		return !strings.HasPrefix(file, immutable.DraftPrefix) && (!isSegment || live[n] != nil)
	})
	if err != nil || len(listed) == 0 {
		return err
	}
	// A killed process may have left a merged segment whose name is not yet durable.
	if err := files.SyncDir(d.FS, d.Path); err != nil {
		return err
	}
	for _, file := range listed {
		err = errors.Join(err, d.FS.Remove(d.FS.PathJoin(d.Path, file)))
	}
	// The segment of a flush that did not end must not come back once the state has passed its position.
	return errors.Join(err, files.SyncDir(d.FS, d.Path))
}

// With returns the set with one more segment, which it takes over, and without those that this was merged from.
func (s *Set) With(g *Segment) *Set {
	defer g.Release()
	others := slices.DeleteFunc(slices.Clone(s.segments), func(o *Segment) bool {
		return o.Name == g.Name || g.From <= o.From && o.To <= g.To && !o.sameRange(g.Name)
	})
	return s.dir.newSet(s.Layout, s.floor, append(others, g), s.index)
}

// Segments returns them all, oldest first. The caller does not change the list.
func (s *Set) Segments() []*Segment { return s.segments }

// Names returns the names of Segments.
func (s *Set) Names() []Name {
	names := make([]Name, len(s.segments))
	for i, g := range s.segments {
		names[i] = g.Name
	}
	return names
}

func (s *Set) byName() map[Name]*Segment {
	segments := make(map[Name]*Segment, len(s.segments))
	for _, g := range s.segments {
		segments[g.Name] = g
	}
	return segments
}

// Through returns the set without the segments of a flush beyond some position.
func (s *Set) Through(applied cell.Position) *Set { return s.Between(0, applied) }

// Between returns the set of the segments that lie between two boundaries.
func (s *Set) Between(after, through cell.Position) *Set {
	return s.dir.newSet(s.Layout, s.floor, slices.DeleteFunc(slices.Clone(s.segments), func(g *Segment) bool { return g.To <= after || g.To > through }), s.index)
}

// Size is that of all the set's files.
func (s *Set) Size() (bytes int64) {
	if h := s.Cold(); h != nil {
		bytes, _ = h.Index().Usage()
	}
	s.eachFile(func(f *immutable.File) { bytes += f.Size() })
	return bytes
}
