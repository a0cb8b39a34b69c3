package main

// With -cuts, a home may give its word in place of a mark for one cut of the backup: a standstill. It says that whatever
// the cell sends from a later state carries the cut's number. The backup takes that word if the record has no later term.

// Standstill is the last entry that the home had applied.
type Standstill struct{ epoch, position uint8 }

// standStill has store i hear of the cut and give its word, if it is or was last the record's home.
func (g *Gen) standStill(i int, r *Slot) {
	me := &g.s.st[i]
	replaced := me.backed > uint8(r.pairMarker>>8) && g.on(cutBacked)
	if l := &me.log; !g.calm && g.s.still.epoch == 0 && r.state != 0 && r.home == g.s.proc(i) && l.applied >= uint8(r.pairMarker) && !replaced {
		t := g.fork()
		t.st[i].heardCut, t.still = true, Standstill{l.e[l.applied] >> 3, l.applied}
		g.emit("s%d gives a standstill at %d", i, int(l.applied))
	}
}

// passCut follows store i's backing of a next home.
func (g *Gen) passCut(t *State, i int, r *Slot) {
	if me, next := &t.st[i], &t.st[r.next.id]; g.cuts {
		me.backed = me.epoch
		next.heardCut = next.heardCut || me.heardCut && g.on(cutPassed)
	}
}

// noteSent follows a commit by store i, which may then send that entry's messages.
func (g *Gen) noteSent(t *State, i int, p uint8) {
	if g.cuts && !t.st[i].heardCut {
		t.unnumbered = max(t.unnumbered, p)
	}
}

// tearsCut says whether the backup would now take a standstill that is false.
func (g *Gen) tearsCut(s *State) bool {
	r := &s.slot[s.cur]
	term := uint8(r.pairMarker >> 8)
	if g.on(switchTerm) && (r.switched || g.on(switchRemembered)) {
		term = max(term, r.switchedIn)
	}
	return s.still.epoch != 0 && term <= s.still.epoch && s.unnumbered > s.still.position
}
