package segment

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

const (
	lineBytes = 64
	lineWords = lineBytes/8 - 1
	// A filter of a large segment has largeLoad items in a line, and wrongly passes one key in 450. Most
	// segments are small, and with smallLoad pass one in 20,000 for little more memory in all.
	smallLoad, largeLoad = 16, 32
	smallItems           = 1 << 18
	// A run is an item for each stretch of 32 last bytes that it reaches.
	stretchBits = 5
)

var errFilter = fmt.Errorf("%w: a segment's filter has changed in memory", integrity.ErrWrong)

// filter is a Bloom filter of a segment's tags. Each lies within one line of the processor's cache.
type filter []line

// line has a bit in each word for each of its items. A bit that was lost would hide an
// idempotency key, and let a write apply twice. So a line is checked whenever it rules a key out.
type line struct {
	words [lineWords]uint64
	check uint64
}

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

func (f filter) line(t tag) *line { return &f[t.place(int64(len(f)))] }

func (l *line) checksum() uint64 {
	w := &l.words
	return 1 + w[0] + 3*w[1] + 5*w[2] + 7*w[3] + 9*w[4] + 11*w[5] + 13*w[6]
}

func (f filter) add(tags []tag) {
	for _, t := range tags {
		l := f.line(t)
		for i := range t.items() {
			for word, item := 0, t.item(i); word < lineWords; word, item = word+1, item>>6 {
				l.words[word] |= 1 << (item % 64)
			}
		}
	}
}

func (f filter) finish() *filter {
	for i := range f {
		f[i].check = f[i].checksum()
	}
	return &f
}

func (f filter) mayHave(t tag) (bool, error) {
	l := f.line(t)
	for i := range t.items() {
		w, x := &l.words, t.item(i)
		if 1&(w[0]>>(x%64))&(w[1]>>(x>>6%64))&(w[2]>>(x>>12%64))&(w[3]>>(x>>18%64))&
			(w[4]>>(x>>24%64))&(w[5]>>(x>>30%64))&(w[6]>>(x>>36%64)) != 0 {
			return true, nil
		}
	}
	if l.check != l.checksum() {
		return false, errFilter
	}
	return false, nil
}

// loadFilter makes the segment's filter from its locator.
func (g *Segment) loadFilter() error {
	f := make(filter, filterLines(g.filterItems))
	if err := g.locator.each(g.file, f.add); err != nil {
		return g.failed(err)
	}
	g.filter.Store(f.finish())
	return nil
}

// FilterBytes returns the memory that filters need for the segments that are not in the index, and what they take now.
func (s *Set) FilterBytes() (needed, loaded int64) {
	for _, g := range s.loose {
		bytes := filterLines(g.filterItems) * lineBytes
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
