package main

import "slices"

// With -leaps the controller may lose its latest records, as when its members come back from a backup. It hears from
// every store but one, and isolates the latest record that it then knows, in an epoch above all that were used.
// The lost records are still about, and a store may take them at any time unless it has been halted.
//
// The loss, the reports, the halts and the leap are one step. Whatever a store does between them it could do before or after.

// Rival is a change of set that was proposed and never committed. A backup has it, and restored members commit it.
type Rival struct {
	record Slot
	from   uint8 // the epoch that it was to follow, or zero
}

func (g *Gen) mayLeap(s *State) bool { return int(s.leaps) < g.leaps && !g.calm }

// backUp follows the emit of a step that changes the set. It offers the same record as a rival instead.
func (g *Gen) backUp() {
	if record := g.t.slot[g.t.cur]; g.rivals && g.mayLeap(g.s) && g.s.rival.from != g.s.cur {
		g.fork().rival = Rival{record, g.s.cur}
		g.emit("ctl: a backup takes a proposal to follow epoch %d, with home s%d", int(g.s.cur), int(record.home.id))
	}
}

// oldestToLeapFrom is the latest epoch that neither a missing store nor a bad disk can hide. Only an old disk hides one beside a missing store.
func (g *Gen) oldestToLeapFrom(s *State) uint8 {
	var first, second, third uint8
	for i := range g.stores {
		e := s.st[i].epoch
		first, second, third = max(first, e), max(second, min(first, e)), max(third, min(second, e))
	}
	if g.old {
		return third
	}
	return second
}

// listLeaps lists them for each store that may be missing, and for none.
func (g *Gen) listLeaps() {
	s := g.s
	for missing := -1; missing < g.stores; missing++ {
		if missing >= 0 && s.blank&^(1<<missing) != 0 && g.on(blankIsMissing) {
			continue
		}
		var held uint8
		for i := range g.stores {
			if i != missing {
				held = max(held, s.st[i].epoch)
			}
		}
		oldest := max(held, g.assumedKnown(missing))
		for e := oldest; e <= s.cur; e++ {
			r := &s.slot[e]
			waits := missing >= 0 && g.promotable(r, e, missing)>>missing&1 != 0 && g.on(leapWaits)
			if r.state != 0 && !waits && !g.awaitsWitness(r, missing) && g.leap(r, held, missing) {
				g.emit("ctl: leaps from epoch %d, without s%d", int(e), missing)
			}
		}
		if v := &s.rival; v.from != 0 && v.from >= oldest && !g.awaitsWitness(&v.record, missing) && g.leap(&v.record, held, missing) {
			g.emit("ctl: leaps from the proposal to follow epoch %d, without s%d", int(v.from), missing)
		}
	}
}

// assumedKnown is the epoch of a plan that members on backups are taken to know of, or zero. If one of a pair is missing
// and the other is on an old disk too, nothing in reach differs from a power cut.
func (g *Gen) assumedKnown(missing int) uint8 {
	if g.unattended || missing < 0 || g.s.aged&^(1<<missing) == 0 {
		return 0
	}
	return uint8(g.s.st[missing].log.last() >> 8)
}

// awaitsWitness says whether members that have no operator's word must wait for the
// missing store, since another may have restarted after their record was made.
func (g *Gen) awaitsWitness(r *Slot, missing int) bool {
	if !g.unattended || missing < 0 || !g.on(restartedIsMissing) {
		return false
	}
	for i := range g.stores {
		if p := g.s.proc(i); i != missing && p.boot != 0 && !r.members().names(p) && r.next != p && !r.nsbs.names(p) {
			return true
		}
	}
	return false
}

// leap forks, and isolates a record, unless the cell must wait. The latest that the stores have shown is of epoch e.
func (g *Gen) leap(from *Slot, e uint8, missing int) bool {
	r := &g.s.slot[e]
	stores, wait, halt := g.promotable(r, e, missing), leapWaits, leapHalts
	if r.widened() {
		stores, wait, halt = storesOf(r.next, r.nsbs), widenedWaits, widenedHalts
		if g.on(widenedHaltsOld) {
			stores |= storesOf(r.home, r.standbys)
		}
	}
	knowsPromotion := r.state == catchingUp && uint8(from.pairMarker>>8) == e
	if missing >= 0 && stores>>missing&1 != 0 && !knowsPromotion && g.on(wait) {
		return false
	}
	t := g.fork()
	g.isolateFrom(t, from, false)
	t.leaps, t.rival = t.leaps+1, Rival{}
	for i := range g.stores {
		if stores>>i&1 != 0 && i != missing && t.st[i].epoch == e && g.on(halt) {
			g.halt(t, i)
		}
	}
	if knowsPromotion && g.on(leapHaltsOld) && !g.haltOneOf(t, r, e, missing) {
		return false
	}
	if from.pairMarker != g.s.slot[g.s.cur].pairMarker {
		t.never = 0 // A promotion that nobody has acted on makes no write stale.
	}
	return true
}

func (g *Gen) halt(t *State, i int) {
	if me := &t.st[i]; me.haltedUntil == 0 || g.on(haltLasts) {
		me.haltedUntil = t.cur
	}
}

// haltOneOf keeps the set of epoch e from serving jointly in any later plan, and says whether it could.
func (g *Gen) haltOneOf(t *State, r *Slot, e uint8, missing int) bool {
	members := r.members()
	for _, p := range members.all() {
		switch i := int(p.id); {
		case i == missing:
		case t.proc(i) != p:
			return true
		case t.st[i].epoch == e:
			g.halt(t, i)
			return true
		}
	}
	return false
}

// promotable is the next set of a plan whose marker may be on all their disks, and otherwise empty.
func (g *Gen) promotable(r *Slot, e uint8, missing int) uint8 {
	lacks := func(p Proc) bool {
		me := &g.s.st[p.id]
		return int(p.id) != missing && me.log.e[me.dur]>>3 != e && (me.boot == p.boot || !g.on(leapBoot))
	}
	if r.state != catchingUp || lacks(r.next) || slices.ContainsFunc(r.nsbs.all(), lacks) {
		return 0
	}
	return storesOf(r.next, r.nsbs)
}
