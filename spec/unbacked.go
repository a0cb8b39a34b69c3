package main

// A plan on members that have all restarted cannot serve jointly, so it commits nothing until it is promoted. It may have
// begun from old disks, before the controller had heard of anything better.

// unvouched says whether every member has reported from a new life.
func unvouched(r *Slot, rep *[maxStores]Report) bool {
	members := r.members()
	for _, p := range members.all() {
		if x := rep[p.id]; !x.sent || x.boot == p.boot {
			return false
		}
	}
	return r.pairMarker != 0
}

// endOf is a log's last entry, less those of such plans.
func (g *Gen) endOf(r *Slot, l *Log) uint16 {
	n := l.n
	for g.on(ownEnd) && r.unbacked != 0 && n > l.beneath && l.e[n]>>3 >= r.unbacked {
		n--
	}
	return uint16(l.e[n]>>3)<<8 | uint16(n)
}

// unheardPlans lists those that a controller makes under old-both while it has heard only the pair.
func (g *Gen) unheardPlans(r *Slot) {
	if !g.opt(oldBoth) || g.calm || !unvouched(r, &g.s.rep) {
		return
	}
	ws, n := g.logSources(r, &g.s.rep, r.base)
	for _, w := range ws[:n] {
		partner := r.home.id + r.standbys.p[0].id - w.id
		o := g.move(g.fork(), catchingUp)
		o.source, o.next, o.nsbs = w, g.s.proc(int(w.id)), procs(g.s.proc(int(partner)))
		o.noteUnbacked(g.t.cur)
		g.emit("ctl: catching up, source and next home s%d, standby s%d, having heard only those", int(w.id), int(partner))
	}
}

func (r *Slot) noteUnbacked(epoch uint8) {
	if r.unbacked == 0 {
		r.unbacked = epoch
	}
}

// disproved says whether what the other copies hold rules a plan's log out. Under old-both they are heard before any promotion.
func (g *Gen) disproved(r *Slot) bool {
	if !g.opt(oldBoth) || !g.on(judgeAgain) || r.unbacked == 0 {
		return false
	}
	end := g.endOf(r, &r.pub)
	if !g.on(ownEnd) {
		end = uint16(r.pub.e[r.marker-1]>>3)<<8 | uint16(r.marker-1)
	}
	for _, c := range g.s.st[:g.stores] {
		if later := g.endOf(r, &c.log); g.on(laterCopy) && later > end && uint8(later>>8) < g.s.cur && c.log.covers(end) {
			return true
		}
	}
	return g.on(reachFloor) && uint8(end) < g.s.truth.n
}
