package main

// The model has no states that could differ, so a home may hear at any time that an
// entry was refused. Unlike in the code, the standby may hold that entry after all, and
// the home may go on to commit it. So safety does not rest on what a standby refuses,
// and a home may treat every entry that it has not committed as refused, which the code does.

// dispute has store i, the home or a next home with its marker, note one of its own writes as refused.
func (g *Gen) dispute(i int, r *Slot) {
	me := &g.s.st[i]
	l := &me.log
	if g.calm || int(g.s.disputes) >= g.disputes {
		return
	}
	for p := l.applied + 1; p <= l.n; p++ {
		if l.e[p]&7 != 0 && l.e[p]>>3 >= r.term(me.epoch) {
			t := g.fork()
			t.disputes++
			t.st[i].disputed, t.st[i].disputedEntry = p, l.e[p]
			g.emit("s%d hears that entry %d was refused", i, int(p))
		}
	}
}

// markerAbove is the last entry that store i, the next home, keeps beneath its marker.
// A log source leaves out a refused entry, and all above it.
func (g *Gen) markerAbove(i int, r *Slot) uint8 {
	me := &g.s.st[r.source.id]
	p := me.disputed
	if p != 0 && me.log.contains(p, me.disputedEntry) &&
		me.epoch == g.s.st[i].epoch && p <= r.src.n &&
		(me.disputedEntry>>3 >= uint8(r.pairMarker>>8) || !g.on(disputeTerm)) &&
		(p > me.log.applied || !g.on(disputeUncommitted)) {
		return p - 1
	}
	return r.src.n
}

// suspend gives store i's copy a new boot id, as after a failed read. That is a sync and
// then a crash, except that the process remembers a refusal. It counts as a crash.
func (g *Gen) suspend(i int) {
	me := &g.s.st[i]
	if me.disputed == 0 {
		return
	}
	t := g.fork()
	t.crashes++
	t.st[i].dur = me.passed()
	g.restart(t, i, nil)
	t.st[i].disputed, t.st[i].disputedEntry = me.disputed, me.disputedEntry
	g.emit("s%d is suspended, and restarts its copy with %d entries", i, int(me.passed()))
}
