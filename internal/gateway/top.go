package gateway

import (
	"maps"
	"math/rand/v2"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// samplesPerStep is how many samples halve the chance of the next. So a report's samples, and the
	// memory that they take, grow only with the logarithm of its requests, even in a sudden flood.
	samplesPerStep = 1024
	// maxSampledName cuts an id that an application has let be very long.
	maxSampledName = 256
)

// sampler finds the busiest accounts and tokens, for `cellgate top`. A request that is
// not drawn costs a random number, and a read of a word that seldom changes.
type sampler struct {
	// skip is one less than a power of two. One request in skip+1 is drawn, and counts for that many.
	skip atomic.Uint64
	_    [56]byte // The rest is written by every sample.

	mu      sync.Mutex
	samples int
	counts  [len(msg.Top{})]map[string]uint64
}

func (s *sampler) maybeCount(c *cellgate.Command, token string) {
	if skip := s.skip.Load(); rand.Uint64()&skip == 0 {
		s.count(c, token, skip+1)
	}
}

func (s *sampler) count(c *cellgate.Command, token string, weight uint64) {
	names := [...]string{msg.TopAccounts: c.ID, msg.TopPayees: c.Payee, msg.TopTokens: token}
	if c.Payee != "" {
		names[msg.TopPayers] = c.ID
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	for i, name := range names {
		if name == "" {
			continue
		}
		if s.counts[i] == nil {
			s.counts[i] = map[string]uint64{}
		}
		// A name may be a part of its request's memory.
		s.counts[i][strings.Clone(name[:min(len(name), maxSampledName)])] += weight
	}
	s.samples++
	if s.samples%samplesPerStep == 0 {
		s.skip.Store(s.skip.Load()<<1 | 1)
	}
}

// take returns what has been counted since the last call. If that was little, more is drawn from now on.
// Every member hears it, so it leaves out the ids of a region that is confined to some sites.
func (s *sampler) take(topology *cell.Topology) (top msg.Top) {
	s.mu.Lock()
	counts := s.counts
	for n := s.samples; n < samplesPerStep/2 && s.skip.Load() > 0; n *= 2 {
		s.skip.Store(s.skip.Load() >> 1)
	}
	s.samples = 0
	clear(s.counts[:])
	s.mu.Unlock()
	confined := func(id string, _ uint64) bool { return topology.Locality(topology.Regions.CellOf(id)).Sites != 0 }
	for i := range top {
		if i != msg.TopTokens && len(topology.Regions) > 0 {
			maps.DeleteFunc(counts[i], confined)
		}
		top[i] = msg.Summarize(counts[i])
	}
	return top
}
