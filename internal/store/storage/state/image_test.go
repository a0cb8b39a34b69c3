package state

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/ferrowise/cellgate/kv"
)

// An image must read like a map through changes, deletes and growth.
func TestImageReadsLikeAMap(t *testing.T) {
	const keys = 3000
	rng := rand.New(rand.NewPCG(1, 2))
	m, model := newImage(nil, 0), kv.Memory{}
	for round := range 30 {
		var changes kv.Changes
		for _, i := range rng.Perm(keys)[:1<<rng.IntN(11)] {
			changes = changes.Add(fmt.Append(nil, "a", i), bytes.Repeat([]byte{byte(round)}, 70*rng.IntN(4)))
		}
		if err := model.Apply(changes); err != nil {
			t.Fatal(err)
		}
		if m = m.with(changes); m.keys != len(model) || m.keys > 2*bucketKeys*m.buckets() {
			t.Fatalf("round %d: %d keys in %d buckets, want %d keys", round, m.keys, m.buckets(), len(model))
		}
		for i := range keys {
			key := fmt.Append(nil, "a", i)
			if got := m.get(key, hashOf(key)); !bytes.Equal(got, model[string(key)]) {
				t.Fatalf("round %d: %s is %v, want %v", round, key, got, model[string(key)])
			}
		}
	}
}
