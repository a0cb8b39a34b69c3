package segment

import "github.com/ferrowise/cellgate/internal/store/storage/bloom"

const (
	// A filter of a large segment has largeLoad items in a line, and wrongly passes one key in 450. Most
	// segments are small, and with smallLoad pass one in 20,000 for little more memory in all.
	smallLoad, largeLoad = 16, 32
	smallItems           = 1 << 18
	// A run is an item for each stretch of 32 last bytes that it reaches.
	stretchBits = 5
)

// filter is a Bloom filter of a segment's tags.
type filter []bloom.Line

func filterLines(items int64) int64 {
	return max(min(items, smallItems)/smallLoad, items/largeLoad) + 1
}

// items returns the number of a tag's items.
func (t tag) items() int {
	if t.isRun() {
		return int(t.greatest()>>stretchBits-t.least()>>stretchBits) + 1
	}
	return 1
}

// item returns six bits for each word of a line.
func (t tag) item(i int) uint64 {
	if t.isRun() {
		t = t.withRun(t.least()>>stretchBits+byte(i), 0)
	}
	return t.scramble()
}

func (f filter) line(t tag) *bloom.Line { return &f[t.place(int64(len(f)))] }

func (f filter) add(tags []tag) {
	for _, t := range tags {
		l := f.line(t)
		for i := range t.items() {
			l.Add(t.item(i))
		}
	}
}

func (f filter) finish() *filter {
	for i := range f {
		f[i].Finish()
	}
	return &f
}

func (f filter) mayHave(t tag) (bool, error) {
	l := f.line(t)
	for i := range t.items() {
		if l.MayHave(t.item(i)) {
			return true, nil
		}
	}
	return false, l.Check()
}

// loadFilter makes the segment's filter from its locator.
func (g *Segment) loadFilter() error {
	f := make(filter, filterLines(g.filterItems))
	if err := g.locator.each(g.Pooled, f.add); err != nil {
		return g.Failed(err)
	}
	g.filter.Store(f.finish())
	return nil
}

// FilterBytes returns the memory that filters need for the segments that are not in the index, and what they take now.
func (s *Set) FilterBytes() (needed, loaded int64) {
	for _, g := range s.loose {
		bytes := filterLines(g.filterItems) * bloom.LineBytes
		needed += bytes
		if g.filter.Load() != nil {
			loaded += bytes
		}
	}
	return needed, loaded
}

// LoadFilters brings those into memory. Until then, a lookup reads a page of each such segment.
func (s *Set) LoadFilters() error {
	for _, g := range s.loose {
		if g.filter.Load() == nil {
			if err := g.loadFilter(); err != nil {
				return err
			}
		}
	}
	return nil
}

// DropFilters frees their memory.
func (s *Set) DropFilters() {
	for _, g := range s.segments {
		g.filter.Store(nil)
	}
}
