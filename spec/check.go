package main

import "slices"

// settle sends all that each store may now send.
func (g *Gen) settle(s *State) {
	var leases uint32
	for i := range g.stores {
		me := &s.st[i]
		r := &s.slot[me.epoch]
		now := me.epoch == s.cur
		switch {
		case r.active() && g.is(s, i, r.home, bootHome):
			r.pub, r.pubSent = me.log, true
			me.lease |= 1 << me.epoch
			s.heard.homeOpen = s.heard.homeOpen || now && r.state == open
		case r.active() && g.follows(s, i, r):
			s.grant(i)
			if now && r.state == open && me.log.complete() {
				s.heard.complete |= 1 << r.standbys.index(i)
			}
		case r.state == catchingUp && g.is(s, i, r.next, bootPlan):
			if r.marker != 0 || !g.on(markerFirst) {
				r.pub, r.pubSent = me.log, true
			}
			s.heard.homeMarker = s.heard.homeMarker || now && r.marker != 0 && me.dur >= r.marker && me.log.same(&r.pub, r.marker)
		case r.state == catchingUp && now && r.marker != 0 && g.follows(s, i, r):
			synced := me.dur >= r.marker || !g.on(followerSync)
			if synced && (g.on(marker) || me.log.n == r.marker) && me.log.same(&r.pub, r.marker) {
				s.heard.standbyMarker |= 1 << r.nsbs.index(i)
			}
		}
		if r.switched {
			g.leaseSwitched(s, i, r)
		}
		leases |= me.lease
	}
	g.acknowledge(s)
	s.heard.widened = s.heard.widened || g.maySwitch(s)
	for i := range g.stores {
		g.pass(s, i)
	}
	g.forget(s, leases)
}

// grant has store i give a lease in its epoch.
func (s *State) grant(i int) {
	s.st[i].promise |= 1 << s.st[i].epoch
	s.granted[i] |= 1 << s.st[i].epoch
}

// acknowledge has each standby and next standby say how much of its sender's log it
// has. That counts in the same pair's later epochs too.
func (g *Gen) acknowledge(s *State) {
	var term, opened uint8
	var acks [maxProcs]uint8
	for e := uint8(1); e <= s.cur; e++ {
		r := &s.slot[e]
		if r.state == 0 || r.state == isolated && g.on(ackTerm) {
			continue
		}
		sending := r.active() && r.pubSent
		if r.state == catchingUp {
			sending = r.marker != 0 && (r.pub.n > r.marker || g.joint || r.switched)
		}
		carries := r.term(e) == term && g.on(marker) || !g.on(ackTerm)
		for k := range r.acks {
			if carries && (!r.incoming(k) || !g.on(incomingAckAfresh)) {
				r.acks[k] = max(r.acks[k], acks[k])
			}
		}
		if r.term(e) == term {
			r.opened |= opened
		}
		for k, p := range r.standbys.all() {
			if r.active() && s.st[p.id].epoch == e && g.is(s, int(p.id), p, bootStandby) {
				r.opened |= 1 << k
			}
		}
		followers := r.followers()
		for k, p := range followers.all() {
			if sb := &s.st[p.id]; sending && g.is(s, int(p.id), p, r.bootRule(k)) && (sb.epoch == e || sb.epoch > e && (g.overtaken(s, int(p.id), e) || r.active() && !g.on(fence))) {
				matched, _ := sb.log.match(&r.pub)
				r.acks[k] = max(r.acks[k], matched)
			}
		}
		term, acks, opened = r.term(e), r.acks, r.opened
	}
}

// forget drops what can no longer matter, so that states which differ only in that are one.
func (g *Gen) forget(s *State, leases uint32) {
	kept := s.cur
	if g.mayLeap(s) {
		kept = g.oldestToLeapFrom(s)
	} else {
		s.blank, s.aged = 0, 0
	}
	if s.rival.from < kept {
		s.rival = Rival{}
	}
	for e := uint8(1); e <= s.cur; e++ {
		r := &s.slot[e]
		if r.state == 0 {
			continue
		}
		can := func(p Proc, rule Rule) bool { return s.st[p.id].epoch <= e && g.is(s, int(p.id), p, rule) }
		live := e >= kept
		if followers := r.followers(); r.active() || r.state == catchingUp {
			for k, p := range followers.all() {
				live = live || can(p, r.bootRule(k))
			}
		}
		switch {
		case r.active() || r.state == promoted:
			live = live || can(r.home, bootHome)
		case r.state == catchingUp:
			members := r.members()
			live = live || can(r.next, bootPlan) || g.joint && r.marker != 0 && slices.ContainsFunc(members.all(), func(p Proc) bool { return can(p, jointVerified) })
		}
		if !live {
			*r = Slot{}
		} else if (r.active() || r.switched) && can(r.home, bootHome) {
			leases |= 1 << e
		}
	}
	for i := range g.stores {
		me := &s.st[i]
		me.promise &= leases
		s.granted[i] &= leases
		for me.epoch > 0 && s.slot[me.epoch].state == 0 && s.slot[me.epoch-1].state == 0 {
			me.epoch--
		}
	}
}

// reads says whether store i could answer a read now.
func (g *Gen) reads(s *State, i int) bool {
	return (g.serves(s, i) || g.readsSwitched(s, i)) && (g.leased(s, i) || !g.on(readLease)) || g.readsJointly(s, i)
}

// checkVerified asks each verified member for all that is committed. Any may be the log source, so this shows a loss a whole failover sooner.
func (s *State) checkVerified(r *Slot) {
	members := r.members()
	for _, p := range members.all() {
		if me := &s.st[p.id]; me.boot == p.boot && !me.log.covers(s.truth.last()) {
			s.fail(memberLacks)
		}
	}
}

// check tests the invariants that are not tied to one step.
func (g *Gen) check(s *State) {
	r := &s.slot[s.cur]
	var held uint8
	s.seen |= s.acked
	for i := range g.stores {
		me := &s.st[i]
		held |= me.log.writes(me.dur)
		if g.reads(s, i) {
			got := me.log.writes(me.log.applied)
			if s.seen&^got != 0 {
				s.fail(staleRead)
			}
			s.seen |= got
		}
	}
	if h := &s.st[r.home.id]; (r.active() || r.state == promoted || r.switched && r.marker != 0) && g.is(s, int(r.home.id), r.home, bootHome) {
		if s.acked&^h.log.writes(h.log.n) != 0 {
			s.bad = lostAck
		} else if s.truth.n > h.log.n || h.log.complete() && h.log.e[s.truth.n] != s.truth.e[s.truth.n] {
			s.fail(appliedDropped)
		}
	}
	if s.leaps > 0 || s.forces > 0 {
		s.checkVerified(r)
	}
	if g.tearsCut(s) {
		s.fail(tornCut)
	}
	if g.losesBoth() || s.forces > 0 {
		return // data may be gone; the cell need only refuse to open
	}
	if s.acked&^held != 0 {
		s.bad = lostAck
	}
	// If every store came back and reported now, could the controller make a plan that finishes?
	var rep [maxStores]Report
	members := r.members()
	for _, p := range members.all() {
		rep[p.id] = g.report(s, int(p.id))
	}
	ws, n := g.logSources(r, &rep, s.truth.n)
	for _, w := range ws[:n] {
		if g.reached(s, w.id) || g.bridged(s, w.id) || s.st[w.id].log.beneath > r.base && g.chained(s, &s.st[w.id].log) || slices.ContainsFunc(members.all(), func(p Proc) bool { return g.relays(s, w, p.id) }) {
			return
		}
	}
	s.fail(stuck)
}
