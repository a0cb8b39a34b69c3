package store

import (
	"iter"
	"math/bits"
	"sync/atomic"
)

// workerSets has a bit in each word for each worker of the rounds. A round then looks at none that has nothing to do, as most of a large machine's have not.
type workerSets struct{ due, waiting, inUse atomic.Uint64 }

// flag is a worker's bit in one of them.
type flag struct {
	set *atomic.Uint64
	bit uint64
}

func (f flag) Load() bool { return f.set.Load()&f.bit != 0 }

func (f flag) Store(on bool) { f.Swap(on) }

func (f flag) Swap(on bool) (was bool) {
	if on {
		return f.set.Or(f.bit)&f.bit != 0
	}
	return f.set.And(^f.bit)&f.bit != 0
}

// join gives a worker its flags.
func (w *worker) join(sets *workerSets, bit uint64) {
	w.due, w.waiting, w.inUse = flag{&sets.due, bit}, flag{&sets.waiting, bit}, flag{&sets.inUse, bit}
}

// workersIn yields those whose bits are set.
func (s *store) workersIn(set uint64) iter.Seq[*worker] {
	return func(yield func(*worker) bool) {
		for set != 0 && yield(s.workers[bits.TrailingZeros64(set)]) {
			set &= set - 1
		}
	}
}
