package state

import (
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
)

// Prefetcher brings rows that are about to be read into the processor's cache. A read waits for memory some ten
// times, each as long as 500 instructions. For a batch of keys, of any states, all those waits overlap in four.
// It changes nothing. It is for a goroutine that may use the states, and the zero value is ready.
type Prefetcher struct{ rows []sought }

// sought is a key, and where its row may be.
type sought struct {
	state    *State
	key      []byte
	buffer   *buffer
	image    *image
	segments *segment.Set
	hash     uint32
}

// Add takes a key that is not empty, and keeps it until Finish.
func (p *Prefetcher) Add(s *State, key []byte) {
	prefetch.Value(&s.folder)
	prefetch.Value(&s.mu.Mutex)
	prefetch.Value(&s.mu.index)
	p.rows = append(p.rows, sought{state: s, key: key})
}

// Finish starts to fetch the rows. Each step follows the pointers that the last has fetched.
func (p *Prefetcher) Finish() {
	for _, step := range [...]func(*sought){(*sought).fetchTables, (*sought).fetchSlots, (*sought).fetchRow} {
		for i := range p.rows {
			step(&p.rows[i])
		}
	}
	clear(p.rows)
	p.rows = p.rows[:0]
}

func (at *sought) fetchTables() {
	s := at.state
	s.mu.Lock()
	defer s.mu.Unlock()
	at.buffer, at.segments, at.hash = s.mu.active, s.mu.segments, hashOf(at.key)
	prefetch.Value(at.buffer)
	prefetch.Value(at.segments)
	if s.folder.isResident(at.key[0]) {
		at.image = s.mu.image
		prefetch.Value(at.image)
	}
	s.mu.index.prefetchTable(at.key[0])
}

func (at *sought) fetchSlots() {
	if at.buffer != nil && at.buffer.keys > 0 {
		prefetch.Value(at.buffer.firstSlot(at.hash))
	}
	if at.image != nil {
		prefetch.Value(&at.image.spans[at.image.bucketOf(at.hash)])
	}
	prefetch.Value(&at.segments.Layout[at.key[0]])
	at.state.mu.Lock()
	defer at.state.mu.Unlock()
	at.state.mu.index.prefetch(at.key)
}

func (at *sought) fetchRow() {
	switch {
	case at.buffer != nil && at.buffer.keys > 0 && at.buffer.prefetchChange(at.hash):
	case at.segments.Seals(at.key):
		at.segments.Prefetch(at.key)
	case at.image != nil:
		prefetch.Bytes(at.image.bucket(at.image.bucketOf(at.hash)))
	}
}

// PrefetchApply fetches what any Apply needs, in steps 0, 1 and 2.
func (s *State) PrefetchApply(step int) {
	if step == 0 {
		prefetch.Value(&s.folder)
		prefetch.Value(&s.mu)
		prefetch.Value(&s.digests.Provisional)
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if b := s.mu.active; step == 1 {
		prefetch.Value(b)
		for _, table := range []byte(s.folder.Resident) {
			s.mu.index.prefetchTable(table)
			s.digests.Prefetch(table)
		}
		for _, table := range []byte(s.folder.Schema.Numbered) {
			s.digests.Prefetch(table)
		}
	} else if b != nil && len(b.pages) > 0 {
		prefetch.Value(&b.pages[len(b.pages)-1])
		prefetch.Ends(b.trail.stamps[len(b.trail.stamps):])
	}
}
