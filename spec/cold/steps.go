package cold

import "slices"

func (m model) steps(c cell, next func(cell)) {
	try := func(can bool, change func(c *cell)) {
		if changed := c; can {
			change(&changed)
			next(changed)
		}
	}
	free := slices.Index(c.log.rows[:], 0)
	try(free >= 0, func(c *cell) {
		c.log.rows[free] = 1
		if c.setBack {
			c.log.rows[free] = 2
		}
	})
	for i := range c.copies {
		m.copySteps(c, i, try)
	}
	for i := range c.builders {
		m.builderSteps(c, i, try)
	}
	m.snapshotSteps(c, try)
	m.placeSteps(c, try)
}

type trier = func(can bool, change func(c *cell))

// start opens a copy's files.
func (m model) start(d disk) replica {
	if m.has(startAddsUp) && !d.addsUp() {
		return replica{down: true}
	}
	return replica{disk: d, applied: d.flushed, inUse: d.adopted()}
}

// copySteps keeps the second copy simple: it only lags, and takes snapshots.
func (m model) copySteps(c cell, i int, try trier) {
	r := c.copies[i]
	if r.down {
		return
	}
	try(!c.setBack && r.applied != c.log, func(c *cell) { c.log, c.setBack = r.applied, true }) // A force.
	if i > 0 {
		return
	}
	try(r.applied.leadsTo(c.log), func(c *cell) { c.copies[i].applied = c.log })
	try(true, func(c *cell) {
		for p, written := range r.applied.rows {
			if r.flushed.rows[p] == 0 {
				c.copies[i].segments[p] = written
			}
		}
		c.copies[i].flushed = r.applied
	})
	if p := r.inUse; p < periods && r.applied.names[p] != 0 && r.segments[p] != 0 && (r.flushed.names[p] != 0 || !m.has(flushFirst)) {
		try(true, func(c *cell) { c.copies[i].index[p], c.copies[i].inUse = r.segments[p], p+1 })
		try(!m.has(indexFirst), func(c *cell) { c.copies[i].inUse++ })
	}
	for p := range r.inUse {
		try(true, func(c *cell) { c.copies[i].segments[p] = 0 })
	}
	try(true, func(c *cell) {
		c.copies[i], c.listing = m.start(r.disk), false
		c.falseAlarm = c.copies[i].down
	})
	try(!c.lostOnce, func(c *cell) { // The disk loses its index.
		r.index = [periods]row{}
		c.copies[i], c.listing, c.lostOnce = m.start(r.disk), false, true
	})
}

func (m model) builderSteps(c cell, i int, try trier) {
	b := c.builders[i]
	if b.name == 0 {
		for _, r := range c.copies {
			p := r.inUse
			try(!r.down && p < periods && r.segments[p] != 0 && r.applied.names[p] == 0 && (i == 0 || c.builders[i-1].name != 0), func(c *cell) {
				c.builders[i] = builder{period: p, row: r.segments[p], name: uint8(i + 1)}
				if !m.has(freshName) {
					c.builders[i].name = uint8(p + 1)
				}
			})
		}
		return
	}
	everywhere := true
	for place := range places {
		try(!b.verified, func(c *cell) { c.objects[place][b.name] = b.row })
		everywhere = everywhere && c.objects[place][b.name] == b.row
	}
	try(everywhere || !m.has(readBack) && c.objects[0][b.name] == b.row, func(c *cell) { c.builders[i].verified = true })
	isNext := b.period == slices.Index(c.log.names[:], 0) && c.log.rows[b.period] != 0
	try(b.verified && isNext && (c.log.rows[b.period] == b.row || !m.has(samePeriod)), func(c *cell) { c.log.names[b.period] = b.name })
}

func (m model) snapshotSteps(c cell, try trier) {
	first, second := c.copies[0], c.copies[1]
	install := func(c *cell, to int, d disk) {
		c.copies[to], c.listing = m.start(d), false
		c.falseAlarm = c.copies[to].down
	}
	try(!second.down && second.applied.leadsTo(c.log), func(c *cell) { install(c, 0, second.disk) })
	try(!c.setBack && c.cut != disk{} && !c.allLost, func(c *cell) { // A restore.
		c.log, c.setBack = c.cut.flushed, true
		install(c, 0, c.cut)
	})
	if first.down || !first.applied.leadsTo(c.log) {
		return
	}
	try(true, func(c *cell) { install(c, 1, first.disk) })
	try(!m.has(oneInstant), func(c *cell) { c.listed, c.listing = first.index, true })
	try(c.listing, func(c *cell) { install(c, 1, disk{first.flushed, first.segments, c.listed}) })
	held := true
	for p := range first.adopted() {
		held = held && c.objects[archive][first.flushed.names[p]] != 0
	}
	try(c.cut == disk{} && (held || !m.has(archiveFirst)), func(c *cell) { c.cut = first.disk })
}

func (m model) placeSteps(c cell, try trier) {
	for name := 1; name <= attempts; name++ {
		try(c.objects[1][name] != 0 && slices.Contains(c.log.names[:], uint8(name)), func(c *cell) { c.objects[archive][name] = c.objects[1][name] })
		try(!m.has(keepObjects) && !slices.Contains(c.log.names[:], uint8(name)), func(c *cell) { c.objects[0][name], c.objects[1][name] = 0, 0 })
	}
	try(!c.placeLost, func(c *cell) { c.objects[0], c.placeLost = [attempts + 1]row{}, true })
	try(!c.allLost, func(c *cell) {
		c.objects[0], c.objects[1] = [attempts + 1]row{}, [attempts + 1]row{}
		c.placeLost, c.allLost = true, true
	})
}
