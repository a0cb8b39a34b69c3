package state

import (
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/kv"
)

// Prefetcher brings rows that are about to be read into the processor's cache. A read waits for memory three or four
// times, each as long as 500 instructions. For a batch of keys, of any states, all those waits overlap in two.
// It changes nothing. It is for a goroutine that may use the states, and the zero value is ready.
type Prefetcher struct{ begun []sought }

// sought is where a resident row may be.
type sought struct {
	buffer *buffer
	image  *image
	hash   uint32
}

// Add starts to fetch what says where some rows are. It ignores the values.
func (p *Prefetcher) Add(s *State, keys kv.Changes) {
	s.mu.Lock()
	defer s.mu.Unlock()
	for len(keys) > 0 {
		var key []byte
		key, _, keys = keys.Cut()
		if len(key) == 0 {
			return
		}
		at := sought{image: s.mu.image, hash: hashOf(key)}
		if b := s.mu.active; b != nil && b.keys > 0 {
			at.buffer = b
			prefetch.Value(b.firstSlot(at.hash))
		}
		s.mu.index.prefetch(key)
		if s.mu.segments.Seals(key) {
			s.mu.segments.Prefetch(key)
		} else if at.image != nil && s.folder.isResident(key[0]) {
			prefetch.Value(&at.image.spans[at.image.bucketOf(at.hash)])
			p.begun = append(p.begun, at)
		}
	}
}

// Finish starts to fetch the rows themselves.
func (p *Prefetcher) Finish() {
	for _, at := range p.begun {
		if at.buffer == nil || !at.buffer.prefetchChange(at.hash) {
			prefetch.Bytes(at.image.bucket(at.image.bucketOf(at.hash)))
		}
	}
	clear(p.begun)
	p.begun = p.begun[:0]
}
