package founding

const (
	maxWitnesses = 4
	maxMoves     = 2
)

// trail is a state of one cell that moves among stores in use at different sites, any number of which start on empty or old folders.
// Members that have lost its latest records must not go on by themselves from an earlier one.
type trail struct {
	// pairs has that of each record. The latest is number moves.
	pairs [maxMoves + 1]set
	moves uint8
	// known has the latest record on each store's disk.
	known [maxWitnesses]uint8
	// logless has the stores with no log of the cell. No leader has vouched for the disks in blank, or for the processes in restarted.
	logless, blank, restarted set
	// reverted says that members have leapt from an earlier record.
	reverted bool
}

// witnessRules give the cluster, and the rules that can be left out.
type witnessRules struct {
	sites int
	// oldFolders lets a store start on any earlier folder. Members that then miss no store need an outside witness, so those leaps are left to archive.go.
	oldFolders bool
	// restartedIsMissing leaves the leap to an operator if one store is missing and another has restarted. twoBlankWait does if
	// two are blank and have no log, while one of the record's pair has lost its own.
	restartedIsMissing, twoBlankWait bool
	// voucherNeedsRecord has a leader vouch for one of the pair only once that has saved its record.
	voucherNeedsRecord bool
}

func (r witnessRules) first() trail {
	const pair = 0b11
	return trail{pairs: [maxMoves + 1]set{pair}, logless: (1<<r.sites - 1) &^ pair}
}

func (r witnessRules) steps(t trail, visit func(trail)) {
	for store := range r.sites {
		r.storeSteps(t, store, visit)
		if t.moves < maxMoves && (t.pairs[t.moves]&^t.logless)&(1<<store) != 0 {
			r.movesFrom(t, store, visit)
		}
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

// movesFrom gives the log of one of the pair to any two stores.
func (r witnessRules) movesFrom(t trail, source int, visit func(trail)) {
	for pair := range set(1) << r.sites {
		if pair.size() != 2 {
			continue
		}
		next := t
		next.moves++
		next.pairs[next.moves], next.logless = pair, t.logless&^pair
		for store := range r.sites {
			if store == source || pair&(1<<store) != 0 {
				next.known[store] = next.moves
			}
		}
		visit(next)
	}
}

func (r witnessRules) storeSteps(t trail, store int, visit func(trail)) {
	self := set(1) << store
	emptied := t
	emptied.known[store], emptied.logless, emptied.blank, emptied.restarted = 0, t.logless|self, t.blank|self, t.restarted|self
	visit(emptied)
	for folder := range t.known[store] {
		if next := t; r.oldFolders {
			next.known[store], next.restarted = folder, t.restarted|self
			visit(next)
		}
	}
	vouched := t
	vouched.blank, vouched.restarted = t.blank&^self, t.restarted&^self
	if t.pairs[t.moves]&self != 0 && r.voucherNeedsRecord {
		vouched.known[store] = t.moves
	}
	visit(vouched)
}

func (r witnessRules) mayLeap(t trail, from uint8, missing set) bool {
	for store := range r.sites {
		if missing&(1<<store) == 0 && t.known[store] > from {
			return false
		}
	}
	if missing != 0 {
		return t.restarted&^missing == 0 || !r.restartedIsMissing
	}
	forgetful := (t.blank&t.logless).size() >= 2 && t.pairs[from]&t.logless != 0
	return !r.oldFolders && (!forgetful || !r.twoBlankWait)
}

func (t trail) sound() bool { return !t.reverted }
