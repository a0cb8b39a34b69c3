package main

const (
	maxStores = 5
	maxEpoch  = 31
	maxLog    = 15
	maxWrites = 7
	noBoot    = 255
	// twinBoot is that of a new machine under the name of a store that still runs.
	twinBoot = 254
)

// Record states. The zero value marks a record that nobody can act on any more.
const (
	serving = iota + 1
	isolated
	catchingUp
	promoted
	open
)

// Invariants.
const (
	lostAck = iota + 1
	notDurable
	twoWriters
	staleApplied
	staleRead
	appliedDropped
	stuck
	unchecked
	tornCut
	memberLacks
)

var invariants = [...]string{"", "lost-ack", "not-durable", "two-writers", "stale-applied", "stale-read", "applied-dropped", "stuck", "unchecked", "torn-cut", "member-lacks"}

// Proc is a store and a boot id.
type Proc struct{ id, boot uint8 }

// Slot is one epoch: its record, and all that was ever sent in it. A store in that epoch
// may take any part of that at any time or never, which gives loss, delay and reordering.
type Slot struct {
	src, pub           Log    // sent by the log source; sent by the home or next home
	pairMarker         uint16 // (epoch, position) of the pair's marker
	state, base        uint8
	holders            uint8           // with -skip, the set of stores in the pairs that have been replaced since the cell served
	acks               [maxProcs]uint8 // how far each of its followers has answered
	opened             uint8           // the set of standbys, by their place, that have said that they hold this pair's promotion
	marker             uint8           // its position, once the next home has appended it
	backed             [maxProcs]uint8 // how far the home and the standbys have answered the next home
	pubHeld            uint8           // the entries at the end of pub that its sender holds back
	srcSent, pubSent   bool
	home, source, next Proc
	standbys, nsbs     Procs // nsbs is the next standbys
	// switched marks a plan that follows a widening. Its set is the cell's already, and oldHome has yet to hear of that.
	switched, leaseOver bool
	oldHome             uint8
	// These are the epochs of a switch, with -cuts, and of a forced plan. Later records keep them until a promotion.
	switchedIn, forced uint8
	// unbacked is likewise that of the first plan on members that had all restarted.
	unbacked uint8
}

// Store is a process and its disk. dur is how far the log is synced.
type Store struct {
	lease, promise   uint32 // epochs whose grants it would use; epochs in which it granted
	log              Log
	dur, epoch, boot uint8
	// disputed is the position of the last entry that a standby refused, or zero.
	disputed, disputedEntry uint8
	// held counts the writes at the end of the log that it may not sync yet.
	held uint8
	// stoodDown is the last epoch in which this process lost its state, or zero.
	stoodDown uint8
	// reached is, with -cuts, how far that state had got. The process takes no earlier one in its place.
	reached uint8
	// haltedUntil is the epoch of a leap, short of which this process takes no record.
	haltedUntil uint8
	// With -cuts, backed is the last epoch in which this process backed a next home.
	backed   uint8
	heardCut bool
	// With -eager, unsaved says that a crash may take it back to the record of the epoch saved.
	unsaved bool
	saved   uint8
}

// Report is what a sealed member of the pair has told the controller.
type Report struct {
	last            uint16
	boot            uint8
	sent, stoodDown bool
}

// Heard is what has been sent to the controller in the current epoch, besides sealed reports.
type Heard struct {
	homeMarker, homeOpen, leaseOver, widened bool
	// These are sets of standbys, by their place in the record.
	standbyMarker, complete uint8
	// ends has the last entry of each sealed member whose promise has run out; see reportEnd.
	ends [maxStores]uint16
}

// State is the whole world. It holds no pointers, so that it can be hashed as bytes.
type State struct {
	st                    [maxStores]Store
	granted               [maxStores]uint32 // epochs in which each store gave a lease that is still running
	truth, image          Log               // ghost: all that anyone applied; the old disk
	rep                   [maxStores]Report
	waiter                [maxWrites + 1]struct{ store, pos uint8 }
	heard                 Heard
	imageOf               uint8 // store + 1
	acked, seen, never    uint8 // ghost: sets of writes
	unchecked             uint8 // ghost: with -held, the writes that no standby has taken from their home
	writes, isolations    uint8
	crashes, disks, trims uint8
	bumps, disputes       uint8
	damages, spoilt       uint8 // spoilt is the damaged store + 1
	moves, leaps, forces  uint8
	rival                 Rival
	blank, aged           uint8 // while a leap may come, the sets of stores whose bad disks are empty, and old
	still                 Standstill
	unnumbered            uint8 // ghost: with -cuts, the last position committed by a home that had not heard of the cut
	badDisks, lastServed  uint8 // ghost: sets of stores, kept only if two disks may be bad
	cur, bad              uint8
	slot                  [maxEpoch + 1]Slot // must stay last
}

// Gen lists a state's successors.
type Gen struct {
	Config
	s         *State
	t         State
	visit     func(t *State, what string, a, b int)
	calm      bool  // no faults, and only plans that can finish
	cut       uint8 // the set of stores that do nothing
	restoring bool  // though calm, the controller moves a cell that lacks a standby
	noQuorum  bool  // the controller does nothing
}

func (c *Config) initial() *State {
	if c.start != nil {
		return new(*c.start)
	}
	s := &State{cur: 1}
	if c.first {
		s.slot[1] = Slot{state: isolated, home: Proc{0, noBoot}, standbys: procs(Proc{1, noBoot})}
		return s
	}
	l := Log{applied: 1}
	l.push(1 << 3)
	s.truth = l
	s.slot[1] = Slot{state: serving, standbys: procs(Proc{1, 0}), pairMarker: l.last()}
	if c.standbys > 1 && !c.narrow && !c.filling {
		s.slot[1].standbys.add(Proc{2, 0})
	}
	c.noteServed(s)
	for i := range 1 + s.slot[1].standbys.n {
		s.st[i] = Store{log: l, dur: 1, epoch: 1}
	}
	if c.filling {
		first := s.slot[1]
		s.openOnTail()
		(&Gen{Config: *c}).notePair(&s.slot[s.cur], &first)
	}
	(&Gen{Config: *c}).settle(s)
	return s
}

// openOnTail moves the first state on by one failover, in which s2 takes s1's place with only a tail.
func (s *State) openOnTail() {
	const plan, opened = 3, 5
	home, tail := s.truth, Log{n: 1, beneath: 1}
	tail.e[1] = home.e[1]
	home.push(plan << 3)
	tail.push(plan << 3)
	s.slot[1], s.cur = Slot{}, opened
	s.slot[opened] = Slot{state: open, standbys: procs(Proc{2, 0}), pairMarker: home.last(), base: 1}
	s.st[0], s.st[2] = Store{log: home, dur: 2, epoch: opened}, Store{log: tail, dur: 2, epoch: opened}
}

func (g *Gen) on(r Rule) bool  { return !g.off[r] }
func (g *Gen) opt(r Rule) bool { return g.off[r] }
func (g *Gen) fork() *State    { copy(g.t.bytes(g.s.cur), g.s.bytes(g.s.cur)); return &g.t }

// losesBoth says whether both disks of a pair may be bad at once.
func (c *Config) losesBoth() bool { return c.off[wipeBoth] || c.off[oldBoth] }

// emit offers the forked state as a successor. what describes the step, with a and b as its arguments.
func (g *Gen) emit(what string, a, b int) {
	g.settle(&g.t)
	g.check(&g.t)
	if g.only != 0 && g.t.bad != g.only {
		g.t.bad = 0
	}
	g.visit(&g.t, what, a, b)
}

func (s *State) fail(v uint8) {
	if s.bad == 0 {
		s.bad = v
	}
}

func (r *Slot) active() bool { return r.state == open || r.state == serving }

// term names the pair that writes under the record of epoch e, by the epoch of its plan.
func (r *Slot) term(e uint8) uint8 {
	if r.state == catchingUp {
		return e
	}
	return uint8(r.pairMarker >> 8)
}

// is says whether store i may act as p. The rule is the one that demands the boot id.
// One that has stood down has no part until a later plan, but for telling when its promise has run out.
func (g *Gen) is(s *State, i int, p Proc, rule Rule) bool {
	me := &s.st[i]
	sitsOut := me.stoodDown >= max(1, s.slot[me.epoch].term(me.epoch)) && rule != bootSource
	return int(p.id) == i && (me.boot == p.boot || !g.on(rule)) && !sitsOut
}

// serves says whether store i would take a request.
func (g *Gen) serves(s *State, i int) bool {
	me := &s.st[i]
	r := &s.slot[me.epoch]
	return r.active() && g.is(s, i, r.home, bootHome) && (me.log.applied >= uint8(r.pairMarker) || !g.on(applyFirst))
}

func (g *Gen) successors(s *State) {
	g.s = s
	if !g.noQuorum {
		g.controller()
	}
	for i := range g.stores {
		if g.cut>>i&1 == 0 {
			g.store(i)
		}
	}
	if !g.calm {
		g.faults()
	}
}

// paired says whether all of a record's set are still the processes that it names, and have not stood down.
func (s *State) paired(r *Slot) bool {
	members := r.members()
	for _, p := range members.all() {
		if s.st[p.id].boot != p.boot || s.st[p.id].stoodDown >= max(1, uint8(r.pairMarker>>8)) {
			return false
		}
	}
	return true
}
