package founding

import (
	"math/bits"
	"slices"
)

const (
	members = 5
	// booting stands in a member's place for a history. Histories are numbered in the order of their offers.
	booting = 0
	// maxHistories is enough for a rule about any two. A member in a third would only be silent to both.
	maxHistories = 2
)

// set has a bit for each member.
type set uint8

func (s set) size() int { return bits.OnesCount8(uint8(s)) }

// group is a state of the five members. Messages are not in it, since any may be delayed without bound:
// a booting member may hold an answer from every moment since its boot began, and an offer stays on its way.
// Members restart any number of times. No disk is in it either, as none is trusted.
type group struct {
	// in is each member's history.
	in [members]uint8
	// heard has, for each booting member and each history, the others that have been in that since its boot began.
	heard [members][maxHistories + 1]set
	// offered has the members that can still take each history's offer, and took those that have.
	offered, took [maxHistories + 1]set
	histories     uint8
	// left has the history that each booting member has left within its process, and was those that each has ever been in.
	left [members]uint8
	was  [maxHistories + 1]set
	// returned says that a member has followed into a history, as a newcomer, which it had been in before.
	returned bool
}

// historyRules are those that can be left out.
type historyRules struct {
	// joinAnswers is how many must answer from one history for a member to join it.
	joinAnswers int
	// offerNamesBoot and answerNamesBoot void each in a member's later boots.
	offerNamesBoot, answerNamesBoot bool
	// followCommitted lets a member follow into a later history only once that has committed, which
	// takes three. forgetLeft has a restart forget which history was left.
	followCommitted, forgetLeft bool
}

// first returns the state in which all five boot for the first time.
func (r historyRules) first() (g group) {
	r.listen(&g, 0)
	return g
}

func (g *group) running(history uint8) (s set) {
	for m, in := range g.in {
		if in == history {
			s |= 1 << m
		}
	}
	return s
}

// steps gives every state that may follow.
func (r historyRules) steps(g group, visit func(group)) {
	for m := range members {
		enter := func(g group, history uint8) {
			g.in[m] = history
			if history != booting {
				g.left[m], g.was[history] = 0, g.was[history]|1<<m
			}
			r.listen(&g, m)
			visit(g.sorted())
		}
		restarted := g
		restarted.left[m] = 0
		if !r.forgetLeft && g.was[1]&(1<<m) != 0 {
			restarted.left[m] = 1 // As an old disk would say.
		}
		enter(restarted, booting)
		if leaving := g; g.in[m] != booting {
			leaving.left[m] = g.in[m] % maxHistories // No history follows the last.
			enter(leaving, booting)
			continue
		}
		for h := uint8(1); h <= g.histories; h++ {
			if g.heard[m][h].size() >= r.joinAnswers {
				enter(g, h)
			}
			if followed := g; g.left[m] != 0 && g.left[m] < h && g.heard[m][h] != 0 && (g.took[h].size() >= 3 || !r.followCommitted) {
				followed.returned = g.returned || g.was[h]&(1<<m) != 0
				enter(followed, h)
			}
			if taken := g; g.offered[h]&(1<<m) != 0 {
				taken.took[h] |= 1 << m
				enter(taken, h)
			}
		}
		if offer := g; g.histories < maxHistories && g.heard[m][booting].size() >= 2 {
			offer.histories++
			// Offers to boots that have ended are left out, as nobody can take them.
			offer.offered[offer.histories], offer.took[offer.histories] = g.running(booting), 1<<m
			if !r.offerNamesBoot {
				offer.offered[offer.histories] |= g.heard[m][booting]
			}
			enter(offer, offer.histories)
		}
	}
}

// listen follows a change in one member: what named its last boot is void, and all that boot hear the news.
func (r historyRules) listen(g *group, changed int) {
	if r.answerNamesBoot {
		g.heard[changed] = [maxHistories + 1]set{}
	}
	for h := range g.offered {
		if r.offerNamesBoot {
			g.offered[h] &^= 1 << changed
		}
	}
	for m := range members {
		for other, in := range g.in {
			if g.in[m] == booting && other != m {
				g.heard[m][in] |= 1 << other
			}
			if g.heard[m][in].size() >= 3 {
				g.heard[m][in] = 1<<members - 1 // It no longer matters which.
			}
		}
	}
}

// sorted renumbers the members by what each has done. The rules do not tell them apart, so most states then count once.
func (g group) sorted() group {
	var key [members]int
	for m, in := range g.in {
		key[m] = int(in)<<2 | int(g.left[m])
		for h := range g.offered {
			key[m] = key[m]<<6 | int(g.was[h]>>m&1)<<5 | int(g.offered[h]>>m&1)<<4 | int(g.took[h]>>m&1)<<3 | g.heard[m][h].size()
		}
	}
	order := [members]int{0, 1, 2, 3, 4}
	slices.SortStableFunc(order[:], func(a, b int) int { return key[a] - key[b] })
	renumber := func(s set) (to set) {
		for m, was := range order {
			to |= s >> was & 1 << m
		}
		return to
	}
	to := group{histories: g.histories, returned: g.returned}
	for h := range g.offered {
		to.offered[h], to.took[h], to.was[h] = renumber(g.offered[h]), renumber(g.took[h]), renumber(g.was[h])
		for m, was := range order {
			to.in[m], to.left[m], to.heard[m][h] = g.in[was], g.left[was], renumber(g.heard[was][h])
		}
	}
	return to
}

// sound reports whether no history has a quorum unless three took its offer, and none has one after three took a
// later offer. A member that follows copies no promises, so it must be new to the history.
func (g group) sound() bool {
	ended := false
	for h := g.histories; h >= 1; h-- {
		if g.running(h).size() >= 3 && (ended || g.took[h].size() < 3) {
			return false
		}
		ended = ended || g.took[h].size() >= 3
	}
	return !g.returned
}
