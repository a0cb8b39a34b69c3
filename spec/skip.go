package main

import "slices"

// While a cell does not serve, its base stays put, and a next standby that began there would need all the log since.
// With -skip it may begin at any committed position instead. What it skips is then on earlier pairs' disks alone. So
// their members, the holders, skip only once their state has all that their log did. If the home is lost, the last tail is passed
// down them until a state reaches it. An open cell's standby takes what it has skipped, from the top down, and so does a next home.

// notePair adds the pair that a promotion replaces to the holders.
func (g *Gen) notePair(next, old *Slot) {
	members := old.members()
	for k, p := range members.all() {
		if g.skip && g.on(holdersKeep) && (k < 2 || g.on(eachHolder)) {
			next.holders |= 1 << p.id
		}
	}
}

// releaseHolders takes from a sealed record's holders those with a gap whose tail is within the log of each of the pair.
func (g *Gen) releaseHolders(t *State, r *Slot) {
	if !g.skip || r.served() || r.forced != 0 {
		return
	}
	members := r.members()
	for i, holder := range t.st[:g.stores] {
		covered := !holder.log.complete() && holder.log.beneath >= r.base
		for _, p := range members.all() {
			own := &t.st[p.id]
			covered = covered && (own.boot == p.boot && own.log.beneath <= holder.log.beneath || !g.on(holderCovered))
		}
		if covered {
			r.holders &^= 1 << i
		}
	}
}

// skipAhead lists the tails above the base that store i, a next standby, may start.
func (g *Gen) skipAhead(i int, r *Slot) {
	l := &g.s.st[i].log
	matched, met := l.match(&r.pub)
	settled := met && l.complete() && (l.applied >= matched || !g.on(holderSettles))
	if holder := r.holders>>i&1 != 0; !g.skip || holder && l.n > 0 && !settled {
		return
	}
	for p := r.base + 1; p <= r.pub.applied; p++ {
		g.startTail(i, &r.pub, p)
	}
}

// fillGap has store i take the entry just beneath its log from src, if that lies above both its state and a floor.
func (g *Gen) fillGap(i int, src *Log, floor uint8) {
	l := &g.s.st[i].log
	p := l.beneath
	if !g.skip || p <= max(l.applied, floor) || !src.has(p) || !l.same(src, p) {
		return
	}
	t := &g.fork().st[i].log
	t.e[p], t.beneath = src.e[p], p-1
	if t.beneath > t.applied {
		t.e[p-1] = src.e[p-1] &^ 7
	}
	g.emit("s%d takes entry %d beneath its log", i, int(p))
}

// reportEnd has store i, a member that has reported, say where its sealed log ends, and that its promise has run out.
func (g *Gen) reportEnd(i int) {
	s, me := g.s, &g.s.st[i]
	if g.skip && me.epoch == s.cur && s.rep[i] == g.report(s, i) && s.heard.ends[i] == 0 && me.log.beneath > s.slot[s.cur].base && me.dur == me.log.n {
		t := g.fork()
		if g.on(chainLease) {
			g.waitOut(t, i)
		}
		t.heard.ends[i] = me.log.last()
		g.emit("s%d says that its sealed log ends at %d", i, int(me.log.n))
	}
}

// withChain adds to the log sources the other sealed copies that hold the end of one's log.
func (g *Gen) withChain(s *State, ws [maxStores]Proc, n int) ([maxStores]Proc, int) {
	for _, w := range ws[:n] {
		end := s.heard.ends[w.id]
		for i, c := range s.st[:g.stores] {
			listed := slices.ContainsFunc(ws[:n], func(p Proc) bool { return int(p.id) == i })
			if end != 0 && g.on(chain) && !listed && c.epoch == s.cur && c.dur == c.log.n && (c.log.covers(end) || !g.on(chainCovers)) {
				ws[n] = s.proc(i)
				n++
			}
		}
	}
	return ws, n
}

// extends returns what a log becomes by copying another that it meets, and that begins later.
func extends(via Log, from *Log) (Log, bool) {
	p, met := via.match(from)
	if !met || via.beneath >= from.beneath {
		return via, false
	}
	clear(via.e[p+1:])
	copy(via.e[p+1:], from.e[p+1:from.n+1])
	via.n = from.n
	return via, true
}

// bridges says whether c has a gap that w's log fills.
func (g *Gen) bridges(c, w *Log) bool {
	_, met := c.match(w)
	return g.skip && g.on(bridge) && met && !c.complete() && w.contains(c.applied, c.e[c.applied])
}

// bridged says whether store w's log fills some copy's gap.
func (g *Gen) bridged(s *State, w uint8) bool {
	return slices.ContainsFunc(s.st[:g.stores], func(c Store) bool { return g.bridges(&c.log, &s.st[w].log) })
}

// chained says whether a complete copy reaches a log, or would once that had been passed down other copies.
func (g *Gen) chained(s *State, l *Log) bool {
	return slices.ContainsFunc(s.st[:g.stores], func(c Store) bool {
		via, ok := extends(c.log, l)
		return reaches(&c.log, l) || g.bridges(&c.log, l) || ok && g.skip && g.on(chain) && g.chained(s, &via)
	})
}

// isNextLink says whether passing a source's log to store a brings it nearer to a complete copy, which reaches no source yet.
func (g *Gen) isNextLink(s *State, ws []Proc, source Proc, a int) bool {
	from := &s.st[source.id].log
	via, ok := extends(s.st[a].log, from)
	done := slices.ContainsFunc(ws, func(w Proc) bool { return g.reached(s, w.id) || g.bridged(s, w.id) })
	return g.skip && ok && !done && from.beneath > s.slot[s.cur].base && !s.st[a].log.covers(from.last()) && g.chained(s, &via)
}
