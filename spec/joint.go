package main

// A plan that the controller does not finish serves jointly: its next home commits what is on the disks of
// both the pair and the next pair. Whether or not the promotion has been agreed, any later log source is one of those.

// members visits those of the pair whose answers the next home needs.
func (g *Gen) members(r *Slot, visit func(k int, p Proc)) {
	members := r.members()
	for k, p := range members.all() {
		if p != r.next && g.on([...]Rule{jointHome, jointStandby, jointEach}[k]) {
			visit(k, p)
		}
	}
}

func (g *Gen) mayServeJointly(r *Slot) bool {
	return g.joint && r.state == catchingUp && r.marker != 0 && r.forced == 0
}

// settledJointly says whether a plan may trim and feed a spare, if the bounds allow any trim.
func (g *Gen) settledJointly(r *Slot) bool {
	return g.trims > 0 && g.mayServeJointly(r) && r.pub.applied >= r.marker && (r.served() || !g.on(jointServed))
}

// serveJointly lists the steps that store i has in a plan whose marker has been appended, besides its usual ones.
func (g *Gen) serveJointly(i int, r *Slot) {
	s := g.s
	me := &s.st[i]
	through := min(me.dur, g.acked(r))
	if !g.on(jointNext) {
		through = me.dur
	}
	g.members(r, func(k int, p Proc) {
		through = min(through, r.backed[k])
		if !g.is(s, i, p, jointVerified) {
			return
		}
		if !g.follows(s, i, r) {
			g.follow(i, &r.pub)
		}
		if matched, _ := me.log.match(&r.pub); matched >= r.marker && matched > r.backed[k] && matched <= me.dur {
			g.fork().slot[me.epoch].backed[k] = matched
			g.passCut(&g.t, i, r)
			g.emit("s%d backs the next home through %d", i, int(matched))
		}
	})
	if p := me.log.applied + 1; g.is(s, i, r.next, bootPlan) && through >= max(p, r.marker) && me.log.has(p) {
		t := g.fork()
		t.apply(i, p)
		g.noteSent(t, i, p)
		t.answer(i, p)
		g.emit("s%d commits and answers entry %d jointly", i, int(p))
	}
}

// readsJointly says whether store i could answer a read that arrives now. It has no lease, so all the others must answer a probe.
func (g *Gen) readsJointly(s *State, i int) bool {
	me := &s.st[i]
	r := &s.slot[me.epoch]
	answers := func(p Proc, rule Rule) bool { return s.st[p.id].epoch <= me.epoch && g.is(s, int(p.id), p, rule) }
	ok := g.mayServeJointly(r) && me.log.applied >= r.marker && g.is(s, i, r.next, bootPlan)
	for _, p := range r.nsbs.all() {
		ok = ok && answers(p, bootPlan)
	}
	g.members(r, func(_ int, p Proc) { ok = ok && (answers(p, jointVerified) || !g.on(jointRead)) })
	return ok
}
