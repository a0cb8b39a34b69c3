package main

// With -moves, a planned move widens and then switches. It is NOT BUILT: see journal/two-standbys.md.
//
// A serving record names the next set. Its home goes on serving, and waits for the incoming stores as for standbys.
// Once they hold all that is committed, each member of the next set would do as a log source, and its seal stops the
// old home. So one entry of the controller's can isolate the cell and start a plan whose set is the cell's at once.
// That plan's home is its own log source, and serves without waiting for its promotion.

// widened says whether a serving record names a next set.
func (r *Slot) widened() bool { return r.state == serving && r.nsbs.n != 0 }

// incoming says whether the k-th follower is outside the record's set.
func (r *Slot) incoming(k int) bool { return r.state == serving && k >= int(r.standbys.n) }

// widenedTo is the record's standbys, and then the others of a next set. It says whether they are few enough.
func (r *Slot) widenedTo(home Proc, next Procs) (Procs, bool) {
	all := r.standbys
	next.add(home)
	for _, p := range next.all() {
		switch {
		case r.members().names(p):
		case all.n == maxProcs || r.members().has(int(p.id)): // a member that has restarted needs a failover
			return all, false
		default:
			all.add(p)
		}
	}
	return all, true
}

// plannedMoves lists what the controller may do with a serving cell: widen it, or switch.
// Any other record, such as a change of spare or another widening, gives a widening up.
func (g *Gen) plannedMoves(r *Slot) {
	s := g.s
	if !g.calm && int(s.moves) < g.moves || g.restoring && g.on(widenAgain) && !r.widened() && int(r.standbys.n) < g.standbys {
		g.widenings(r)
	}
	if r.widened() && s.heard.widened && int(s.cur)+2 <= g.epochs {
		g.switchSets(r)
	}
}

func (g *Gen) widenings(r *Slot) {
	for a := range g.stores {
		home := g.s.proc(a)
		for standbys := range g.standbysFor(a) {
			if _, ok := r.widenedTo(home, standbys); !ok || home == r.home && standbys == r.standbys || g.calm && int(standbys.n) < g.standbys {
				continue
			}
			t := g.fork()
			t.moves++
			o := g.move(t, serving)
			if home == r.home && standbys.n != r.standbys.n && !g.on(settingByMove) {
				o.standbys = standbys
			} else {
				o.next, o.nsbs = home, standbys
			}
			g.emit("ctl: widens, epoch %d, to home and standby "+standbys.format(), int(t.cur), standbys.digits(a))
		}
	}
}

// maySwitch says whether the home of a widened cell can report that each incoming store is complete, and has all that is committed.
func (g *Gen) maySwitch(s *State) bool {
	r := &s.slot[s.cur]
	if !r.widened() {
		return false
	}
	home, followers := &s.st[r.home.id], r.followers()
	ok := home.epoch == s.cur && g.serves(s, int(r.home.id)) || !g.on(widenedHome)
	for _, p := range r.standbys.all() { // Only a leap needs this.
		ok = ok && (s.st[p.id].epoch == s.cur || g.leaps == 0 || !g.on(widenedEach))
	}
	for k := r.standbys.n; k < followers.n; k++ {
		i := int(followers.p[k].id)
		in, through := &s.st[i], r.acks[k]
		if !g.on(widenedHome) { // the controller goes by the incoming store's own word
			through, _ = in.log.match(&home.log)
		}
		ok = ok && in.epoch == s.cur && g.follows(s, i, r) &&
			(through >= home.log.applied || !g.on(widenedLevel)) && (in.log.complete() || !g.on(widenedComplete))
	}
	return ok
}

// switchSets makes two records in one entry: isolated, and a plan that has the next set in place.
func (g *Gen) switchSets(r *Slot) {
	t := g.fork()
	g.isolate(t, false)
	o := g.move(t, catchingUp)
	if g.on(switchWhole) {
		t.slot[t.cur-1] = Slot{} // No store is given the first.
	}
	o.source, o.next, o.nsbs = r.next, r.next, r.nsbs
	o.switched, o.oldHome = true, r.home.id
	if g.cuts {
		o.switchedIn = t.cur
	}
	if g.on(switchSet) {
		o.home, o.standbys = r.next, r.nsbs
	}
	g.noteServed(t)
	g.emit("ctl: switches, epoch %d, home s%d", int(t.cur), int(r.next.id))
	g.backUp()
}

// serveSwitched lists the steps that store i, a switched plan's home, has besides those of any next home.
func (g *Gen) serveSwitched(i int, r *Slot) {
	me := &g.s.st[i]
	if !r.leaseOver {
		t, what := g.fork(), "s%d is released by the old home, epoch %d"
		if g.s.st[r.oldHome].epoch < me.epoch {
			g.waitOut(t, i)
			what = "s%d waits out its promise to the old home, epoch %d"
		}
		t.slot[me.epoch].leaseOver = true
		t.heard.leaseOver = t.heard.leaseOver || me.epoch == t.cur
		g.emit(what, i, int(me.epoch))
	}
	free := (r.leaseOver || !g.on(switchWaits)) && g.on(switchServes)
	if p := me.log.applied + 1; free && r.marker != 0 && me.log.has(p) && min(me.dur, g.acked(r)) >= max(p, r.marker) {
		g.commit(i, r, p)
	}
}

// leaseSwitched has store i take or give a lease under a switched plan.
func (g *Gen) leaseSwitched(s *State, i int, r *Slot) {
	if g.is(s, i, r.next, bootPlan) {
		s.st[i].lease |= 1 << s.st[i].epoch
	} else if g.follows(s, i, r) {
		s.grant(i)
	}
}

// readsSwitched says whether store i, given a lease, would answer a read under a switched plan.
func (g *Gen) readsSwitched(s *State, i int) bool {
	me := &s.st[i]
	r := &s.slot[me.epoch]
	return r.switched && r.marker != 0 && g.is(s, i, r.next, bootPlan) && (me.log.applied >= r.marker || !g.on(switchRead))
}

// waitWholeLease has store i, a log source that is not a verified member, wait for as long as any lease lasts: since it started,
// or if it is no member, since they all sealed. The home from before a switch may not have, and its leases are forgotten.
func (g *Gen) waitWholeLease(t *State, i int) {
	switch members := t.slot[t.st[i].epoch].members(); {
	case g.moves == 0 || members.names(t.proc(i)):
	case members.has(i) && g.on(restartWaits):
		t.granted[i] = 0
	case !members.has(i) && g.on(outsiderWaits):
		for _, p := range members.all() {
			t.granted[p.id], t.st[p.id].promise = 0, 0
		}
	}
}
