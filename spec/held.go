package main

// An entry is stored without the values that it was made from, so a standby can check it only as it first arrives.
// With -held, a home keeps each write off its own disk, and from the spare, until its standby has it. Without, it
// may sync and send them at any time, which shows that no other invariant rests on that.

// passed is the position beneath the entries that a store holds back.
func (me *Store) passed() uint8 { return me.log.n - me.held }

// pass ends the hold on what the standby has acknowledged to store i, if that is the record's home or next home.
func (g *Gen) pass(s *State, i int) {
	me := &s.st[i]
	r := &s.slot[me.epoch]
	if r.active() && g.is(s, i, r.home, bootHome) || r.state == catchingUp && g.is(s, i, r.next, bootPlan) {
		me.held = min(me.held, me.log.n-min(g.acked(r), me.log.n))
		r.pubHeld = me.held
	}
}

// dropHeld has store i, which has just taken a record, forget what it held back for a term that is over.
func (g *Gen) dropHeld(t *State, i int) {
	me := &t.st[i]
	r := &t.slot[me.epoch]
	switch ours := me.log.e[me.log.n]>>3 >= uint8(r.pairMarker>>8); {
	case ours && (r.active() || r.state == promoted && g.on(heldPromoted)):
	case g.on(heldDropped):
		t.truncate(i, me.passed())
	default:
		me.held = 0
	}
}

// spareLog is as much of the home's log as it sends to a spare.
func (g *Gen) spareLog(r *Slot) *Log {
	l := r.pub
	if g.on(spareLast) {
		l.n -= r.pubHeld
	}
	return &l
}

// noteChecked follows store i's copying of entry x. Neither a spare nor anyone in a later term checks it.
func (t *State) noteChecked(i int, x uint8) {
	e := t.st[i].epoch
	if r := &t.slot[e]; x>>3 >= r.term(e) && (!r.active() && !r.switched || r.followers().has(i)) {
		t.unchecked &^= 1 << (x & 7)
	}
}
