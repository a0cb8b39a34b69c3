package threads

import (
	"runtime"
	"slices"
	"sync"
	"testing"
)

func useThreads(t *testing.T, n int) {
	before := runtime.GOMAXPROCS(n)
	t.Cleanup(func() { runtime.GOMAXPROCS(before) })
}

func TestShareMakesEachCallOnce(t *testing.T) {
	useThreads(t, 4)
	for _, n := range []int{0, 1, 8, 9, 17, 1000} {
		calls := make([]int, n)
		Share(n, 8, func(i int) { calls[i]++ })
		if !slices.Equal(calls, slices.Repeat([]int{1}, n)) {
			t.Errorf("the %d indexes were called %v times", n, calls)
		}
	}
}

func TestShareBringsInAThreadForEachPortion(t *testing.T) {
	useThreads(t, 4)
	var begun sync.WaitGroup
	begun.Add(3)
	Share(17, 8, func(i int) {
		if i < 3 { // These return only if all three run at once.
			begun.Done()
			begun.Wait()
		}
	})
}

func TestShareWorksAloneOnOnePortionOrOneThread(t *testing.T) {
	for _, c := range []struct{ threads, n int }{{4, 8}, {1, 100}} {
		useThreads(t, c.threads)
		next := 0
		Share(c.n, 8, func(i int) {
			if runtime.Gosched(); i != next {
				t.Errorf("%+v: call %d overtook call %d", c, i, next)
			}
			next++
		})
	}
}
