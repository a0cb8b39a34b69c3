package main

// restart gives store i a new process, and another disk if that is not nil.
func (g *Gen) restart(t *State, i int, disk *Log) {
	me := &t.st[i]
	if disk != nil {
		*me = Store{log: *disk, dur: disk.n, boot: me.boot, epoch: disk.e[disk.n] >> 3} // the oldest record it can have
	}
	me.log.applied = min(me.log.applied, me.dur)
	t.truncate(i, me.dur)
	me.boot, me.promise, me.stoodDown = me.boot+1, 0, 0
	me.disputed, me.disputedEntry, me.unsaved, me.saved = 0, 0, false, 0
	me.haltedUntil, me.backed, me.heardCut, me.reached = 0, 0, false, 0
	if !g.on(durableRecord) {
		me.epoch = 0
	}
	t.resign(i)
	g.enter(t, i)
}

// resign ends store i's lease, and leaves the callers who wait for it without an answer.
func (t *State) resign(i int) {
	t.st[i].lease = 0
	for w := range t.waiter {
		if int(t.waiter[w].store) == i {
			t.waiter[w].store, t.waiter[w].pos = 0, 0
		}
	}
}

// faults lists the crashes and bad disks that the bounds still allow.
func (g *Gen) faults() {
	s := g.s
	diskFault := int(s.disks) < g.disks && !g.opt(oldBoth)
	for i := range g.stores {
		me := &s.st[i]
		if int(s.crashes) < g.crashes {
			t := g.fork()
			t.crashes++
			g.restart(t, i, nil)
			g.emit("s%d crashes, keeping %d entries", i, int(me.dur))
			g.crashUnsaved(i)
			g.suspend(i)
		}
		if !g.maySpoil(i) {
			continue
		}
		g.damage(i)
		if diskFault && g.twins {
			g.twin(i)
		}
		if diskFault && !g.opt(wipeBoth) && me.log.n > 0 {
			t := g.fork()
			g.spoil(t, i)
			if int(t.disks) == g.disks {
				t.image, t.imageOf = Log{}, 0
			}
			g.restart(t, i, &Log{})
			t.blank |= 1 << i
			g.emit("s%d restarts on an empty disk (had %d)", i, int(me.log.n))
		}
		if diskFault && g.old && s.imageOf == 0 && me.log.n > 0 && me.dur == me.log.n {
			t := g.fork()
			t.image, t.imageOf = me.log, uint8(i+1)
			g.emit("s%d's disk is copied at %d entries", i, int(me.log.n))
		}
		if diskFault && int(s.imageOf) == i+1 {
			t := g.fork()
			g.spoil(t, i)
			t.image, t.imageOf = Log{}, 0
			g.restart(t, i, &s.image)
			t.aged |= 1 << i
			g.emit("s%d restarts on its old disk of %d entries", i, int(s.image.n))
		}
	}
	if r := &s.slot[s.cur]; diskFault && g.opt(wipeBoth) {
		t := g.fork()
		t.disks++
		g.restart(t, int(r.home.id), &Log{})
		g.restart(t, int(r.standbys.p[0].id), &Log{})
		g.emit("s%d and s%d restart on empty disks", int(r.home.id), int(r.standbys.p[0].id))
	}
	if int(s.disks) < g.disks && g.opt(oldBoth) {
		g.agePair()
	}
}

// twin has a new machine report as a member of an isolated pair. Store i knows nothing of that, and goes on.
func (g *Gen) twin(i int) {
	if r := &g.s.slot[g.s.cur]; r.state == isolated && r.members().has(i) {
		t := g.fork()
		g.spoil(t, i)
		t.rep[i] = Report{boot: twinBoot, sent: true}
		g.emit("s%d gets a new machine, which restarts empty and reports in epoch %d", i, int(t.cur))
	}
}

// agePair restarts both of an isolated pair on disks from after their marker. Of what those lack, only what the
// others know of must outlast it: the record's base, and what the other copies, all sealed, have applied or synced.
func (g *Gen) agePair() {
	s := g.s
	r := &s.slot[s.cur]
	if r.state != isolated {
		return
	}
	for n := uint8(r.pairMarker); n < s.truth.n; n++ {
		old, known, held := s.truth, max(n, r.base), uint8(0)
		clear(old.e[n+1:])
		old.n, old.applied = n, n
		for i, c := range s.st[:g.stores] {
			if i == int(r.home.id) || i == int(r.standbys.p[0].id) {
				continue
			} else if c.epoch != s.cur || c.dur < c.log.n {
				return
			}
			known, held = max(known, c.log.applied, c.log.beneath), held|c.log.writes(c.dur)
		}
		t := g.fork()
		t.disks++
		clear(t.truth.e[known+1:])
		t.truth.n, t.rep = min(known, t.truth.n), [maxStores]Report{}
		held |= t.truth.writes(t.truth.n)
		t.acked, t.seen = t.acked&held, t.seen&held
		g.restart(t, int(r.home.id), &old)
		g.restart(t, int(r.standbys.p[0].id), &old)
		g.emit("s%d and its partner restart on old disks of %d entries", int(r.home.id), int(n))
	}
}

// damage lists the losses of a part of store i's copy. However many one store has, they
// are one bad disk. Damage that lies unnoticed is the same as damage that comes later.
func (g *Gen) damage(i int) {
	s := g.s
	again := int(s.spoilt) == i+1
	if int(s.damages) >= g.damages || !again && int(s.disks) >= g.disks {
		return
	}
	spoil := func() *Log {
		t := g.fork()
		t.damages++
		if !again {
			g.spoil(t, i)
		}
		t.spoilt = uint8(i + 1)
		return &t.st[i].log
	}
	l := &s.st[i].log
	if l.n > l.applied || l.beneath != l.applied {
		spoil()
		g.t.restartLog(i, l.applied, l.e[l.applied])
		g.restart(&g.t, i, nil)
		g.emit("s%d restarts without its log, on its state at %d", i, int(l.applied))
	}
	if g.holes {
		g.hole(i, spoil)
	}
	if l.applied == 0 {
		return
	}
	loseState := func() int {
		c := spoil()
		// The first entry, a marker, goes too, or the log alone would make a complete copy.
		c.applied, c.beneath = 0, max(l.beneath, 1)
		clear(c.e[:c.beneath])
		c.e[c.beneath] &^= 7
		return int(c.beneath)
	}
	beneath := loseState()
	g.restart(&g.t, i, nil)
	g.emit("s%d restarts without its state, on its log above %d", i, beneath)

	// The process goes on, so it keeps its boot id and stays verified.
	loseState()
	g.t.st[i].stoodDown = max(1, s.st[i].epoch)
	if g.cuts {
		g.t.st[i].reached = l.applied
	}
	g.t.resign(i)
	if me := &g.t.st[i]; me.disputed <= l.applied { // It still knows how far it has committed.
		me.disputed, me.disputedEntry = 0, 0
	}
	g.emit("s%d stands down without its state, on its log above %d", i, beneath)
}

// hole lists what a start may make of a log that lacks some stretch. That has all its entries, none, or those of
// an earlier image, beside the present state. With any of them it may have lost the record. spoil forks.
func (g *Gen) hole(i int, spoil func() *Log) {
	s := g.s
	l, earlier := &s.st[i].log, s.image
	remains := []func(*Log){
		func(*Log) {},
		func(*Log) { g.t.restartLog(i, l.applied, l.e[l.applied]) },
	}
	if int(s.imageOf) == i+1 && earlier.beneath <= l.applied && l.applied <= earlier.n && earlier.e[l.applied] == l.e[l.applied] && earlier.complete() {
		earlier.applied = l.applied
		remains = append(remains, func(left *Log) { *left, g.t.st[i].dur, g.t.st[i].held = earlier, earlier.n, 0 })
	}
	for _, leave := range remains {
		for _, epoch := range [...]uint8{0, s.st[i].epoch} {
			leave(spoil())
			g.t.st[i].epoch = epoch
			g.restart(&g.t, i, nil)
			if g.on(damagedIsBlank) {
				g.t.blank |= 1 << i
			}
			g.emit("s%d restarts with a hole in its log, in epoch %d", i, int(epoch))
		}
	}
}
