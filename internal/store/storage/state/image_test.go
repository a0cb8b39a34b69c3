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
		m = m.update(changes)
		if len(model) > 2*bucketKeys*len(m.spans) {
			t.Fatalf("round %d: %d keys in %d buckets", round, len(model), len(m.spans))
		}
		for i := range keys {
			key := fmt.Append(nil, "a", i)
			if got := m.get(key, hashOf(key)); !bytes.Equal(got, model[string(key)]) {
				t.Fatalf("round %d: %s is %v, want %v", round, key, got, model[string(key)])
			}
		}
	}
}

func TestAFlushDoesNotCopyTheImage(t *testing.T) {
	const keys = 100_000
	var pairs, changes kv.Changes
	for i := range keys {
		pairs = pairs.Add(fmt.Append(nil, "a", i), []byte("old"))
	}
	for i := range 1500 {
		changes = changes.Add(fmt.Append(nil, "a", i), []byte([]string{"new", "longer", ""}[i%3]))
	}
	m := newImage(pairs, keys)
	if m.update(changes) != m {
		t.Error("it was made anew")
	}
}
