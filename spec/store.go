package main

// learn has store i take the record of epoch e.
func (g *Gen) learn(i int, e uint8) {
	t := g.fork()
	me := &t.st[i]
	was, r := &t.slot[me.epoch], &t.slot[e]
	keepsPair := was.active() && r.active() && was.pairMarker == r.pairMarker
	opens := was.state == catchingUp && r.active() && r.term(e) == me.epoch
	seals := !keepsPair && !opens && (r.state == isolated || g.on(sealOnSkip))
	for w := range t.waiter {
		if x := &t.waiter[w]; x.pos != 0 && int(x.store) == i && (seals || keepsPair && !g.on(bumpKeepsWrites)) {
			if keepsPair || !g.on(unknownOnSeal) {
				t.never |= 1 << w // the client is told "stale epoch"
			}
			x.store, x.pos = 0, 0
		}
	}
	if seals && g.on(leaseEndsAtSeal) {
		me.lease = 0
	}
	if keepsPair && !g.on(promiseSurvives) {
		me.promise = 0
	}
	g.noteUnsaved(t, i, r)
	me.epoch, me.haltedUntil = e, 0
	g.dropHeld(t, i)
	g.enter(t, i)
	g.emit("s%d learns epoch %d", i, int(e))
}

// enter is what store i does on taking up a record, after learning it or after a restart.
func (g *Gen) enter(t *State, i int) {
	l, r := &t.st[i].log, &t.slot[t.st[i].epoch]
	if r.state == catchingUp && g.is(t, i, r.source, bootSource) {
		r.src, r.srcSent = *l, true
	}
	if r.marker != 0 && g.is(t, i, r.next, bootPlan) && !l.same(&r.pub, r.marker) {
		r.marker = 0 // only without boot-plan: it lost its marker, and starts again
	}
}

// waitOut lets time pass until store i's promises have run out. Nothing else ends a lease.
func (g *Gen) waitOut(t *State, i int) {
	t.granted[i] &^= t.st[i].promise
	t.st[i].promise = 0
	g.waitWholeLease(t, i)
}

func (g *Gen) report(s *State, i int) Report {
	r := &s.slot[s.cur]
	if p := (Proc{uint8(i), s.st[i].boot}); r.members().names(p) && s.st[i].stoodDown == 0 {
		return Report{boot: p.boot, sent: true}
	}
	return Report{g.endOf(r, &s.st[i].log), s.st[i].boot, true, s.st[i].stoodDown != 0}
}

// store lists the steps of store i.
func (g *Gen) store(i int) {
	s := g.s
	me := &s.st[i]
	l := &me.log
	r := &s.slot[me.epoch]
	member := r.members().has(i)

	for e := max(me.epoch+1, me.haltedUntil); e <= s.cur; e++ {
		if s.slot[e].state != 0 {
			g.learn(i, e)
		}
	}
	if p := me.passed(); me.dur < p {
		g.fork().st[i].dur = p
		g.emit("s%d syncs through %d", i, int(p))
	}
	for e := uint8(1); e < me.epoch; e++ {
		if o := &s.slot[e]; g.overtaken(s, i, e) && o.marker != 0 {
			g.follow(i, &o.pub)
		}
	}
	if !g.on(fence) {
		for e := uint8(1); e < me.epoch; e++ {
			if o := &s.slot[e]; o.active() && o.pubSent && g.follows(s, i, o) {
				g.follow(i, &o.pub)
			}
		}
	}
	if g.mayCommit(r) && g.is(s, i, r.home, bootHome) && l.applied < uint8(r.pairMarker) && l.has(l.applied+1) {
		g.fork().apply(i, uint8(r.pairMarker))
		g.emit("s%d applies the marker at %d", i, int(uint8(r.pairMarker)))
	}
	if r.state == catchingUp && !r.switched && me.epoch == s.cur && !s.heard.leaseOver && g.is(s, i, r.source, bootSource) {
		t := g.fork()
		if g.on(leaseWait) {
			g.waitOut(t, i)
		}
		t.heard.leaseOver = true
		g.emit("s%d says its promise has run out, epoch %d", i, int(me.epoch))
	}
	if g.cuts {
		g.standStill(i, r)
	}
	g.act(i, r, member)
}

// mayCommit says whether a record's set may commit by itself. All of them must hold its promotion, so that
// neither one bad disk nor one missing store can hide from a leap a set that has had an effect.
func (g *Gen) mayCommit(r *Slot) bool {
	if !g.on(promotionOnBoth) {
		return r.state == promoted || r.active()
	}
	return r.active() && r.opened == 1<<r.standbys.n-1
}

// overtaken says whether store i, a standby that has heard of the opening, still takes what was sent in the plan of epoch e.
func (g *Gen) overtaken(s *State, i int, e uint8) bool {
	now := s.st[i].epoch
	r, plan := &s.slot[now], &s.slot[e]
	return plan.state == catchingUp && !plan.switched && r.active() && g.follows(s, i, r) && (r.term(now) == e || !g.on(planTerm))
}

// act lists the steps that store i's record gives it.
func (g *Gen) act(i int, r *Slot, member bool) {
	s := g.s
	me := &s.st[i]
	l := &me.log
	switch {
	case r.state == isolated:
		if x := g.report(s, i); member && me.epoch == s.cur && x != s.rep[i] {
			t := g.fork()
			t.rep[i], t.heard.ends[i] = x, 0
			g.emit("s%d reports sealed in epoch %d", i, int(me.epoch))
		}
		g.reportEnd(i)
	case r.state == catchingUp && g.is(s, i, r.next, bootPlan):
		g.nextHome(i, r)
	case r.state == catchingUp && g.follows(s, i, r):
		g.nextStandby(i, r)
	case g.serves(s, i):
		g.home(i, r)
	case r.active() && r.pubSent && g.follows(s, i, r):
		g.follow(i, &r.pub)
		g.fillGap(i, &r.pub, r.base)
	case (r.active() || g.settled(r)) && r.pubSent && !member:
		g.spare(i, r)
	}
	if g.mayServeJointly(r) {
		g.serveJointly(i, r)
	}
	if r.switched && g.is(s, i, r.next, bootPlan) {
		g.serveSwitched(i, r)
	}
	g.trim(i, r)
	incoming := r.widened() && r.followers().has(i) && g.on(incomingKeeps)
	if !member && !incoming && l.n > 0 && !g.calm && (r.state == serving || r.state == open && !g.on(keepCopies)) {
		t := g.fork()
		t.st[i].log, t.st[i].dur = Log{}, 0
		g.emit("s%d deletes its copy in epoch %d", i, int(me.epoch))
	}
}

// write has store i, the home or a next home that has appended its marker, append a write.
func (g *Gen) write(i int, r *Slot) {
	s := g.s
	me := &s.st[i]
	l := &me.log
	if int(s.writes) < g.writes && l.n < maxLog {
		t := g.fork()
		t.writes++
		w := t.writes
		for j := range g.stores {
			if o := &t.st[j].log; o.n > l.n && o.e[l.n+1]>>3 == me.epoch {
				t.fail(twoWriters) // one (epoch, position) given out twice
			}
			if j != i && t.st[j].epoch == me.epoch && g.serves(t, j) {
				t.fail(twoWriters)
			}
		}
		t.st[i].log.push(me.epoch<<3 | w)
		if g.held {
			t.unchecked |= 1 << w
		}
		if g.held && g.on(standbyFirst) {
			t.st[i].held++
		}
		t.waiter[w].store, t.waiter[w].pos = uint8(i), l.n+1
		if latest := s.slot[s.cur].pairMarker; r.pairMarker != latest && r.term(me.epoch) != uint8(latest>>8) {
			t.never |= 1 << w // taken for a pair that a later one has replaced
		}
		if s.slot[s.cur].switched && me.epoch < s.cur && !g.on(switchUnpromoted) {
			t.never |= 1 << w // likewise, if the switch itself is called the promotion
		}
		g.emit("s%d appends write %d", i, int(w))
	}
}

func (g *Gen) home(i int, r *Slot) {
	s := g.s
	me := &s.st[i]
	l := &me.log
	g.write(i, r)
	g.dispute(i, r)
	if p := l.applied + 1; g.mayCommit(r) && l.has(p) && (p <= me.dur || !g.on(homeSync)) && (p <= g.acked(r) || !g.on(standbyAck)) {
		g.commit(i, r, p)
	}
}

// commit has store i, the record's home, apply and acknowledge the entry at p.
func (g *Gen) commit(i int, r *Slot, p uint8) {
	t := g.fork()
	t.apply(i, p)
	g.noteSent(t, i, p)
	unsynced := t.st[i].dur < p
	for _, x := range r.standbys.all() {
		sb := &t.st[x.id]
		unsynced = unsynced || sb.epoch == t.st[i].epoch && t.disks == 0 && sb.boot == x.boot && sb.dur < p
	}
	if t.answer(i, p) && unsynced {
		t.fail(notDurable)
	}
	g.emit("s%d commits and answers entry %d", i, int(p))
}

// answer has store i acknowledge the write at position p, and says whether a caller was waiting for it.
func (t *State) answer(i int, p uint8) (answered bool) {
	for w := range t.waiter {
		if x := &t.waiter[w]; x.pos == p && int(x.store) == i {
			x.store, x.pos = 0, 0
			t.acked |= 1 << w
			answered = true
		}
	}
	return answered
}
