package main

import "slices"

// move is the compare-and-set: the next epoch, in the given state.
func (g *Gen) move(t *State, state uint8) *Slot { return g.moveFrom(t, &t.slot[t.cur], state) }

func (g *Gen) moveFrom(t *State, r *Slot, state uint8) *Slot {
	t.cur++
	t.slot[t.cur] = Slot{state: state, home: r.home, standbys: r.standbys, pairMarker: r.pairMarker, base: r.base, holders: r.holders, switchedIn: r.switchedIn, forced: r.forced, unbacked: r.unbacked}
	t.heard = Heard{widened: t.heard.widened && !g.on(widenedFresh)}
	if g.on(freshReports) {
		t.rep = [maxStores]Report{}
	}
	return &t.slot[t.cur]
}

// isolate seals the cell. The controller has heard either the latest commit position, or none.
func (g *Gen) isolate(t *State, heard bool) { g.isolateFrom(t, &t.slot[t.cur], heard) }

func (g *Gen) isolateFrom(t *State, was *Slot, heard bool) {
	r := g.moveFrom(t, was, isolated)
	if was.state == serving {
		if all := was.followers(); !g.on(incomingNoSource) && all.n < maxProcs {
			r.standbys = all
		}
		r.base = uint8(r.pairMarker)
	}
	if heard && r.served() {
		r.base = max(r.base, t.truth.n)
	}
	g.releaseHolders(t, r)
}

// served says whether the record's pair is the last that served.
func (r *Slot) served() bool {
	return r.state == serving || r.pairMarker != 0 && r.base >= uint8(r.pairMarker)
}

// logSources lists the members that the log source rule allows, given a position known to be committed.
func (g *Gen) logSources(r *Slot, rep *[maxStores]Report, committed uint8) (ws [maxStores]Proc, n int) {
	members := r.members()
	for _, p := range members.all() {
		a := rep[p.id]
		verified := a.boot == p.boot || !g.on(bootVerified)
		best := a.sent && !verified && r.forced == 0 && g.outlasts(p, members, rep)
		floor := uint8(a.last) >= committed || !g.on(reachFloor)
		if a.sent && (verified || best && floor && (a.last >= r.pairMarker || !g.on(reachMarker))) {
			ws[n] = Proc{p.id, a.boot}
			n++
		} else if !a.sent && !g.calm && p.boot != noBoot { // a plan need not wait for the report
			ws[n] = p
			n++
		}
	}
	return
}

// outlasts says whether the other members have all reported, and none has a better claim than p.
func (g *Gen) outlasts(p Proc, members Procs, rep *[maxStores]Report) bool {
	a, reports := rep[p.id], uint8(1)
	for _, o := range members.all() {
		b := rep[o.id]
		if o == p || !b.sent {
			continue
		}
		greater := a.last >= b.last || !g.on(greaterLast)
		if !g.on(epochFirst) {
			greater = uint8(a.last) >= uint8(b.last)
		}
		if b.vouches(o) || !greater {
			return false
		}
		reports++
	}
	return reports == members.n || reports == 2 && !g.on(eachReport) || !g.on(bothReport)
}

// vouches says whether a member's report rules out every other log: it is verified, and has not stood down.
func (x Report) vouches(member Proc) bool { return x.boot == member.boot && !x.stoodDown }

// withLaterCopies adds, to the log sources of members that have all restarted, the other sealed copies whose logs go on from theirs.
// The controller may not hear of those, except under old-both, where the latest must be taken.
func (g *Gen) withLaterCopies(s *State, ws [maxStores]Proc, n int) ([maxStores]Proc, int) {
	r := &s.slot[s.cur]
	if n == 0 || r.forced != 0 || !g.on(laterCopy) {
		return ws, n
	}
	members, last := r.members(), uint16(0)
	for _, p := range members.all() {
		if x := s.rep[p.id]; !x.sent || x.vouches(p) {
			return ws, n
		}
		last = max(last, s.rep[p.id].last)
	}
	end := last
	for i, c := range s.st[:g.stores] {
		switch p := (Proc{uint8(i), c.boot}); {
		case members.has(i) || g.endOf(r, &c.log) <= last || !c.log.covers(end):
		case g.opt(oldBoth) && c.epoch != s.cur:
			return ws, 0
		case g.opt(oldBoth):
			ws[0], n, last = p, 1, g.endOf(r, &c.log)
		case c.epoch == s.cur && c.dur == c.log.n && g.reached(s, p.id):
			ws[n] = p
			n++
		}
	}
	return ws, n
}

// reaches says whether c is complete, and its log meets w's.
func reaches(c, w *Log) bool {
	_, met := c.match(w)
	return met && c.complete()
}

// reached says whether any complete copy reaches store w's log.
func (g *Gen) reached(s *State, w uint8) bool {
	return slices.ContainsFunc(s.st[:g.stores], func(c Store) bool { return reaches(&c.log, &s.st[w].log) })
}

// relays says whether store a, by copying the log source's log, would become a log source that
// a complete copy reaches. It must be the source's partner, and the source must have restarted or stood down.
func (g *Gen) relays(s *State, source Proc, a uint8) bool {
	r, from, via := &s.slot[s.cur], &s.st[source.id].log, s.st[a].log
	partner := a != source.id && r.members().has(int(a))
	p, met := via.match(from)
	verified := r.members().names(source) && s.st[source.id].stoodDown == 0
	if !g.on(relay) || !partner || verified || !met {
		return false
	}
	clear(via.e[p+1:])
	copy(via.e[p+1:], from.e[p+1:from.n+1])
	via.n = from.n
	return slices.ContainsFunc(s.st[:g.stores], func(c Store) bool { return reaches(&c.log, &via) })
}

// controller lists the moves. It may isolate the cell at any moment.
func (g *Gen) controller() {
	s := g.s
	r := &s.slot[s.cur]
	if int(s.cur) >= g.epochs {
		return
	}
	if !g.calm && int(s.isolations) < g.isolations && r.state != isolated {
		for _, heard := range [...]bool{true, false} {
			if heard || r.served() && s.truth.n > max(r.base, uint8(r.pairMarker)) {
				t := g.fork()
				t.isolations++
				g.isolate(t, heard)
				g.emit("ctl: isolated, epoch %d, base %d", int(t.cur), int(t.slot[t.cur].base))
			}
		}
	}
	if !g.calm && int(s.bumps) < g.bumps && r.active() {
		t := g.fork()
		t.bumps++
		g.move(t, r.state)
		g.emit("ctl: change of spare, epoch %d, home s%d", int(t.cur), int(r.home.id))
	}
	if g.mayLeap(s) {
		g.listLeaps()
	}
	switch h := s.heard; r.state {
	case serving:
		g.plannedMoves(r)
	case isolated:
		g.plans(r)
		g.unheardPlans(r)
		if !g.calm && int(s.forces) < g.forces {
			g.listForces(r)
		}
	case catchingUp:
		if r.forced == s.cur {
			return
		}
		if next := &s.st[r.next.id].log; g.calm && !next.complete() && r.srcSent && next.last() == r.src.last() && !g.bridges(next, &r.src) {
			g.isolate(g.fork(), true)
			g.emit("ctl: isolated, epoch %d, as s%d has relayed the log", int(s.cur+1), int(r.next.id))
		}
		if (h.homeMarker || !g.on(homeMarker)) && (g.heardAll(h.standbyMarker, r.nsbs, eachMarker) || !g.on(standbyMarker)) && h.leaseOver && !g.disproved(r) {
			t := g.fork()
			o := g.move(t, promoted)
			g.notePair(o, r)
			o.switchedIn, o.forced, o.unbacked = 0, 0, 0
			o.home, o.standbys, o.pairMarker = r.next, r.nsbs, uint16(s.cur)<<8|uint16(r.marker)
			if !g.on(marker) {
				o.pairMarker = r.pub.last()
			}
			g.emit("ctl: promoted, epoch %d, home s%d", int(t.cur), int(o.home.id))
			g.backUp()
		}
	case promoted:
		g.move(g.fork(), open)
		g.emit("ctl: open, epoch %d, home s%d", int(s.cur+1), int(r.home.id))
	case open:
		// It is the home that tells of its standbys.
		if (h.homeOpen || !g.on(promotionOnBoth)) && g.heardAll(h.complete, r.standbys, eachComplete) || !g.on(servingComplete) {
			t := g.fork()
			o := g.move(t, serving)
			o.base, o.holders = 0, 0
			if g.refill && t.paired(r) {
				t.disks, t.spoilt, t.badDisks, t.blank, t.aged = 0, 0, 0, 0, 0
			}
			g.noteServed(t)
			g.emit("ctl: serving, epoch %d, home s%d", int(t.cur), int(r.home.id))
		}
	}
}

// plans lists every plan for an isolated cell, or once the faults have stopped, those that can finish.
func (g *Gen) plans(r *Slot) {
	s := g.s
	committed := r.base // the least that it knows
	if g.opt(oldBoth) {
		committed = s.truth.n
	}
	ws, n := g.logSources(r, &s.rep, committed)
	ws, n = g.withLaterCopies(s, ws, n)
	ws, n = g.withChain(s, ws, n)
	for _, w := range ws[:n] {
		for a := range g.stores {
			useful := !g.calm || reaches(&s.st[a].log, &s.st[w.id].log) || n == 1 && !g.reached(s, w.id) && g.relays(s, w, uint8(a)) ||
				g.isNextLink(s, ws[:n], w, a) || g.bridges(&s.st[a].log, &s.st[w.id].log)
			if !useful || g.calm && (g.cut>>a&1 != 0 || s.st[a].epoch != s.cur) {
				continue
			}
			for standbys := range g.standbysFor(a) {
				o := g.move(g.fork(), catchingUp)
				o.source, o.next, o.nsbs = w, s.proc(a), standbys
				if unvouched(r, &s.rep) {
					o.noteUnbacked(g.t.cur)
				}
				if !g.on(pairAtPromoted) {
					o.home, o.standbys = o.next, o.nsbs
				}
				g.emit("ctl: catching up, source s%d, next home and standby "+standbys.format(), int(w.id), standbys.digits(a))
			}
		}
	}
}
