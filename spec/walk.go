package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
)

// walker takes random steps. Each walk draws its own weight for each kind of step and for each store.
type walker struct {
	Gen
	rng    *rand.Rand
	weight map[string]float64
	slow   [maxStores]float64
	path   []move
	pick   State
}

type move struct {
	what string
	a, b int
}

func (w *walker) weightOf(what string) float64 {
	if x := w.weight[what]; x != 0 {
		return x
	}
	x := []float64{1, 1, 1, 0.5, 0.2, 0.1, 0.002}[w.rng.IntN(7)]
	if strings.Contains(what, "snapshot") && w.rng.IntN(2) == 0 {
		x = 0.0005 // gaps that stay open
	}
	for _, rare := range []string{"crashes", "restart", "stands down", "isolated", "spare", "deletes", "is copied", "trims"} {
		if strings.Contains(what, rare) {
			x /= float64(int(4) << w.rng.IntN(5))
		}
	}
	w.weight[what] = x
	return x
}

// advance takes one step, if there is any. A step to a violation is all but certain to be taken.
func (w *walker) advance(s *State) bool {
	pick := &w.pick
	var sum float64
	var n int
	var chosen move
	w.visit = func(t *State, what string, a, b int) {
		x := 1.0
		if !w.calm {
			x = w.weightOf(what)
			if what[0] == 's' {
				x *= w.slow[a]
			}
		}
		if t.bad != 0 {
			x = 1e9
		}
		sum += x
		if w.rng.Float64()*sum <= x {
			copy(pick.bytes(t.cur), t.bytes(t.cur))
			chosen = move{what, a, b}
		}
		n++
	}
	w.successors(s)
	if n > 0 {
		copy(s.bytes(pick.cur), pick.bytes(pick.cur))
		w.path = append(w.path, chosen)
	}
	return n > 0
}

// reopens stops the faults and asks for one new acknowledged write. If the cell is serving
// on a verified pair, one member of it stays cut off.
func (w *walker) reopens(s *State) bool {
	r := s.slot[s.cur]
	if r.state == serving && s.paired(&r) {
		w.cut = int([]Proc{r.home, r.standby}[w.rng.IntN(2)].id)
	}
	w.calm, w.epochs, w.writes = true, maxEpoch, 0
	w.isolate(s, true)
	w.settle(s)
	w.path = append(w.path, move{"faults stop; ctl: isolated, epoch %d (store cut off: %d)", int(s.cur), w.cut})
	for range 2000 {
		if ok := w.advance(s); s.bad != 0 || !ok && w.writes > 0 {
			break
		} else if !ok {
			w.writes = int(s.writes) + 1
		}
	}
	noRoom := s.truth.n == maxLog && s.slot[s.cur].state == serving // the model's bound, not the protocol's
	return s.bad == 0 && w.writes > 0 && (s.acked>>w.writes&1 != 0 || noRoom)
}

// walk takes walks of up to 400 steps. Walk i always uses seed i.
func walk(c Config) Result {
	var taken, steps atomic.Int64
	var once sync.Once
	var broken *Result
	c.epochs, c.writes = maxEpoch-5, min(c.writes, maxWrites-1) // room for the last failover and write
	if c.damages > 0 {
		c.epochs -= 2 // and for a relay
	}
	parallel(func() {
		for i := taken.Add(1); i <= c.walks; i = taken.Add(1) {
			w := &walker{Gen: Gen{Config: c, cut: -1}, rng: rand.New(rand.NewPCG(uint64(i), 1)), weight: map[string]float64{}}
			bad := w.run()
			steps.Add(int64(len(w.path)))
			if bad == 0 {
				continue
			}
			once.Do(func() {
				taken.Store(c.walks)
				broken = &Result{Verdict: invariants[bad], Extent: fmt.Sprint("walk ", i)}
				for _, m := range w.path {
					broken.Trace = append(broken.Trace, fmt.Sprintf(m.what, m.a, m.b))
				}
			})
		}
	})
	if broken != nil {
		return *broken
	}
	return Result{Verdict: "ok", Extent: fmt.Sprintf("%d walks, %d steps", c.walks, steps.Load())}
}

// run takes one walk, and returns the invariant that it broke, or zero.
func (w *walker) run() uint8 {
	s := w.initial()
	period := 10 << w.rng.IntN(5)
	for end, ok := 20+w.rng.IntN(381), true; ok && s.bad == 0 && len(w.path) < end && !s.nearlyFull(); {
		if len(w.path)%period == 0 {
			for j := range w.slow {
				w.slow[j] = []float64{1, 1, 1, 0.001}[w.rng.IntN(4)]
			}
		}
		ok = w.advance(s)
	}
	if s.bad == 0 && !w.opt(wipeBoth|oldBoth) && (w.only == 0 || w.only == stuck) && !w.reopens(s) {
		s.fail(stuck)
	}
	return s.bad
}

func (s *State) nearlyFull() bool {
	return slices.ContainsFunc(s.st[:], func(x Store) bool { return x.log.n >= maxLog-3 })
}
