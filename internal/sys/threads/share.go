package threads

import (
	"runtime"
	"sync"
	"sync/atomic"
)

// Share calls do for each index below n, in no certain order, and returns when all
// calls have. It brings in another thread, if there is one, only for each further
// portion of calls, so choose a portion that takes far longer than waking it.
func Share(n, portion int, do func(i int)) {
	helpers := (n - 1) / portion
	if helpers > 0 {
		helpers = min(helpers, runtime.GOMAXPROCS(0)-1)
	}
	if helpers <= 0 {
		for i := range n {
			do(i)
		}
		return
	}
	// Each takes the next call when it is free, so one that starts late delays nobody.
	var taken atomic.Int64
	work := func() {
		for i := taken.Add(1); i <= int64(n); i = taken.Add(1) {
			do(int(i - 1))
		}
	}
	var others sync.WaitGroup
	for range helpers {
		others.Go(work)
	}
	work()
	others.Wait()
}
