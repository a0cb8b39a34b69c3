package main

import (
	"fmt"
	"hash/maphash"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"unsafe"
)

// bytes is the state's memory, through the slot of epoch e.
func (s *State) bytes(e uint8) []byte {
	return unsafe.Slice((*byte)(unsafe.Pointer(s)), unsafe.Offsetof(s.slot)+uintptr(e+1)*unsafe.Sizeof(Slot{}))
}

// pack appends the state to buf, leaving out zero bytes: a mask, then the rest, for each 8 bytes.
func pack(buf []byte, s *State) []byte {
	buf = append(buf, s.cur)
	for chunk := range slices.Chunk(s.bytes(s.cur), 8) {
		m := len(buf)
		buf = append(buf, 0)
		for k, b := range chunk {
			if b != 0 {
				buf[m] |= 1 << k
				buf = append(buf, b)
			}
		}
	}
	return buf
}

func unpack(buf []byte, s *State) []byte {
	raw, at := s.bytes(buf[0]), 1
	clear(raw)
	for i := 0; i < len(raw); i += 8 {
		m := buf[at]
		at++
		for k := i; m != 0; k, m = k+1, m>>1 {
			if m&1 != 0 {
				raw[k] = buf[at]
				at++
			}
		}
	}
	return buf[at:]
}

func parallel(f func()) {
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(f)
	}
	wg.Wait()
}

// step returns the k-th successor of s, and its description.
func step(g *Gen, s *State, k int) (next *State, text string) {
	n := 0
	g.visit = func(t *State, what string, a, b int) {
		if n == k {
			u := *t
			next, text = &u, fmt.Sprintf(what, a, b)
		}
		n++
	}
	g.successors(s)
	return
}

// replay describes a path from the initial state.
func replay(c Config, path []uint16) []string {
	g, s := &Gen{Config: c}, c.initial()
	trace := make([]string, len(path))
	for i, k := range path {
		s, trace[i] = step(g, s, int(k))
	}
	return trace
}

// batch is part of one level of the search. Its links outlive its states, to rebuild a trace.
type batch struct {
	states []byte
	from   *batch
	links  []link
}

type link struct {
	parent uint16
	step   uint16
}

// batchStates keeps a link's parent within 16 bits.
const batchStates = 2048

// searcher visits every reachable state, a level at a time, and stops at a shortest violation.
type searcher struct {
	Config
	// table has 63-bit fingerprints of the states seen.
	table []atomic.Uint64
	seed  maphash.Seed
	total atomic.Int64

	mu   sync.Mutex
	next []*batch
	bad  uint8
	path []uint16
}

func search(c Config) Result {
	x := &searcher{Config: c, table: make([]atomic.Uint64, 1<<c.bits), seed: maphash.MakeSeed()}
	first := c.initial()
	x.fresh(first)
	x.add(&batch{states: pack(nil, first), links: make([]link, 1)})
	for depth := 0; ; depth++ {
		level := x.next
		x.next = nil
		var taken atomic.Int64
		parallel(func() {
			for i := taken.Add(1) - 1; i < int64(len(level)) && !x.full(); i = taken.Add(1) - 1 {
				x.expand(level[i])
			}
		})
		extent := fmt.Sprintf("%d states, depth %d", x.total.Load(), depth)
		switch {
		case x.bad != 0:
			slices.Reverse(x.path)
			return Result{invariants[x.bad], extent, replay(c, x.path)}
		case x.full():
			return Result{Verdict: "unfinished", Extent: extent}
		case len(x.next) == 0:
			return Result{Verdict: "ok", Extent: extent}
		}
	}
}

func (x *searcher) full() bool { return x.total.Load() > int64(len(x.table))*85/100 }

// fresh adds a state to the table, and reports whether it is new.
func (x *searcher) fresh(s *State) bool {
	h := maphash.Bytes(x.seed, s.bytes(s.cur)) | 1
	for i := h >> (64 - x.bits); ; i = (i + 1) & (1<<x.bits - 1) {
		if x.table[i].Load() == 0 && x.table[i].CompareAndSwap(0, h) {
			return true
		}
		if x.table[i].Load() == h {
			return false
		}
	}
}

func (x *searcher) add(b *batch) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if len(b.links) > 0 {
		x.next = append(x.next, b)
		x.total.Add(int64(len(b.links)))
	}
}

// expand puts a batch's new successors in the next level.
func (x *searcher) expand(in *batch) {
	g, s, out := &Gen{Config: x.Config}, new(State), &batch{from: in}
	var l link
	g.visit = func(t *State, _ string, _, _ int) {
		if t.bad != 0 {
			x.broken(t.bad, in, l)
		} else if x.fresh(t) {
			out.states, out.links = pack(out.states, t), append(out.links, l)
		}
		l.step++
		if len(out.links) == batchStates {
			x.add(out)
			out = &batch{from: in}
		}
	}
	for buf := in.states; len(buf) > 0; l.parent++ {
		buf, l.step = unpack(buf, s), 0
		g.successors(s)
	}
	in.states = nil
	x.add(out)
}

// broken keeps the path to the gravest violation of this level, last step first.
func (x *searcher) broken(bad uint8, in *batch, l link) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.bad != 0 && x.bad <= bad {
		return
	}
	x.bad, x.path = bad, []uint16{l.step}
	for b, p := in, l.parent; b.from != nil; b, p = b.from, b.links[p].parent {
		x.path = append(x.path, b.links[p].step)
	}
}
