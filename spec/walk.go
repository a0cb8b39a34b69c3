package main

import (
	"fmt"
	"math/bits"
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
	for _, rare := range []string{"crashes", "restart", "stands down", "isolated", "spare", "deletes", "is copied", "trims", "widens", "leaps", "forces", "standstill"} {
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

// reopens stops the faults and asks for one new acknowledged write. If the cell is serving on a
// verified set, as many members stay cut off as it has standbys, provided that two stores are left.
func (w *walker) reopens(s *State) bool {
	r := s.slot[s.cur]
	if members := r.members(); r.state == serving && s.paired(&r) {
		for bits.OnesCount8(w.cut) < min(int(r.standbys.n), w.stores-2) {
			w.cut |= 1 << members.p[w.rng.IntN(int(members.n))].id
		}
	} else if w.standbys > 1 || w.moves > 0 {
		w.cutAllButOne(s, members)
	}
	w.epochs = maxEpoch
	w.isolate(s, true)
	w.settle(s)
	w.path = append(w.path, move{"faults stop; ctl: isolated, epoch %d (set of stores cut off: %05b)", int(s.cur), int(w.cut)})
	return w.takesWrite(s)
}

// cutAllButOne is a further loss in mid-move, or while a tail fills. One member that is verified and complete must be enough.
func (w *walker) cutAllButOne(s *State, members Procs) {
	left := members.p[w.rng.IntN(int(members.n))]
	if me := &s.st[left.id]; me.boot != left.boot || me.stoodDown != 0 || !me.log.complete() {
		return
	}
	for _, p := range members.all() {
		if p != left && bits.OnesCount8(w.cut) < w.stores-2 {
			w.cut |= 1 << p.id
		}
	}
}

// servesWithoutQuorum asks a cell in mid-move, whose stores are all verified and sound, for a write with no help from the controller.
// After the switch it has none from the stores that went out either. It leaves s as it is, unless that fails.
func (w *walker) servesWithoutQuorum(s *State) bool {
	r := &s.slot[s.cur]
	if !r.switched && !r.widened() || !s.paired(r) || s.st[r.home.id].stoodDown != 0 || s.writes == maxWrites {
		return true
	}
	followers, cut := r.followers(), ^uint8(1<<r.home.id)
	for _, p := range followers.all() {
		if p != s.proc(int(p.id)) || s.st[p.id].stoodDown != 0 {
			return true
		}
		cut &^= 1 << p.id
	}
	before, steps := *s, len(w.path)
	w.cut, w.noQuorum = cut, true
	w.path = append(w.path, move{"faults stop, and so does the controller, in epoch %d with home s%d", int(s.cur), int(r.home.id)})
	if !w.takesWrite(s) {
		return false
	}
	*s, w.path, w.cut, w.noQuorum = before, w.path[:steps], 0, false
	return true
}

// widensAgain brings every store back to a cell that has reopened on two, and asks for a write on three.
func (w *walker) widensAgain(s *State) bool {
	const moveEpochs = 6 // the widening, and the five states
	if w.moves == 0 || int(s.slot[s.cur].standbys.n) == w.standbys || s.cur+moveEpochs > maxEpoch || s.writes == maxWrites || s.nearlyFull() {
		return true
	}
	w.cut, w.restoring = 0, true
	w.path = append(w.path, move{"every store is back, in epoch %d with home s%d", int(s.cur), int(s.slot[s.cur].home.id)})
	return w.takesWrite(s) && s.slot[s.cur].state == serving && int(s.slot[s.cur].standbys.n) == w.standbys
}

// takesWrite lets the cell come to rest with no faults, and says whether it then acknowledges a new write.
func (w *walker) takesWrite(s *State) bool {
	w.calm, w.writes = true, 0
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
	if c.skip {
		c.epochs -= 2 * (c.stores - 2) // and for a chain of them
	}
	parallel(func() {
		for i := taken.Add(1); i <= c.walks; i = taken.Add(1) {
			w := &walker{Gen: Gen{Config: c}, rng: rand.New(rand.NewPCG(uint64(i), 1)), weight: map[string]float64{}}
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
	if s.bad == 0 && !w.losesBoth() && s.forces == 0 && (w.only == 0 || w.only == stuck) && (!w.servesWithoutQuorum(s) || !w.reopens(s) || !w.widensAgain(s)) {
		s.fail(stuck)
	}
	return s.bad
}

func (s *State) nearlyFull() bool {
	return slices.ContainsFunc(s.st[:], func(x Store) bool { return x.log.n >= maxLog-3 })
}
