package founding

const (
	maxWitnesses = 4
	maxMoves     = 2
)

// trail is a state of one cell that moves among stores at different sites, any number of which lose their disks.
// Members that have lost its latest records must not go on by themselves from an earlier one.
type trail struct {
	// pair is that of the latest record, which is number moves.
	pair  set
	moves uint8
	// known has the latest record on each store's disk, and booted the latest that there was as its process started.
	known, booted [maxWitnesses]uint8
	blank         set
	// reverted says that members have leapt from an earlier record.
	reverted bool
}

// witnessRules give the cluster, and the rules that can be left out.
type witnessRules struct {
	sites int
	// blankIsMissing counts a blank store as missing beside one that is. twoBlankWait leaves the leap to an operator if two are blank.
	blankIsMissing, twoBlankWait bool
}

func (r witnessRules) steps(t trail, visit func(trail)) {
	for pair := range set(1) << r.sites {
		if next := t; pair.size() == 2 && t.moves < maxMoves {
			next.pair, next.moves = pair, t.moves+1
			for store := range r.sites {
				if pair&(1<<store) != 0 {
					next.known[store] = next.moves
				}
			}
			visit(next)
		}
	}
	for store := range r.sites {
		emptied, vouched := t, t
		emptied.known[store], emptied.booted[store], emptied.blank = 0, t.moves, t.blank|1<<store
		visit(emptied)
		vouched.blank &^= 1 << store
		if t.pair&(1<<store) != 0 {
			vouched.known[store] = t.moves
		}
		visit(vouched)
	}
	for from := range t.moves {
		for missing := range set(1) << r.sites {
			if next := t; missing.size() <= 1 && r.mayLeap(t, from, missing) {
				next.reverted = true
				visit(next)
			}
		}
	}
}

func (r witnessRules) mayLeap(t trail, from uint8, missing set) bool {
	var forgetful set
	for store := range r.sites {
		if missing&(1<<store) == 0 && t.known[store] > from {
			return false
		}
		if t.booted[store] >= from { // Otherwise the members' records may name the process.
			forgetful |= t.blank & (1 << store)
		}
	}
	if missing != 0 {
		return t.blank&^missing == 0 || !r.blankIsMissing
	}
	return forgetful.size() < 2 || !r.twoBlankWait
}

func (t trail) sound() bool { return !t.reverted }
