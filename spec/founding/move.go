package founding

// move is a state of members of which the first few are given new machines. The old machines may run on
// behind a cut. Each other member talks either to the old ones or to the new, as it learns of the
// revocation before it hears anything from a new one.
type move struct {
	// informed has the other members that refuse the old machines, and active the new machines that take part.
	informed, active set
}

// moveRules are those that can be left out.
type moveRules struct {
	// So many members are moved at once, and each takes part on so many others' answers, by joining or founding.
	moved, answers int
}

func (r moveRules) steps(m move, visit func(move)) {
	for member := range members {
		next := m
		if member >= r.moved {
			next.informed |= 1 << member
		} else if m.informed.size()+r.moved-1 >= r.answers {
			next.active |= 1 << member
		}
		visit(next)
	}
}

// sound reports whether the old machines have lost their quorum by the time that a new one takes part.
func (r moveRules) sound(m move) bool { return m.active == 0 || members-m.informed.size() <= members/2 }
