package state

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/storage/segment"
	"github.com/ferrowise/cellgate/kv"
)

// Two buffers, one over the other, must read like one map, whatever
// the sizes of the values.
func changesOf(key, value []byte) []change {
	var b batch
	b.Change(key, value, integrity.Hash(key, value))
	return b.rows
}

func TestBuffersReadLikeAMap(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 2))
	key := func() []byte {
		return fmt.Appendf(nil, "%s%d%s", strings.Repeat("k", rng.IntN(40)), rng.IntN(200), strings.Repeat("\x00", 9*rng.IntN(4)))
	}
	var s State
	s.mu.segments = segment.Dir{}.Empty(kv.Schema{})
	model := kv.Memory{}
	s.mu.active = new(buffer)
	for round := range 40 {
		if round == 20 {
			s.mu.frozen, s.mu.active = s.mu.active, new(buffer)
		}
		for range 1 << rng.IntN(13) {
			size := rng.IntN(4)
			if rng.IntN(500) == 0 {
				size = pageBytes - 2 + size
			}
			k, value := key(), slices.Repeat([]byte{byte(round)}, size)
			s.mu.active.add(changesOf(k, value), nil)
			if err := model.Apply(kv.Changes(nil).Add(k, value)); err != nil {
				t.Fatal(err)
			}
		}
		from, to := key(), key()
		if got, want := read(t, &s, from, to), read(t, model, from, to); !slices.Equal(got, want) {
			t.Fatalf("round %d: %d keys from %q to %q, want %d", round, len(got), from, to, len(want))
		}
	}
}

// A scan sorts a large buffer in parts, and must lose no key between them.
func TestALargeBufferIsScannedInParts(t *testing.T) {
	var s State
	s.mu.segments = segment.Dir{}.Empty(kv.Schema{})
	model := kv.Memory{}
	s.mu.active, s.mu.frozen = new(buffer), new(buffer)
	for i := range 30 * firstScanKeys {
		p := pair{fmt.Appendf(nil, "k%d", i*7919%100003), []byte("v")}
		[]*buffer{s.mu.active, s.mu.frozen}[i%2].add(changesOf(p.key, p.value), nil)
		model.Put(p.key, p.value)
	}
	from, to := []byte("k1"), []byte("l")
	if got, want := read(t, &s, from, to), read(t, model, from, to); !slices.Equal(got, want) {
		t.Errorf("%d keys, want %d", len(got), len(want))
	}
	if n := len(s.mu.active.between(from, s.mu.active.narrow(from, to, firstScanKeys))); n < firstScanKeys/4 || n > 4*firstScanKeys {
		t.Errorf("the first part has %d keys", n)
	}
}

func read(t *testing.T, r kv.Reader, from, to []byte) (pairs []string) {
	err := r.Scan(from, to, func(key, value []byte) bool {
		got, err := r.Get(key)
		pairs = append(pairs, fmt.Sprint(string(key), string(value), string(got), err))
		return true
	})
	if err != nil {
		t.Fatal(err)
	}
	return pairs
}
