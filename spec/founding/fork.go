package founding

import "math/bits"

// A fork is a roster that reaches some nodes past the log: by `--unchecked`, as a revocation with no quorum, or in a
// file that is copied by hand. roster.go leaves those out. Here they meet the rules for a new store of newstore.go.

// addsStore is the roster that first lists the new store. Its rival, and all that come from that, do not.
const addsStore = firstRoster << 1

// revision is the number that a roster shares with its rivals.
func (r roster) revision() int { return bits.Len8(uint8(r)) }

// split is a state of an older store at each site, and the members, taken as one. Once the new store
// has a copy, members whose roster lacks it must not leap: they would not wait for its records.
type split struct {
	stores  [maxSites]roster
	members roster
	// used says that the new store has a copy, and missed that members have then leapt without knowing of it.
	used, missed bool
}

// forkRules give the cluster, and the rules that can be left out.
type forkRules struct {
	sites int
	// forkIsLater has a store on a fork hold up a leap, as one with a higher number does.
	forkIsLater bool
	// forkIsBehind has it count as lacking the new store. laterIsBehind does so for a store with a higher number
	// too: it reports only its last revision's id, so members cannot tell whether that comes from theirs.
	forkIsBehind, laterIsBehind bool
}

func (r forkRules) first() split {
	s := split{members: firstRoster}
	for site := range r.sites {
		s.stores[site] = firstRoster
	}
	return s
}

func (r forkRules) steps(s split, visit func(split)) {
	// Anyone may be handed any roster. A store takes one that comes from its own, and members may start on any folders.
	for offered := firstRoster; offered < rosterLimit; offered++ {
		for site := range r.sites {
			next := s
			next.stores[site] = take(s.stores[site], offered)
			visit(next)
		}
		visit(split{s.stores, offered, s.used, s.missed})
	}
	// Either step may go without the stores of one site.
	var lagging, later int
	for _, own := range s.stores[:r.sites] {
		ahead, behind := own.revision() > s.members.revision(), own.revision() < s.members.revision()
		forked := !ahead && !s.members.follows(own)
		if behind || forked && r.forkIsBehind || ahead && r.laterIsBehind {
			lagging++
		}
		if ahead || forked && r.forkIsLater {
			later++
		}
	}
	listed := s.members.follows(addsStore)
	visit(split{s.stores, s.members, s.used || listed && lagging <= 1, s.missed || s.used && !listed && later <= 1})
}

func (s split) sound() bool { return !s.missed }
