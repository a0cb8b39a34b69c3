package main

// With -forces an operator may start a plan from any complete copy. Its promotion may lose writes, so the model stops
// short of that. It shows that no earlier home is left, and that a force which comes to nothing has cost nothing:
// a member that is still verified has every acknowledged write.

// listForces lists the forced plans for an isolated cell. One sealed member, whose promises have run out, is their fence.
func (g *Gen) listForces(r *Slot) {
	s, members := g.s, r.members()
	for _, p := range members.all() {
		if x := s.rep[p.id]; !s.heard.leaseOver && x.boot == twinBoot && g.fences(p, x) {
			t := g.fork()
			if s.proc(int(p.id)) != p {
				t.granted[p.id] = 0
			}
			t.heard.leaseOver = true
			g.emit("s%d's new machine is the fence for a force in epoch %d", int(p.id), int(s.cur))
		}
		if !s.heard.leaseOver && s.st[p.id].epoch == s.cur {
			t := g.fork()
			if g.on(forceLease) {
				g.waitOut(t, int(p.id))
				t.granted[p.id] = 0 // A process begins with a promise as long as any that the last one made.
			}
			t.heard.leaseOver = true
			g.emit("s%d is the fence for a force in epoch %d", int(p.id), int(s.cur))
		}
	}
	for a := range g.stores {
		if home := &s.st[a]; s.heard.leaseOver && home.epoch == s.cur && home.log.complete() {
			for standbys := range g.standbysFor(a) {
				g.force(a, standbys)
			}
		}
	}
}

// fences says whether a sealed report shows that a member's process acts no more. It must be from that
// process, unless the operator gives a true word that the process has ended.
func (g *Gen) fences(member Proc, x Report) bool {
	return x.boot == member.boot || g.s.proc(int(member.id)) != member || !g.on(forceFence)
}

func (g *Gen) force(home int, standbys Procs) {
	s := g.s
	for _, p := range standbys.all() {
		// The code discards a copy that has applied what the force lacks, which is a bad disk here.
		if matched, _ := s.st[p.id].log.match(&s.st[home].log); s.st[p.id].epoch != s.cur || matched < s.st[p.id].log.applied {
			return
		}
	}
	t := g.fork()
	t.forces++
	o := g.move(t, catchingUp)
	o.source, o.next, o.nsbs, o.forced = s.proc(home), s.proc(home), standbys, t.cur
	joining := storesOf(o.next, standbys)
	if !g.on(eachUnverified) {
		joining = storesOf(o.next, procs(standbys.p[0]))
	}
	unverify := func(p *Proc) {
		if joining>>p.id&1 != 0 && g.on(forceUnverifies) {
			p.boot = noBoot
		}
	}
	unverify(&o.home)
	for k := range o.standbys.all() {
		unverify(&o.standbys.p[k])
	}
	for i := range g.stores {
		if g.reads(t, i) {
			t.fail(staleRead)
		}
	}
	g.emit("ctl: forces, epoch %d, onto home and standby "+standbys.format(), int(t.cur), standbys.digits(home))
}
