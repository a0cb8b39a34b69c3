package main

// Log is a copy: a state, which has applied the entries through applied, and a
// log, which has those above beneath through n. e[p] is epoch<<3 | write id, and
// a marker's id is 0. Of the entry at beneath the log knows only the epoch, and
// of those under it nothing.
type Log struct {
	e                   [maxLog + 1]uint8
	n, applied, beneath uint8
}

func (l *Log) has(p uint8) bool { return p > l.beneath && p <= l.n }
func (l *Log) complete() bool   { return l.beneath <= l.applied }
func (l *Log) last() uint16     { return uint16(l.e[l.n]>>3)<<8 | uint16(l.n) }
func (l *Log) push(x uint8)     { l.n++; l.e[l.n] = x }

// contains says whether the log knows position p to be of x's epoch.
func (l *Log) contains(p, x uint8) bool { return p >= l.beneath && p <= l.n && l.e[p]>>3 == x>>3 }

// covers says whether the log holds the entry that another's last() names, or has committed a later one.
func (l *Log) covers(last uint16) bool {
	p := max(l.applied, l.beneath)
	return uint16(l.e[p]>>3)<<8|uint16(p) >= last || l.contains(uint8(last), uint8(last>>8)<<3)
}

func (l *Log) same(o *Log, p uint8) bool { return o.contains(p, o.e[p]) && l.contains(p, o.e[p]) }

// match is the highest position at which both logs know the same epoch.
func (l *Log) match(o *Log) (uint8, bool) {
	for p := int(min(l.n, o.n)); p >= 0; p-- {
		if l.same(o, uint8(p)) {
			return uint8(p), true
		}
	}
	return 0, false
}

// writes is the set of writes in the state, or in the log up to limit.
func (l *Log) writes(limit uint8) (set uint8) {
	for p := uint8(1); p <= limit; p++ {
		if p <= l.applied || l.has(p) {
			set |= 1 << (l.e[p] & 7)
		}
	}
	return set &^ 1
}

// truncate drops store i's entries above n.
func (s *State) truncate(i int, n uint8) {
	me := &s.st[i]
	l := &me.log
	if n < l.applied {
		s.fail(appliedDropped)
		l.applied = n
	}
	me.held -= min(me.held, l.n-min(n, l.n))
	clear(l.e[n+1:])
	l.n, l.beneath, me.dur = n, min(l.beneath, n), min(me.dur, n)
}

// restartLog drops all of store i's entries. Its log goes on above position p, of x's epoch.
func (s *State) restartLog(i int, p, x uint8) {
	me := &s.st[i]
	l := &me.log
	s.truncate(i, l.applied)
	if p > l.applied {
		l.e[p] = x &^ 7
	}
	l.n, l.beneath, me.dur = p, p, p
}

// apply has store i apply its entries through to.
func (s *State) apply(i int, to uint8) {
	for l := &s.st[i].log; l.applied < to && l.has(l.applied+1); {
		s.applyNext(l, l.e[l.applied+1])
	}
}

func (s *State) applyNext(l *Log, x uint8) {
	l.applied++
	l.e[l.applied] = x
	if s.never>>(x&7)&1 != 0 {
		s.fail(staleApplied)
	}
	if s.unchecked>>(x&7)&1 != 0 {
		s.fail(unchecked)
	}
	if l.applied > s.truth.n {
		s.truth.push(x)
	} else if s.truth.e[l.applied] != x {
		s.fail(appliedDropped)
	}
}
