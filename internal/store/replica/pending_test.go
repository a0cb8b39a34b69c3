package replica

import (
	"bytes"
	"fmt"
	"hash/maphash"
	"maps"
	"math/rand/v2"
	"testing"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
)

func TestPendingAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var p pending
	want := map[string]change{}
	someKey := func() []byte { return fmt.Append(nil, random.IntN(1+random.IntN(300))) }
	var applied cell.Position
	for position := cell.Position(1); position < 20_000; position++ {
		for range random.IntN(5) {
			key, value := someKey(), fmt.Append(nil, position)
			if random.IntN(8) == 0 {
				value = nil
			}
			p.put(key, value, position)
			want[string(key)] = change{value: value, position: position}
		}
		// Short and long backlogs take turns, so that the ring wraps, grows and is given up.
		if random.IntN(1+int(position/1000%2)*300) == 0 {
			applied = max(applied, position-min(position, cell.Position(random.IntN(4))))
			p.dropThrough(applied)
			maps.DeleteFunc(want, func(_ string, c change) bool { return c.position <= applied })
		}
		for range 5 {
			key := someKey()
			got, found := p.get(key)
			if c, ok := want[string(key)]; found != ok || !bytes.Equal(got, c.value) {
				t.Fatalf("at %d, key %s is %q, %t; want %q, %t", position, key, got, found, c.value, ok)
			}
		}
	}
}

func TestKeysThatAreMadeToCollideAreSpread(t *testing.T) {
	const count = 2 * keptPending
	var keys [][]byte
	for i := 0; len(keys) < count; i++ {
		if key := fmt.Append(nil, i); xxhash.Sum64(key)%count == 0 {
			keys = append(keys, key)
		}
	}
	c, seed := &Copy{disk: emptyDisk{}}, maphash.MakeSeed()
	(&Group{all: []*Copy{c}}).HashKeysWith(func(key []byte) uint64 { return maphash.Bytes(seed, key) })
	p := c.newOverlay(nil).pending
	for position := range cell.Position(2) { // In between, the ring is given up.
		buckets := map[*link]bool{}
		for _, key := range keys {
			p.put(key, key, position)
		}
		for _, key := range keys {
			head, _ := p.head(key)
			buckets[head] = true
		}
		if len(buckets) < count/4 {
			t.Errorf("%d keys share %d buckets", count, len(buckets))
		}
		p.dropThrough(position)
	}
}

type emptyDisk struct{ Disk }

func (emptyDisk) Digests() integrity.Digests { return integrity.Digests{} }
