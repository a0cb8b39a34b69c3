package lease

// Time passes in ticks, in each of which any clock gains one unit or two. So a clock runs at half of another's
// rate or more, and a holder uses half of what it is promised. The product has nine tenths for both.
const (
	// promised is what a grantor promises, in its own units.
	promised = 8
	// absent stands for a request or a grant that is not under way.
	absent = -1
)

// The first member is the home.
const home = 0

// member is one of the old set. All its times count down on its own clock.
type member struct {
	// promise is how long it must keep the next set from committing.
	promise int8
	sealed  bool
	// restarted says that the process which the record names has ended, and the next has sealed. replaced says that a new machine
	// with an empty disk reports under its name, while that process runs on.
	restarted, replaced bool
}

// grant is the lease of one member from another, and the messages that renew it.
type grant struct {
	// left is how long the holder may still use it.
	left int8
	// asked is the age of a request that is under way, and offered what is left of the answer to one.
	asked, offered int8
}

// link says who holds a lease from whom.
type link struct{ holder, grantor int }

// timed is the old set, from before a failover until the next set may commit.
type timed struct {
	members  [3]member
	grants   [2]grant
	promoted bool
}

// watch is a choice of the member that reads, and of the log source. Only the leases that lead from the
// one to the other are modelled. The reader is taken to have every other lease all the time.
type watch struct {
	model
	reader, source int
	// direct has standbys lease from each other, in place of the home's sublease.
	direct bool
}

// chain lists those leases, the reader's own first.
func (w watch) chain() []link {
	if w.direct || w.reader == home || w.source == home {
		return []link{{w.reader, w.source}}
	}
	return []link{{w.reader, home}, {home, w.source}}
}

func firstTimed() timed {
	return timed{grants: [2]grant{{0, absent, absent}, {0, absent, absent}}}
}

func (m member) runs() bool     { return !m.sealed }
func (m member) verified() bool { return !m.restarted && !m.replaced }

func (w watch) reads(s timed) bool { return s.members[w.reader].runs() && s.grants[0].left > 0 }

func (w watch) sound(s timed) bool { return !s.promoted || !w.reads(s) }

func (w watch) steps(s timed, next func(timed)) {
	for fast := range 1 << w.members {
		try(s, next, func(s *timed) bool { return w.tick(s, fast) })
	}
	for i := range w.chain() {
		try(s, next, func(s *timed) bool { return w.ask(s, i) })
		try(s, next, func(s *timed) bool { return w.answer(s, i) })
		try(s, next, func(s *timed) bool { return w.take(s, i) })
	}
	for i := range w.members {
		try(s, next, func(s *timed) bool { s.members[i].sealed = true; return true })
		try(s, next, func(s *timed) bool { return w.restart(s, i) })
		try(s, next, func(s *timed) bool { return w.replace(s, i) })
	}
	try(s, next, w.promote)
}

// tick advances the clocks in a set twice as far as the others.
func (w watch) tick(s *timed, fast int) bool {
	gain := func(i int) int8 { return int8(1 + fast>>i&1) }
	for i := range w.members {
		s.members[i].promise = max(s.members[i].promise-gain(i), 0)
	}
	for i, l := range w.chain() {
		g := &s.grants[i]
		g.left = max(g.left-gain(l.holder), 0)
		if !w.has(fromAsking) {
			continue // The lease counts from its arrival.
		}
		if g.asked != absent {
			g.asked += gain(l.holder)
		}
		if g.asked >= w.usable() {
			g.asked = absent // Its answer would be of no use, though it would lengthen the promise.
		}
		if g.offered != absent {
			g.offered = max(g.offered-gain(l.holder), 0)
		}
	}
	return true
}

// usable is how much of a promise its holder may use.
func (w watch) usable() int8 {
	if w.has(margin) {
		return promised / 2
	}
	return promised
}

// ask replaces any request or answer that is under way, which is thereby lost.
func (w watch) ask(s *timed, i int) bool {
	s.grants[i].asked, s.grants[i].offered = 0, absent
	return s.members[w.chain()[i].holder].runs()
}

func (w watch) answer(s *timed, i int) bool {
	chain := w.chain()
	g, grantor := &s.grants[i], &s.members[chain[i].grantor]
	if g.asked == absent || grantor.restarted || grantor.sealed && w.has(noGrantSealed) {
		return false
	}
	usable := w.usable()
	// A sublease needs no second margin, as the reader's clock is bounded by the source's too.
	if sublease := i+1 < len(chain); sublease && w.has(subletCapped) {
		usable = min(usable, s.grants[i+1].left)
	}
	if chain[i].grantor == w.source && (w.source != home || w.has(homePromises)) { // No other promise is waited for.
		grantor.promise = promised
	}
	g.asked, g.offered = absent, max(usable-g.asked, 0)
	return true
}

func (w watch) take(s *timed, i int) bool {
	g := &s.grants[i]
	g.left, g.offered = max(g.left, g.offered), absent
	return true
}

func (w watch) restart(s *timed, i int) bool {
	m := &s.members[i]
	m.restarted, m.sealed, m.promise = true, true, 0
	if w.has(restartWaits) && i == w.source {
		m.promise = promised
	}
	return true
}

// replace allows one such machine. With two, the processes that they replace could go on committing.
func (w watch) replace(s *timed, i int) bool {
	for _, m := range s.members {
		if m.replaced {
			return false
		}
	}
	s.members[i].replaced = true
	return i != w.source
}

// promote is the controller's step, after which the next set may commit.
func (w watch) promote(s *timed) bool {
	source, anyVerified, givenBack := s.members[w.source], false, true
	for i, m := range s.members[:w.members] {
		anyVerified = anyVerified || m.verified()
		// A report counts as giving its leases back only if it is from the process that held them.
		reported := m.sealed && m.verified() || !m.verified() && !w.has(giveBackBoot)
		givenBack = givenBack && (reported || i != home && i != w.source && !w.has(allGiveBack))
	}
	s.promoted = true
	return source.sealed && (source.verified() || !anyVerified) && (source.promise == 0 || givenBack)
}
