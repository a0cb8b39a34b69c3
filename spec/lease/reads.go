package lease

// There is one row, which is absent at first. Each write gives it a higher value.
const (
	stores, maxWrites, maxPlans = 3, 2, 2
	maxEntries                  = maxWrites + maxPlans
)

// entry is a write, or with no value a marker.
type entry struct{ term, value uint8 }

type log struct {
	entries [maxEntries]entry
	last    uint8
}

func (l *log) append(e entry) {
	l.entries[l.last] = e
	l.last++
}

// valueAt returns the row as the log has it at a position, or zero if it is absent.
func (l *log) valueAt(position uint8) (value uint8) {
	for _, e := range l.entries[:position] {
		value = max(value, e.value)
	}
	return value
}

func (l *log) prefix(position uint8) (p log) {
	p.last = uint8(copy(p.entries[:], l.entries[:position]))
	return p
}

// set is a bit for each store.
type set uint8

func (s set) has(i int) bool { return s>>i&1 != 0 }

// plan names a term's commit set. The first term's has served from the start.
type plan struct {
	set          set
	home, source int8
	// marker is the position of the term's first entry, once its home has made that.
	marker   uint8
	promoted bool
}

type store struct {
	log
	// term is the latest that it has heard of. It takes nothing of an earlier one.
	term            uint8
	commit, applied uint8
	// tracked is where its log ended as it took its role. Only later entries are known to touch the row.
	tracked uint8
	// lease is the term in which it was given one, plus one, or zero.
	lease uint8
	// filling says that it has the end of the log, and no state.
	filling bool
	// acks has how far the others are known to have this home's log.
	acks [stores]uint8
}

type cell struct {
	stores [stores]store
	plans  [1 + maxPlans]plan
	// term is the latest plan's, and current that of the latest that was promoted.
	term, current uint8
	writes        uint8
	// shown is the highest value that a caller has been given, by a write's answer or by a read.
	shown uint8
}

func (m model) firstCell() (c cell) {
	c.plans[0] = plan{set: 1<<m.members - 1, promoted: true}
	return c
}

func (c *cell) planOf(i int) *plan { return &c.plans[c.stores[i].term] }
func (c *cell) isHome(i int) bool  { return int(c.planOf(i).home) == i }

// leads reports whether a home has begun its term.
func (c *cell) leads(i int) bool {
	return c.isHome(i) && (c.stores[i].term == 0 || c.planOf(i).marker > 0)
}

// read returns what a store would answer by itself, if anything.
func (m model) read(c *cell, i int) (value uint8, ok bool) {
	s, p := &c.stores[i], c.planOf(i)
	value = s.valueAt(s.applied)
	settled := s.applied >= p.marker && (s.term == 0 || p.marker > 0)
	if c.isHome(i) {
		return value, s.lease == s.term+1 && settled
	}
	switch {
	case s.lease == 0 && (m.has(standbyLease) || !p.set.has(i)), !settled && m.has(markerApplied):
		return 0, false
	case s.filling:
		return 0, !m.has(completeReads)
	case value == 0 && !m.has(absentTouches):
		return 0, true
	}
	for position := max(s.applied, s.tracked); position < s.last; position++ {
		counts := position < s.commit && m.has(unappliedTouches) || position >= s.commit && m.has(uncommittedTouches)
		if counts && s.entries[position].value != 0 {
			return 0, false
		}
	}
	return value, true
}

// linearizable holds while no store would answer with less than a caller has been shown.
func (m model) linearizable(c cell) bool {
	for i := range c.stores {
		if value, ok := m.read(&c, i); ok && value < c.shown {
			return false
		}
	}
	return true
}

func (m model) readSteps(c cell, next func(cell)) {
	for i := range c.stores {
		for _, step := range []func(*cell, int) bool{m.show, m.hear, m.lead, m.write, m.follow, m.commit, m.learnCommit, m.apply, m.lease} {
			try(c, next, func(c *cell) bool { return step(c, i) })
		}
		for others := range set(1 << stores) {
			try(c, next, func(c *cell) bool { return m.propose(c, i, others) })
		}
	}
	try(c, next, m.promotePlan)
}

func (m model) show(c *cell, i int) bool {
	value, ok := m.read(c, i)
	c.shown = max(c.shown, value)
	return ok
}

// propose makes a plan in which a member of the present set is both the log source and the next home.
func (m model) propose(c *cell, source int, next set) bool {
	if c.term == m.plans || !c.plans[c.current].set.has(source) || c.stores[source].filling || !next.has(source) || next == 1<<source {
		return false
	}
	c.term++
	c.plans[c.term] = plan{set: next, home: int8(source), source: int8(source)}
	return true
}

// hear seals a store under the latest plan.
func (m model) hear(c *cell, i int) bool {
	s := &c.stores[i]
	if s.term == c.term {
		return false
	}
	s.term, s.acks, s.tracked = c.term, [stores]uint8{}, s.last
	if m.has(endsAtSeal) {
		s.lease = 0
	}
	return true
}

func (m model) lead(c *cell, i int) bool {
	if !c.isHome(i) || c.leads(i) {
		return false
	}
	s := &c.stores[i]
	s.append(entry{term: s.term})
	c.planOf(i).marker = s.last
	return true
}

func (m model) write(c *cell, i int) bool {
	if !c.leads(i) || c.writes == m.writes {
		return false
	}
	c.writes++
	c.stores[i].append(entry{c.stores[i].term, c.writes})
	return true
}

// homeOf returns the home that a store follows, or nil.
func (c *cell) homeOf(i int) *store {
	h := int(c.planOf(i).home)
	if h == i || !c.leads(h) || c.stores[h].term != c.stores[i].term {
		return nil
	}
	return &c.stores[h]
}

// follow gives a follower the next entry, and the home its answer. In a new term it first takes the log through the marker.
func (m model) follow(c *cell, i int) bool {
	s, h, p := &c.stores[i], c.homeOf(i), c.planOf(i)
	if h == nil || h.acks[i] == h.last {
		return false
	}
	if h.acks[i] < p.marker {
		// One that has no log takes only a tail.
		s.filling = s.filling || s.last == 0 && !c.plans[0].set.has(i) && h.valueAt(p.marker) > 0
		s.tracked = min(s.tracked, p.marker-1)
	}
	h.acks[i] = max(h.acks[i]+1, p.marker)
	s.log = h.prefix(h.acks[i])
	return true
}

// commit needs every standby. A plan that is not promoted commits jointly, with all of the present set too.
func (m model) commit(c *cell, i int) bool {
	s, p := &c.stores[i], c.planOf(i)
	needed := p.set
	if !p.promoted {
		needed |= c.plans[c.current].set
	}
	through, furthest := s.last, uint8(0)
	for j := range stores {
		if j != i && needed.has(j) {
			through, furthest = min(through, s.acks[j]), max(furthest, s.acks[j])
		}
	}
	if !m.has(eachAck) && p.promoted {
		through = furthest
	}
	if !c.leads(i) || through <= s.commit || !p.promoted && s.term < c.current {
		return false
	}
	s.commit = through
	return true
}

func (m model) learnCommit(c *cell, i int) bool {
	s, h := &c.stores[i], c.homeOf(i)
	if h == nil {
		return false
	}
	told := h.commit
	if m.has(toldApplied) {
		told = h.applied
	}
	s.commit = max(s.commit, min(told, h.acks[i]))
	return true
}

// apply takes all that is known to be committed. A home then answers its writes.
func (m model) apply(c *cell, i int) bool {
	s := &c.stores[i]
	s.applied = s.commit
	if c.isHome(i) {
		c.shown = max(c.shown, s.valueAt(s.applied))
	}
	return true
}

// lease is given only while no member of the holder's set has sealed, as clocks.go has it.
func (m model) lease(c *cell, i int) bool {
	s, p := &c.stores[i], c.planOf(i)
	for j := range stores {
		if p.set.has(j) && c.stores[j].term != s.term {
			return false
		}
	}
	s.lease = s.term + 1
	return (p.set.has(i) || !m.has(membersOnly)) && (p.promoted || !c.isHome(i) && !m.has(grantWhenOpen))
}

// promotePlan waits for the marker at each of the next set, and for the end of the leases that the present set gave.
// A member that has sealed has given its own back, and is not waited for.
func (m model) promotePlan(c *cell) bool {
	p := &c.plans[c.term]
	if p.promoted || p.marker == 0 {
		return false
	}
	for j := range c.stores {
		if j != int(p.home) && p.set.has(j) && c.stores[p.home].acks[j] < p.marker {
			return false
		}
	}
	for j := range c.stores {
		if s := &c.stores[j]; s.term == c.current && s.lease == c.current+1 {
			s.lease = 0
		}
	}
	p.promoted, c.current = true, c.term
	return true
}
