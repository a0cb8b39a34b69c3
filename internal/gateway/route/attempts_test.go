package route

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAnAttemptTableHoldsWhatAListWould(t *testing.T) {
	var (
		table attemptTable[uint64]
		open  []uint64
	)
	random, next := rand.New(rand.NewPCG(1, 2)), uint64(1<<40)
	for range 400 {
		for range random.IntN(1 << random.IntN(12)) {
			next++
			table.add(next, ^next)
			open = append(open, next)
		}
		answered := random.Float64()
		open = slices.DeleteFunc(open, func(id uint64) bool {
			if value := table.find(id); value == nil || *value != ^id {
				t.Fatalf("attempt %d is lost", id)
			}
			if random.Float64() > answered || id%97 == 0 && next-id < 5000 {
				return false
			}
			table.remove(id)
			table.remove(id)
			return table.find(id) == nil
		})
		for range random.IntN(4) {
			table.trim()
		}
		var listed []uint64
		for id := range table.all {
			listed = append(listed, id)
		}
		if !slices.Equal(listed, open) || table.len() != len(open) {
			t.Fatalf("it lists %d and counts %d, of %d", len(listed), table.len(), len(open))
		}
	}
	for _, id := range open {
		table.remove(id)
	}
	for range 10 {
		table.trim()
	}
	if len(table.ring) != leastSlots || table.late != nil {
		t.Errorf("at rest it has %d slots, and %d late ones", len(table.ring), len(table.late))
	}
}
