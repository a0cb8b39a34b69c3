package main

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
		case r.active() && g.is(s, i, r.standby, bootStandby):
			me.promise |= 1 << me.epoch
			s.granted |= 1 << me.epoch
			s.heard.complete = s.heard.complete || now && r.state == open && me.log.complete()
		case r.state == catchingUp && g.is(s, i, r.next, bootPlan):
			if r.marker != 0 || !g.on(markerFirst) {
				r.pub, r.pubSent = me.log, true
			}
			s.heard.homeMarker = s.heard.homeMarker || now && r.marker != 0 && me.dur >= r.marker && me.log.same(&r.pub, r.marker)
		case r.state == catchingUp && now && r.marker != 0 && g.is(s, i, r.nsb, bootPlan):
			synced := me.dur >= r.marker || !g.on(followerSync)
			s.heard.standbyMarker = s.heard.standbyMarker || synced && (g.on(marker) || me.log.n == r.marker) && me.log.same(&r.pub, r.marker)
		}
		leases |= me.lease
	}
	g.acknowledge(s)
	for i := range g.stores {
		g.pass(s, i)
	}
	g.forget(s, leases)
}

// acknowledge has each standby and next standby say how much of its sender's log it
// has. That counts in the same pair's later epochs too.
func (g *Gen) acknowledge(s *State) {
	var term, ack uint8
	for e := uint8(1); e <= s.cur; e++ {
		r := &s.slot[e]
		if r.state == 0 || r.state == isolated && g.on(ackTerm) {
			continue
		}
		p, rule, sending := r.standby, bootStandby, r.active() && r.pubSent
		if r.state == catchingUp {
			p, rule, sending = r.nsb, bootPlan, r.marker != 0 && (r.pub.n > r.marker || g.joint)
		}
		if sb := &s.st[p.id]; sending && g.is(s, int(p.id), p, rule) && (sb.epoch == e || sb.epoch > e && r.active() && !g.on(fence)) {
			matched, _ := sb.log.match(&r.pub)
			r.ack = max(r.ack, matched)
		}
		if r.term(e) == term && g.on(marker) || !g.on(ackTerm) {
			r.ack = max(r.ack, ack)
		}
		term, ack = r.term(e), r.ack
	}
}

// forget drops what can no longer matter, so that states which differ only in that are one.
func (g *Gen) forget(s *State, leases uint32) {
	for e := uint8(1); e <= s.cur; e++ {
		r := &s.slot[e]
		if r.state == 0 {
			continue
		}
		can := func(p Proc, rule Rule) bool { return s.st[p.id].epoch <= e && g.is(s, int(p.id), p, rule) }
		live := e == s.cur
		switch {
		case r.active():
			live = live || can(r.home, bootHome) || can(r.standby, bootStandby)
		case r.state == promoted:
			live = live || can(r.home, bootHome)
		case r.state == catchingUp:
			live = live || can(r.next, bootPlan) || can(r.nsb, bootPlan) || g.joint && r.marker != 0 && (can(r.home, jointVerified) || can(r.standby, jointVerified))
		}
		if !live {
			*r = Slot{}
		} else if r.active() && can(r.home, bootHome) {
			leases |= 1 << e
		}
	}
	s.granted &= leases
	for i := range g.stores {
		me := &s.st[i]
		me.promise &= leases
		for me.epoch > 0 && s.slot[me.epoch].state == 0 && s.slot[me.epoch-1].state == 0 {
			me.epoch--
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
		if g.serves(s, i) && (me.lease&s.granted != 0 || !g.on(readLease)) || g.readsJointly(s, i) { // it could answer a read now
			got := me.log.writes(me.log.applied)
			if s.seen&^got != 0 {
				s.fail(staleRead)
			}
			s.seen |= got
		}
	}
	if h := &s.st[r.home.id]; (r.active() || r.state == promoted) && g.is(s, int(r.home.id), r.home, bootHome) {
		if s.acked&^h.log.writes(h.log.n) != 0 {
			s.bad = lostAck
		} else if s.truth.n > h.log.n || h.log.complete() && h.log.e[s.truth.n] != s.truth.e[s.truth.n] {
			s.fail(appliedDropped)
		}
	}
	if g.opt(wipeBoth | oldBoth) {
		return // data is gone; the cell need only refuse to open
	}
	if s.acked&^held != 0 {
		s.bad = lostAck
	}
	// If every store came back and reported now, could the controller make a plan that finishes?
	var rep [maxStores]Report
	rep[r.home.id], rep[r.standby.id] = g.report(s, int(r.home.id)), g.report(s, int(r.standby.id))
	ws, n := g.logSources(r, &rep, s.truth.n)
	for _, w := range ws[:n] {
		if g.reached(s, w.id) || g.relays(s, w, r.home.id) || g.relays(s, w, r.standby.id) {
			return
		}
	}
	s.fail(stuck)
}
