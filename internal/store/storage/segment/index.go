package segment

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/files"
	"github.com/ferrowise/cellgate/internal/store/storage/immutable"
)

const (
	// IndexFile is the name of a folder's index.
	IndexFile = "index"
	// An index is written again only to add at least one part in indexGrowth. Less would save
	// under a bit of memory for each key, at any cost in writes.
	indexGrowth = 32
	// stepTags take about a millisecond.
	stepTags = 1 << 15
)

// Index is the locators of many segments in one, so that one read tells which of them have a key. It belongs to one
// copy, and can always be made again.
type Index struct {
	*immutable.File
	// names has the segment of each slot.
	names   []Name
	locator locator
}

func (x *Index) code(c *codec.Coder) {
	codec.Slice(c, &x.names, maxSlots, CodeName)
	x.locator.code(c)
}

// openIndex returns nil if the folder has none that can be read. Another is then made.
func (d Dir) openIndex() *Index {
	x := new(Index)
	file, err := immutable.Open(d.FS, d.FS.PathJoin(d.Path, IndexFile), x.code)
	if err != nil {
		return nil
	}
	x.File = file
	return x
}

// useIndex works out which segments an index covers, since some may have been merged or replaced after it was made.
func (s *Set) useIndex(x *Index) {
	s.loose = s.segments
	if x == nil {
		return
	}
	slots, left := make([]*Segment, len(x.names)), s.byName()
	for _, same := range Match(s.Names(), x.names) {
		if len(same.Wanted) > 1 {
			continue
		}
		for _, n := range same.Held {
			slot, _ := slices.BinarySearchFunc(x.names, n, Name.compare)
			slots[slot] = left[same.Wanted[0]]
		}
		delete(left, same.Wanted[0])
	}
	if len(left) < len(s.segments) {
		s.index, s.slots = x, slots
		s.loose = slices.DeleteFunc(slices.Clone(s.segments), func(g *Segment) bool { return left[g.Name] == nil })
	}
}

// WithIndex returns the set with another index, which it takes over, or with none. It drops the filters that this replaces.
func (s *Set) WithIndex(x *Index) *Set {
	next := s.dir.newSet(s.Layout, s.floor, slices.Clone(s.segments), x)
	if x != nil {
		x.Release()
	}
	for _, g := range next.slots {
		if g != nil {
			g.filter.Store(nil)
		}
	}
	return next
}

// HasIndex reports whether an index covers any of the segments.
func (s *Set) HasIndex() bool { return s.index != nil }

// WorthIndexing reports whether enough lies outside the index to pay for writing that again.
func (s *Set) WorthIndexing() bool {
	indexed, loose := s.countTags()
	return loose*indexGrowth > indexed && len(s.segments) <= maxSlots
}

func (s *Set) countTags() (indexed, loose int64) {
	for _, g := range s.loose {
		loose += g.locator.tags
	}
	if s.index != nil {
		indexed = s.index.locator.tags
	}
	return indexed, loose
}

// CheckIndex verifies every page of the index on the disk, if the set has one. It calls rest between steps.
func (s *Set) CheckIndex(rest func() error) (err error) {
	if s.index == nil {
		return nil
	}
	x := new(Index)
	x.File, err = immutable.Open(files.FromDisk(s.dir.FS), s.index.Path, x.code)
	if err != nil {
		return err
	}
	defer x.Release()
	_, err = x.sum(rest)
	return err
}

func (x *Index) sum(rest func() error) (sum uint64, _ error) {
	r := tagReader{locator: &x.locator, file: x.Pooled}
	for {
		tags, err := r.next()
		if len(tags) == 0 {
			return sum, x.Failed(err)
		}
		sum += sumTags(tags)
		if err := rest(); err != nil {
			return 0, err
		}
	}
}

// IndexBytes is about the size of what BuildIndex writes: that of all the segments' locators.
func (s *Set) IndexBytes() (bytes int64) {
	for _, g := range s.segments {
		bytes += g.Size() - g.tableBytes
	}
	return bytes
}

// BuildIndex replaces the folder's index with one of the whole set, for WithIndex. It reads no row.
// It calls rest between steps, and gives up with that function's error.
func (s *Set) BuildIndex(rest func() error) (*Index, error) {
	draft, err := immutable.NewDraft(s.dir.FS, s.dir.Path)
	if err != nil {
		return nil, err
	}
	defer draft.Discard()
	indexed, loose := s.countTags()
	w := newLocatorWriter(draft, indexed+loose, s.Names()...)
	want, err := mergeTags(s.tagSources(), w, rest)
	if err != nil {
		return nil, err
	}
	x := &Index{names: s.Names(), locator: w.finish()}
	x.File, err = draft.Seal(x.code)
	if err != nil {
		return nil, err
	}
	sum, err := x.sum(rest)
	if err == nil && sum != want {
		err = fmt.Errorf("%w: its index does not read back as it was written", integrity.ErrWrong)
	}
	if err == nil {
		err = draft.Publish(x.File, IndexFile)
	}
	if err != nil {
		x.Release()
		return nil, err
	}
	return x, nil
}

// tagSource is a locator that goes into an index.
type tagSource struct {
	*immutable.File
	reader tagReader
	// slots has the new slot for each of its own, or -1 if those tags are no longer wanted.
	slots []int
	// left has the tags that have been read and not yet merged, with their new slots.
	left []tag
}

func (s *Set) tagSources() (sources []*tagSource) {
	slotOf := map[*Segment]int{nil: -1}
	for slot, g := range s.segments {
		slotOf[g] = slot
	}
	add := func(f *immutable.File, l *locator, holders ...*Segment) {
		source := &tagSource{File: f, reader: tagReader{locator: l, file: f.Pooled}}
		for _, g := range holders {
			source.slots = append(source.slots, slotOf[g])
		}
		sources = append(sources, source)
	}
	for _, g := range s.loose {
		add(g.File, &g.locator, g)
	}
	if s.index != nil {
		add(s.index.File, &s.index.locator, s.slots...)
	}
	return sources
}

// refill leaves no tags only at the end. It returns the sum of those that it has read.
func (t *tagSource) refill() (sum uint64, _ error) {
	for len(t.left) == 0 {
		tags, err := t.reader.next()
		if len(tags) == 0 {
			return 0, t.Failed(err)
		}
		t.left = tags[:0]
		for _, old := range tags {
			if slot := t.slots[old.slot()]; slot >= 0 {
				t.left = append(t.left, old.withSlot(slot))
			}
		}
		sum = sumTags(t.left)
	}
	return sum, nil
}

// before puts a source that must be refilled first.
func (t *tagSource) before(o *tagSource) bool {
	return len(o.left) > 0 && (len(t.left) == 0 || t.left[0].hash() < o.left[0].hash())
}

// mergeTags returns the sum of what should have been written.
func mergeTags(heap []*tagSource, w *locatorWriter, rest func() error) (want uint64, _ error) {
	for ; len(heap) > 0; sink(heap, 0, (*tagSource).before) {
		top := heap[0]
		if len(top.left) == 0 {
			sum, err := top.refill()
			if err != nil {
				return 0, err
			}
			want += sum
			if len(top.left) == 0 {
				heap = dropTop(heap)
			}
			continue
		}
		w.add(top.left[0])
		top.left = top.left[1:]
		if w.tags%stepTags == 0 {
			if err := rest(); err != nil {
				return 0, err
			}
		}
	}
	return want, nil
}
