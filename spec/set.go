package main

import (
	"iter"
	"slices"
)

// A cell's commit set is its home and its standbys. The product calls it a pair,
// even if there is a second standby, as with -standbys 2.
//
// The setting has no state here. Any plan or move may pick either size, which includes opening on
// two sites after a loss, widening later, and every order in which members could learn of a new setting.

// maxProcs is the size of the largest set, and the most followers that a home waits for.
const maxProcs = 3

// Procs is a short list.
type Procs struct {
	p [maxProcs]Proc
	n uint8
}

func procs(first Proc) Procs { return Procs{p: [maxProcs]Proc{first}, n: 1} }

func (x *Procs) add(p Proc)       { x.p[x.n] = p; x.n++ }
func (x *Procs) all() []Proc      { return x.p[:x.n] }
func (x Procs) has(i int) bool    { return x.index(i) >= 0 }
func (x Procs) names(p Proc) bool { return slices.Contains(x.all(), p) }

// index is the place of store i, whatever its boot id, or -1.
func (x Procs) index(i int) int {
	for k, p := range x.all() {
		if int(p.id) == i {
			return k
		}
	}
	return -1
}

// digits names a home and its standbys in a trace, with a digit for each, and format is the verb that prints it.
func (x Procs) digits(home int) int {
	for _, p := range x.all() {
		home = home*10 + int(p.id)
	}
	return home
}

func (x Procs) format() string { return [...]string{1: "%02d", 2: "%03d"}[x.n] }

func (s *State) proc(i int) Proc { return Proc{uint8(i), s.st[i].boot} }

// members is the record's set, the home first.
func (r *Slot) members() Procs {
	return Procs{[maxProcs]Proc{r.home, r.standbys.p[0], r.standbys.p[1]}, 1 + r.standbys.n}
}

// followers is those whom the record's home, or its next home, waits for: its standbys, and then any incoming stores.
func (r *Slot) followers() Procs {
	switch {
	case r.state == catchingUp:
		return r.nsbs
	case r.widened():
		all, _ := r.widenedTo(r.next, r.nsbs)
		return all
	}
	return r.standbys
}

// bootRule is the rule that demands the boot id of the k-th follower.
func (r *Slot) bootRule(k int) Rule {
	switch {
	case r.state == catchingUp:
		return bootPlan
	case r.incoming(k):
		return incomingBoot
	}
	return bootStandby
}

// follows says whether store i may act as one of the record's followers.
func (g *Gen) follows(s *State, i int, r *Slot) bool {
	followers := r.followers()
	k := followers.index(i)
	return k >= 0 && g.is(s, i, followers.p[k], r.bootRule(k))
}

// acked is how far every follower has answered.
func (g *Gen) acked(r *Slot) uint8 {
	through := r.acks[0]
	for k := 1; k < int(r.followers().n); k++ {
		switch {
		case r.incoming(k) && !g.on(incomingAck):
		case !r.incoming(k) && !g.on(eachAck):
			through = max(through, r.acks[k]) // two disks of three
		default:
			through = min(through, r.acks[k])
		}
	}
	return through
}

// leased says whether store i, a home, has a lease from every follower. Any one may be the next log source.
func (g *Gen) leased(s *State, i int) bool {
	me := &s.st[i]
	if !g.on(eachLease) || !g.on(leaseEndsAtSeal) { // whoever gave it
		return slices.ContainsFunc(s.granted[:], func(epochs uint32) bool { return me.lease&epochs != 0 })
	}
	r := &s.slot[me.epoch]
	followers := r.followers()
	for k, p := range followers.all() {
		lease := me.lease
		if r.incoming(k) && g.on(incomingLeaseAfresh) {
			lease &= 1 << me.epoch
		}
		if lease&s.granted[p.id] == 0 && (!r.incoming(k) || g.on(incomingLease)) {
			return false
		}
	}
	return true
}

// heardAll says whether every standby is in heard, a set of places. Without the rule, one will do.
func (g *Gen) heardAll(heard uint8, standbys Procs, rule Rule) bool {
	return heard == 1<<standbys.n-1 || heard != 0 && !g.on(rule)
}

// standbysFor lists every choice of standbys for a home, among the stores that are not cut off.
func (g *Gen) standbysFor(home int) iter.Seq[Procs] {
	return func(yield func(Procs) bool) {
		barred := g.cut | 1<<home
		for a := range g.stores {
			for b := a; b < g.stores && (b == a || g.standbys > 1); b++ {
				x := procs(g.s.proc(a))
				if b != a {
					x.add(g.s.proc(b))
				}
				if barred&(1<<a|1<<b) == 0 && (int(x.n) == g.standbys || g.on(openOnTwo)) && !yield(x) {
					return
				}
			}
		}
	}
}

func storesOf(home Proc, standbys Procs) uint8 {
	set := uint8(1) << home.id
	for _, p := range standbys.all() {
		set |= 1 << p.id
	}
	return set
}

// twoBadDisks says whether the bounds allow more bad disks than a set of two can bear.
func (c *Config) twoBadDisks() bool { return c.standbys > 1 && c.disks > 1 }

// noteServed remembers the present set as the last whose members were all complete.
func (c *Config) noteServed(t *State) {
	if r := &t.slot[t.cur]; c.twoBadDisks() {
		t.lastServed = storesOf(r.home, r.standbys)
	}
}

// spoil counts a bad disk at store i.
func (g *Gen) spoil(t *State, i int) {
	t.disks++
	if g.twoBadDisks() {
		t.badDisks |= 1 << i
	}
}

// maySpoil says whether a bad disk at store i leaves a good one in the last set that served, the present
// set and the next. That never limits two bad disks among sets of three.
func (g *Gen) maySpoil(i int) bool {
	s := g.s
	r, good := &s.slot[s.cur], ^(s.badDisks | 1<<i)
	return (s.lastServed == 0 || s.lastServed&good != 0) && storesOf(r.home, r.standbys)&good != 0 &&
		(r.nsbs.n == 0 || storesOf(r.next, r.nsbs)&good != 0)
}
