package state

import (
	"math/rand/v2"
	"testing"
)

func TestATableIndexAgreesWithAMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	index, model := newTableIndex(), map[keyID]uint32{}
	var sum uint32
	for range 50_000 {
		// Few places, one of them the last, make long searches that wrap round.
		id := keyID{low: 1 + random.Uint32N(40), high: ^(random.Uint32N(8) << 29)}
		want, exists := model[id]
		if got, found := index.get(id); got != want || found != exists || index.rows != len(model) || index.sum != sum {
			t.Fatalf("%v: got %d, %v with %d rows; want %d, %v with %d", id, got, found, index.rows, want, exists, len(model))
		}
		sum -= want
		if random.IntN(2) == 0 {
			index.remove(id)
			delete(model, id)
		} else {
			model[id] = random.Uint32()
			index.put(id, model[id])
			sum += model[id]
		}
	}
}
