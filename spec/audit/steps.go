package audit

// steps lists a cell's successors.
func (m model) steps(c cell, visit func(cell)) {
	try := func(enabled bool, step func(*cell)) {
		if next := c; enabled {
			step(&next)
			visit(next)
		}
	}
	home := c.copies[c.home]
	closed := home.suspect && m.has(suspectCloses) || home.provisional && m.has(confirmFirst)
	idle := home.whole && !c.entry.present
	try(idle && !closed, m.write)
	try(idle && !closed, m.queryBalance)
	try(idle && !closed, m.queryKey)
	try(idle && home.provisional, func(c *cell) { c.entry = entry{present: true, confirms: true} })
	try(c.entry.present && !c.entry.confirms, m.checkAlone)
	try(m.twoStandbys && (!c.provisional() || !m.has(sameSize)), func(c *cell) { c.three, c.entry = !c.three, entry{} })
	for i, s := range c.copies {
		m.faults(c, i, try)
		try(c.entry.present && c.isStandby(i) && c.entry.taken>>i&1 == 0, func(c *cell) { m.take(c, i) })
		try(s.whole && !s.loaded, func(c *cell) { m.load(c, i) })
		try(s.whole && !s.passesAudit(), func(c *cell) { c.standDown(i) }) // in the background
		try(s.suspect, func(c *cell) { m.clear(c, i) })
		try(!s.whole && home.whole, func(c *cell) { m.install(c, i) })
		for j := range c.copies {
			try(i != j && s.whole && m.mayPair(c, i, j), func(c *cell) { c.home, c.standby, c.entry = i, j, entry{} })
		}
	}
}

// faults may strike any copy at any time, but not the same row in two copies at once. A misled copy has every row wrong.
func (m model) faults(c cell, i int, try func(bool, func(*cell))) {
	s := c.copies[i]
	balance, key := s.whole, s.whole
	for _, other := range c.copies {
		balance, key = balance && !other.balanceIsWrong() && !other.misled, key && !other.keyIsWrong() && !other.misled
	}
	for _, r := range [...]row{altered, stale} {
		try(balance, func(c *cell) { c.copies[i].balance = r })
		try(balance && s.loaded, func(c *cell) { c.copies[i].inMemory = r })
		try(key, func(c *cell) { c.copies[i].key = r })
	}
	try(key, func(c *cell) { c.copies[i].filtered = true })
	try(s.whole, func(c *cell) { // a restart
		s := &c.copies[i]
		s.loaded, s.inMemory, s.filtered, s.suspect = false, right, false, s.suspect && m.has(suspectDurable)
		if i == c.home {
			c.entry = entry{}
		}
	})
	// A lost disk. While digests are provisional, emptying one of the pair is the operator's choice, which may be wrong.
	try(i != c.home && (i != c.standby || !s.provisional), func(c *cell) { c.copies[i] = state{} })
}

func (m model) load(c *cell, i int) {
	s := &c.copies[i]
	s.loaded, s.inMemory = true, s.balance
	if s.balance != right && m.has(loadAudit) {
		c.standDown(i)
	}
}

func (m model) write(c *cell) {
	e, failed := m.read(&c.copies[c.home])
	c.entry = e
	if failed {
		c.standDown(c.home)
	}
}

func (m model) queryBalance(c *cell) {
	m.write(c)
	c.entry.key = right
	if c.copies[c.home].loaded || !m.has(unprovenAsks) {
		c.answer()
	}
}

func (m model) queryKey(c *cell) {
	m.write(c)
	c.entry.balance = right
	if c.entry.key != stale || !m.has(absentAsks) {
		c.answer()
	}
}

// answer ends the entry. One that a standby has taken counts as answered, since a failover may commit it.
func (c *cell) answer() {
	e := c.entry
	c.wrongAnswer = c.wrongAnswer || e.present && (e.balance != right || e.key != right || c.copies[c.home].misled)
	c.entry = entry{}
}

// taken answers the entry, and keeps it for any standby that has yet to take it.
func (c *cell) taken(i int) {
	e := c.entry
	c.answer()
	if c.three && e.taken == 0 {
		e.taken = 1 << i
		c.entry = e
	}
}

// checkAlone is the home's check in place of a standby that cannot check.
func (m model) checkAlone(c *cell) {
	s := &c.copies[c.home]
	otherCanCheck := c.three && (c.copies[(c.home+1)%3].whole || c.copies[(c.home+2)%3].whole)
	switch {
	case s.suspect && m.has(suspectCloses), otherCanCheck && m.has(peerFirst):
	case s.key != c.entry.key && m.has(pastFilters), !s.loaded && s.balance != right && m.has(auditUnproven):
		c.standDown(c.home)
	case s.key == stale && !s.disputed && !otherCanCheck && !m.strict:
		// A key that has left the disk under good checksums, unnoticed, while no other copy can be asked. The search goes no further.
	default:
		c.entry.checked = true
	}
}

// take offers the entry to a standby.
func (m model) take(c *cell, i int) {
	home, standby := &c.copies[c.home], &c.copies[i]
	ours, failed := m.read(standby)
	switch e := c.entry; {
	case !standby.whole:
		if e.checked || e.taken != 0 || !m.has(checkedFirst) {
			c.taken(i)
		}
	case e.confirms:
		if home.misled == standby.misled {
			c.confirm()
		}
	case failed:
		c.standDown(i)
	case ours.balance == e.balance && ours.key == e.key, !m.has(standbyCheck):
		c.taken(i)
	default:
		m.dispute(c, i, ours)
		m.dispute(c, c.home, e)
	}
}

// confirm commits the home's digests. A copy that has others fails at that entry.
func (c *cell) confirm() {
	c.answer()
	for i, s := range c.copies {
		c.copies[i].provisional = false
		if s.misled != c.copies[c.home].misled {
			c.copies[i] = state{}
		}
	}
}

func (m model) dispute(c *cell, i int, read entry) {
	s := &c.copies[i]
	s.suspect, s.disputed = true, true
	if s.key != read.key {
		c.standDown(i)
	}
}

// clear ends a suspect's audit.
func (m model) clear(c *cell, i int) {
	s := &c.copies[i]
	s.suspect = false
	switch {
	case s.passesAudit():
		s.disputed = false
	case m.has(disputeAudits):
		c.standDown(i)
	}
}

func (m model) install(c *cell, i int) {
	if from := c.copies[c.home]; from.passesAudit() || !m.has(installAudit) {
		c.copies[i] = state{whole: true, balance: from.balance, key: from.key, provisional: from.provisional, misled: from.misled}
	}
}

func (c cell) provisional() bool {
	return c.copies[c.home].provisional || c.copies[c.standby].provisional
}

func (m model) mayPair(c cell, home, standby int) bool {
	return !c.provisional() || !m.has(samePair) || home+standby == c.home+c.standby
}
