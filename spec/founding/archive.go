package founding

const maxWrites = 2

// place names one of a cell's entries: the term of the pair that wrote it, and its position.
type place struct{ term, position uint8 }

// witnessed is a state of one cell on three stores, which may all go back to earlier folders, and of its backup.
// Members must not reopen it by themselves without an entry that the newest cut has. Nor may the archive stop
// them if nothing was lost, unless it is out of reach while both of the pair have restarted.
// If no backup runs, they must not reopen it without any committed entry.
type witnessed struct {
	// last is the latest committed entry, and cut the last in the archive.
	last, cut place
	// logs has the end of each store's log. The first two are the pair of term zero, and the last two that of term one.
	logs      [3]place
	restarted set
	// founded says that the members have started again, from the record of term seed. heard is what they have read, and read says that they have.
	founded, read bool
	seed          uint8
	heard         place
	// stopped says that the members' folders have no running backup, or one with no cut yet, and started that an operator has since begun one.
	stopped, started bool
	// ended says that an operator has since stopped the backup, or begun another.
	ended bool
	// leapt says that they have sealed the cell, with floor as the position that a next home must reach.
	leapt bool
	floor uint8
	// reverted and needless are the two ways to fail.
	reverted, needless bool
}

// archiveRules are those that can be left out.
type archiveRules struct {
	// archiveObjects leaves the leap to an operator if no log reaches the cut. cutIsFloor saves the cut's position with the leap.
	archiveObjects, cutIsFloor bool
	// archiveAwaited has members read the archive first, and twoMayBeOld only if stores at two sites have restarted.
	archiveAwaited, twoMayBeOld bool
	// readsAfresh voids what was read before the founding.
	readsAfresh bool
	// witnessStays refuses to end the backup before the leap, if stores at two sites have restarted.
	witnessStays bool
	// noWitnessWaits leaves the leap to an operator if no backup runs and stores at two sites have restarted.
	// noLateWitness refuses to start one meanwhile.
	noWitnessWaits, noLateWitness bool
}

func (r archiveRules) steps(s witnessed, visit func(witnessed)) {
	reading := s
	reading.read, reading.heard = true, s.cut
	switch {
	case s.leapt:
		s.reopen(visit)
	case s.founded:
		visit(reading)
		r.leap(s, visit)
		if next := s; s.restarted.size() < 2 || !r.witnessStays {
			next.ended = true
			visit(next)
		}
		if next := s; s.stopped && (s.restarted.size() < 2 || !r.noLateWitness) {
			next.started = true
			visit(next)
		}
	default:
		visit(reading)
		r.serve(s, visit)
	}
}

func (r archiveRules) serve(s witnessed, visit func(witnessed)) {
	// A write or a failover needs a pair that has all so far, and pairs those two processes.
	for term := s.last.term; term <= 1 && s.last.position < maxWrites && s.logs[1] == s.last; term++ {
		next := s
		next.last = place{term, s.last.position + 1}
		next.logs[term], next.logs[term+1], next.restarted = next.last, next.last, s.restarted&^(0b11<<term)
		visit(next)
	}
	followed, archived, stopped := s, s, s
	followed.logs[2], archived.cut, stopped.stopped = s.last, s.last, true
	visit(followed)
	visit(stopped)
	if !s.stopped {
		visit(archived)
	}
	for store, log := range s.logs {
		for position := range log.position + 1 {
			for term := range log.term + 1 {
				next := s
				next.logs[store], next.restarted = place{term, position}, s.restarted|1<<store
				if position < log.position || term == log.term {
					visit(next)
				}
			}
		}
	}
	for seed := range s.last.term + 1 {
		next := s
		next.founded, next.seed = true, seed
		if r.readsAfresh {
			next.read, next.heard = false, place{}
		}
		visit(next)
	}
}

func (r archiveRules) leap(s witnessed, visit func(witnessed)) {
	reached := false
	for _, log := range s.logs {
		if log.term > s.seed {
			return // That store shows the loss itself.
		}
		reached = reached || log.term >= s.heard.term && log.position >= s.heard.position
	}
	next, twoRestarted := s, s.restarted.size() >= 2
	switch {
	case r.noWitnessWaits && s.stopped && !s.started && twoRestarted:
	case r.archiveAwaited && !s.read && !s.ended && (twoRestarted || !r.twoMayBeOld):
		next.needless = !twoRestarted
	case r.archiveObjects && !reached:
		next.needless = s.seed == s.last.term && s.logs[1] == s.last
	default:
		next.leapt = true
		if r.cutIsFloor {
			next.floor = s.heard.position
		}
	}
	visit(next)
}

// reopen takes the later log of the pair, or the third store's if that is later yet and still up.
func (s witnessed) reopen(visit func(witnessed)) {
	pair := max(s.logs[s.seed].position, s.logs[s.seed+1].position)
	for _, position := range []uint8{pair, max(pair, s.logs[0].position, s.logs[2].position)} {
		if next := s; position >= s.floor {
			owed := s.cut
			if s.stopped {
				owed = s.last
			}
			next.reverted = position < owed.position || s.seed < owed.term
			visit(next)
		}
	}
}

func (s witnessed) sound() bool { return !s.reverted && !s.needless }
