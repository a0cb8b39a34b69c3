package outbox

import "slices"

// smallTally is the most names for which an empty tally keeps its memory. A map never shrinks.
const smallTally = 1024

// tally has a sum for each name, which is never below zero.
type tally struct {
	sums  map[string]int64
	grown bool
	// before has the sums that have been replaced since BeginWrite.
	before []namedSum
}

type namedSum struct {
	name string
	sum  int64
}

func (t *tally) add(name string, n int64, undoable bool) {
	if n == 0 {
		return
	}
	was := t.sums[name]
	if undoable {
		t.before = append(t.before, namedSum{name, was})
	}
	t.set(name, was+n)
}

func (t *tally) set(name string, sum int64) {
	if sum <= 0 {
		delete(t.sums, name)
		if t.grown && len(t.sums) == 0 {
			t.sums, t.grown = nil, false
		}
		return
	} else if t.sums == nil {
		t.sums = map[string]int64{}
	}
	t.sums[name], t.grown = sum, t.grown || len(t.sums) >= smallTally
}

func (t *tally) endWrite(undo bool) {
	if undo {
		for _, s := range slices.Backward(t.before) {
			t.set(s.name, s.sum)
		}
	}
	clear(t.before)
	t.before = t.before[:0]
}
