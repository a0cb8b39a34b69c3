package main

// With -eager, the next pair of a plan whose next home is a verified member and its own log source acts before its
// record is durable. A crash may then take either back to the record before, until it has synced the marker. The model allows that
// even after a report, which the real store sends only of a durable record.

// noteUnsaved is called as store i learns the record r.
func (g *Gen) noteUnsaved(t *State, i int, r *Slot) {
	me, self := &t.st[i], t.proc(i)
	usual := r.state == catchingUp && r.forced == 0 && r.source == r.next && r.members().names(r.next)
	me.unsaved, me.saved = false, 0
	if g.eager && usual && (r.next == self || r.nsbs.names(self)) {
		me.unsaved, me.saved = true, me.epoch
	}
}

// crashUnsaved has store i crash, and lose the record that it has acted on.
func (g *Gen) crashUnsaved(i int) {
	me := &g.s.st[i]
	marked := me.log.e[me.dur]>>3 == me.epoch
	if !me.unsaved || marked {
		return
	}
	t := g.fork()
	t.crashes++
	t.st[i].epoch = me.saved
	g.restart(t, i, nil)
	g.emit("s%d crashes, and is back in epoch %d", i, int(me.saved))
}
