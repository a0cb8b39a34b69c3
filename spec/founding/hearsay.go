package founding

// rumour is a state of one cell whose stores, at different sites, may all go back to old folders. A gateway outlives them.
// Members must not go on by themselves from a record that the gateway knows to be followed by another pair's.
// Nor may its word stop them unless their own disks, and perhaps two stores', have lost records.
type rumour struct {
	// latest is the members' last committed record, and served the last that a pair has saved.
	latest, served uint8
	// known has the latest record on each store's disk.
	known     [maxWitnesses]uint8
	restarted set
	// routed is the gateway's record. knew is what it was at the founding, and heard what has reached the members.
	routed, knew, heard uint8
	// founded says that the members have started again from the record seed, and reported that the gateway has subscribed since.
	founded, reported bool
	seed              uint8
	// reverted and needless are the two ways to fail.
	reverted, needless bool
}

// hearsayRules give the cluster, and the rules that can be left out.
type hearsayRules struct {
	sites int
	// gatewaysObject leaves the leap to an operator if a gateway knows more than members and stores.
	// gatewaysAwaited gives gateways time to say so. twoMayBeOld confines both to stores restarted or missing at two sites.
	// doubtKeepsRoutes has members in doubt tell no gateway to forget its routes.
	gatewaysObject, gatewaysAwaited, twoMayBeOld, doubtKeepsRoutes bool
}

func (r hearsayRules) steps(s rumour, visit func(rumour)) {
	if s.founded {
		r.stepsInDoubt(s, visit)
		return
	}
	if next := s; s.latest < maxMoves {
		next.latest++
		visit(next)
	}
	told := s
	told.routed = s.latest
	visit(told)
	for pair := range set(1) << r.sites {
		if next := s; pair.size() == 2 {
			next.served = s.latest
			for store := range r.sites {
				if pair&(1<<store) != 0 {
					next.known[store] = s.latest
				}
			}
			visit(next)
		}
	}
	for store := range r.sites {
		for folder := range s.known[store] + 1 {
			next := s
			next.known[store], next.restarted = folder, s.restarted|1<<store
			visit(next)
		}
	}
	for seed := range s.latest + 1 {
		next := s
		next.founded, next.seed, next.knew = true, seed, s.routed
		visit(next)
	}
}

func (r hearsayRules) stepsInDoubt(s rumour, visit func(rumour)) {
	subscribed := s
	subscribed.reported, subscribed.heard = true, max(s.heard, s.routed)
	visit(subscribed)
	refounded := s
	refounded.reported, refounded.heard = false, 0
	visit(refounded)
	if next := s; !r.doubtKeepsRoutes {
		next.routed = s.seed
		visit(next)
	}
	for missing := range set(1) << r.sites {
		if missing.size() > 1 || r.storeKnowsMore(s, missing) {
			continue
		}
		twoSuspects := (s.restarted | missing).size() >= 2
		next, asks := s, twoSuspects || !r.twoMayBeOld
		switch {
		case asks && r.gatewaysAwaited && !s.reported:
		case asks && r.gatewaysObject && s.heard > s.seed:
			next.needless = s.seed == s.latest || !twoSuspects
		default:
			next.reverted = min(s.served, s.knew) > s.seed
		}
		visit(next)
	}
}

func (r hearsayRules) storeKnowsMore(s rumour, missing set) bool {
	for store := range r.sites {
		if missing&(1<<store) == 0 && s.known[store] > s.seed {
			return true
		}
	}
	return false
}

func (s rumour) sound() bool { return !s.reverted && !s.needless }
