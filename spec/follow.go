package main

// meet is the position above which a follower takes src's entries.
func (g *Gen) meet(l, src *Log) (uint8, bool) {
	if p, ok := l.match(src); ok || g.on(reach) {
		return p, ok
	}
	return src.beneath, l.beneath <= src.beneath && src.beneath <= l.n
}

// follow lists the steps of store i, which copies src.
func (g *Gen) follow(i int, src *Log) {
	me := &g.s.st[i]
	l := &me.log
	matched, met := g.meet(l, src)
	switch {
	case !met || matched == src.n:
	case matched < l.n:
		g.fork().truncate(i, matched)
		g.emit("s%d drops from %d", i, int(matched+1))
	default:
		t := &g.fork().st[i]
		t.log.push(src.e[l.n+1])
		g.t.noteChecked(i, src.e[l.n+1])
		if (g.joint || g.moves > 0) && g.on(jointForgets) {
			t.disputed, t.disputedEntry = 0, 0
		}
		if g.on(followerSync) {
			t.dur = t.log.n
		}
		g.emit("s%d copies entry %d", i, int(l.n+1))
	}
	if !g.on(divergence) && g.s.slot[me.epoch].state == catchingUp && l.n > l.applied && l.complete() {
		g.fork().truncate(i, l.applied)
		g.emit("s%d drops all above its commit position %d", i, int(l.applied))
	}
	to := min(matched, src.applied)
	if !g.on(applyMatched) {
		to = min(l.n, src.applied)
	}
	if !g.on(applyCommitted) {
		to = matched
	}
	if met && to > l.applied && l.has(l.applied+1) {
		g.fork().apply(i, to)
		g.emit("s%d applies through %d", i, int(to))
	}
	for p := max(l.applied+1, l.beneath, g.s.st[i].reached); p <= src.applied; p++ {
		g.install(i, src, p)
	}
}

// install has store i take src's state as it was at p. A snapshot, perhaps a
// delayed one, fills a gap or stands in for a trimmed log.
func (g *Gen) install(i int, src *Log, p uint8) {
	l := &g.s.st[i].log
	keeps := l.contains(p, src.e[p])
	if keeps && l.complete() && l.same(src, p) {
		return // no different from applying its own entries
	}
	t := g.fork()
	c := &t.st[i].log
	for c.applied < p {
		t.applyNext(c, src.e[c.applied+1])
	}
	if !keeps || !g.on(snapshotKeeps) {
		t.restartLog(i, p, src.e[p])
	}
	t.st[i].dur = c.n
	g.emit("s%d installs a snapshot at %d", i, int(p))
}

// startTail has store i, if it lacks src's entry at from, drop its whole log and go on from there.
func (g *Gen) startTail(i int, src *Log, from uint8) {
	l := &g.s.st[i].log
	if !src.contains(from, src.e[from]) || from < l.beneath || l.same(src, from) {
		return
	}
	t := g.fork()
	if from <= l.applied {
		t.fail(appliedDropped)
	} else {
		t.restartLog(i, from, src.e[from])
	}
	g.emit("s%d starts a tail above %d", i, int(from))
}

// settled says whether every member is complete and has all that is committed. Logs may then be trimmed, and tails begin, above the base.
func (g *Gen) settled(r *Slot) bool { return r.state == serving || r.switched || g.settledJointly(r) }

// spare lists the steps of a store outside an active pair. Any such store may be the spare.
func (g *Gen) spare(i int, r *Slot) {
	g.follow(i, g.spareLog(r))
	if !g.settled(r) {
		g.startTail(i, &r.pub, r.base)
		return
	}
	for commit := uint8(r.pairMarker); commit <= r.pub.applied; commit++ {
		g.startTail(i, &r.pub, commit)
	}
}

func (g *Gen) nextHome(i int, r *Slot) {
	me := &g.s.st[i]
	l := &me.log
	if r.marker != 0 {
		if !g.on(commitAtPromoted) && me.epoch == g.s.cur && g.heardAll(g.s.heard.standbyMarker, r.nsbs, eachMarker) && me.dur >= r.marker && l.applied < r.marker {
			g.fork().apply(i, r.marker)
			g.emit("s%d applies through %d before promoted", i, int(r.marker))
		}
		if g.on(marker) {
			g.write(i, r)
			g.dispute(i, r)
		}
		return
	}
	mayLead := l.complete() || !g.on(completeHome)
	if !r.srcSent || !mayLead && !g.on(relay) {
		return
	}
	g.follow(i, &r.src)
	if r.forced == 0 && g.bridges(l, &r.src) {
		g.fillGap(i, &r.src, 0)
	}
	if p, ok := g.meet(l, &r.src); !mayLead || !ok || p < r.src.n || p >= maxLog {
		return
	}
	t, above := g.fork(), g.markerAbove(i, r)
	if g.on(marker) { // it takes the place of whatever lies past the log source's end
		t.truncate(i, above)
		t.st[i].log.push(me.epoch << 3)
	}
	o := &t.slot[me.epoch]
	o.marker, o.pubSent, o.pub = t.st[i].log.n, true, t.st[i].log
	g.emit("s%d appends the marker at %d", i, int(above+1))
}

func (g *Gen) nextStandby(i int, r *Slot) {
	if !r.pubSent {
		return
	}
	g.follow(i, &r.pub)
	if l := &g.s.st[i].log; !g.on(marker) && r.marker != 0 && l.n > r.pub.n {
		g.fork().truncate(i, r.pub.n)
		g.emit("s%d drops from %d", i, int(r.pub.n+1))
	}
	if g.on(tailFromBase) && r.forced != g.s.st[i].epoch {
		g.startTail(i, &r.pub, r.base)
		g.skipAhead(i, r)
	} else {
		g.startTail(i, &r.pub, r.pub.applied)
	}
}

// trim has store i forget all the log that it may. The real one waits for minutes.
func (g *Gen) trim(i int, r *Slot) {
	l := &g.s.st[i].log
	limit := l.applied
	if !g.settled(r) {
		limit = min(limit, r.base)
	}
	if !g.calm && int(g.s.trims) < g.trims && limit > l.beneath {
		t := g.fork()
		t.trims++
		t.st[i].log.beneath = limit
		g.emit("s%d trims through %d", i, int(limit))
	}
}
