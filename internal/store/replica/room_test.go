package replica

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestAQueueInARoomKeepsItsItemsAndNothingElse(t *testing.T) {
	var r room[int]
	var queue, want []int
	draw := rand.New(rand.NewPCG(1, 2))
	for i := 1; i < 5000; i++ {
		if burst := 1 << draw.IntN(10); draw.IntN(2) == 0 {
			items := slices.Repeat([]int{i}, draw.IntN(burst))
			queue, want = r.append(queue, items...), append(want, items...)
		} else {
			n := min(burst, len(want))
			queue, want = r.drop(queue, n), want[n:]
		}
		held := slices.DeleteFunc(slices.Clone(r.array), func(item int) bool { return item == 0 })
		if !slices.Equal(queue, want) || !slices.Equal(held, want) {
			t.Fatalf("step %d: the queue is %v in an array with %v, want %v", i, queue, held, want)
		}
	}
}

func TestASteadyQueueAllocatesNothing(t *testing.T) {
	var r room[int]
	queue := r.append(nil, make([]int, 40)...)
	if n := testing.AllocsPerRun(3, func() {
		for i := range 1000 {
			queue = r.drop(r.append(queue, i), 1)
		}
	}); n != 0 {
		t.Errorf("%v allocations", n)
	}
}
