package founding

import (
	"cmp"
	"slices"
)

// seeding follows one entry of a running history, while one member gathers answers to found the next.
// Members restart any number of times, and one disk may be lost. The founder may hold an answer for any time.
type seeding struct {
	// members has the founder first.
	members         [members]seeder
	committed, lost bool
}

// seeder is a member, and what the founder knows of it, as a set of the flags below.
type seeder uint8

const (
	runs seeder = 1 << iota
	hasEntry
	// answered says that the founder holds an answer, and answeredEntry that its log had the entry.
	answered
	answeredEntry
	// answeredBoot says that the answer is from the member's present boot, so that it would take an offer.
	answeredBoot
	// knownBoot says that the founder knew of that boot when it last asked everyone again.
	knownBoot

	answer = answered | answeredEntry | answeredBoot
)

// seedRules are those that can be left out.
type seedRules struct {
	// answers is how many others the founder must have heard.
	answers int
	// askAgain allows an offer only to boots that were known before the answers were asked for.
	askAgain bool
}

func (seedRules) first() (s seeding) {
	for m := range s.members {
		s.members[m] = runs
	}
	return s
}

// count returns how many members have all the flags.
func (s seeding) count(flags seeder) (n int) {
	for _, m := range s.members {
		if m&flags == flags {
			n++
		}
	}
	return n
}

// steps gives every state that may follow.
func (seedRules) steps(s seeding, visit func(seeding)) {
	s.committed = s.committed || s.count(runs|hasEntry) >= 3
	for m, was := range s.members {
		become := func(s seeding, is seeder) {
			s.members[m] = is
			slices.SortFunc(s.members[1:], cmp.Compare) // The rules do not tell the others apart.
			visit(s)
		}
		next, kept := s, was&^(runs|answeredBoot|knownBoot)
		if m == 0 {
			for other := range next.members {
				next.members[other] &= runs | hasEntry // The founder's answers end with its boot.
			}
		}
		become(next, kept)
		if !s.lost {
			wiped := next
			wiped.lost = true
			become(wiped, kept&^hasEntry)
		}
		if was&runs != 0 {
			become(s, was|hasEntry)
		} else if s.count(runs) >= 3 {
			// It joins, and copies the best of any three logs.
			if s.count(runs|hasEntry) > 0 {
				become(next, kept|runs|hasEntry)
			}
			if s.count(runs)-s.count(runs|hasEntry) >= 3 {
				become(next, kept&^hasEntry|runs)
			}
		}
		if m != 0 && s.members[0]&runs == 0 {
			become(s, was.answering())
		}
	}
	for m, was := range s.members {
		s.members[m] &^= answer | knownBoot
		if was&answeredBoot != 0 {
			s.members[m] |= knownBoot
		}
	}
	visit(s)
}

// answering returns the member once the founder holds an answer that it gives now.
func (m seeder) answering() seeder {
	m = m&^answer | answered
	if m&hasEntry != 0 {
		m |= answeredEntry
	}
	if m&runs == 0 {
		m |= answeredBoot
	}
	return m
}

// sound reports whether a founder whose offer two would take knows of a log with the entry, if that was committed.
func (r seedRules) sound(s seeding) bool {
	taker := answeredBoot
	if r.askAgain {
		taker |= knownBoot
	}
	founds := s.count(answered) >= r.answers && s.count(taker) >= 2
	return !founds || !s.committed || s.members[0]&hasEntry != 0 || s.count(answeredEntry) > 0
}
