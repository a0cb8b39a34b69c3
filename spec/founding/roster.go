package founding

// A roster is a revision of the configuration. Operators make them from any copy of their folder, so they form a tree.
// It is written as the path from the first: a leading 1, and then a bit for each choice between two changes.
type roster uint8

const (
	noRoster, firstRoster roster = 0, 1
	// rosterLimit allows two changes in a row.
	rosterLimit roster = 8
)

const rosterSites = 3

// follows reports whether r is the earlier one, or was made from it.
func (r roster) follows(earlier roster) bool {
	for r > earlier {
		r >>= 1
	}
	return r == earlier
}

// ledger is a state of the members, taken as one, and a store at each site. The members may go back to any earlier folders at any time.
type ledger struct {
	// logged is the roster in the log's state. proposed is one that the leader has checked against basis, and appended.
	logged, proposed, basis roster
	// members is what their nodes follow. runs is what each store says that it follows, and saved what it would start on.
	members     roster
	runs, saved [rosterSites]roster
	// heard has the stores that have reported since the members last restarted.
	heard set
	// committed has a bit for every roster that any history has committed, and promised the last of which an operator was told that it is applied.
	committed uint8
	promised  roster
	// refounded says that the members have gone back, and undone that a commit has dropped the promised roster.
	refounded, undone bool
}

// rosterRules are those that can be left out.
type rosterRules struct {
	// compareAndSet voids a proposal if the log's roster has changed since the leader checked it.
	compareAndSet bool
	// awaitsCommit keeps a proposal from the nodes, and seedIsDropped has a founding forget the log's roster, which may be one.
	awaitsCommit, seedIsDropped bool
	// awaitsStores takes no change until all sites but one have reported, and asksStores none that does not follow what each of those has.
	awaitsStores, asksStores bool
	// twoSites has `apply` wait for stores at two sites, and savesFirst has a store save a roster before it says that it follows it.
	twoSites, savesFirst bool
}

func (r rosterRules) first() ledger {
	all := [rosterSites]roster{firstRoster, firstRoster, firstRoster}
	return ledger{members: firstRoster, runs: all, saved: all, heard: 1<<rosterSites - 1, committed: 1 << firstRoster, promised: firstRoster}
}

// take is every node's rule: it follows a roster that comes from its own, whoever passes it on.
func take(own, offered roster) roster {
	if offered.follows(own) {
		return offered
	}
	return own
}

func (r rosterRules) steps(l ledger, visit func(ledger)) {
	r.logSteps(l, visit)
	for site := range rosterSites {
		r.storeSteps(l, site, visit)
	}
	for backup := firstRoster; backup < rosterLimit; backup++ {
		if l.committed&(1<<backup) == 0 {
			continue
		}
		next := l
		next.members, next.heard, next.refounded, next.proposed, next.basis = backup, 0, true, noRoster, noRoster
		next.logged = noRoster
		if !r.seedIsDropped {
			next.logged = max(l.logged, l.proposed)
		}
		visit(next)
	}
	holders := 0
	for _, runs := range l.runs {
		if runs.follows(l.logged) {
			holders++
		}
	}
	if next := l; l.logged != noRoster && (holders >= 2 || holders == 1 && !r.twoSites) && l.logged.follows(l.promised) {
		next.promised = l.logged
		visit(next)
	}
}

func (r rosterRules) logSteps(l ledger, visit func(ledger)) {
	for change := firstRoster + 1; change < rosterLimit && l.proposed == noRoster; change++ {
		if next := l; r.mayPropose(l, change) {
			next.proposed, next.basis = change, l.logged
			visit(next)
			// A second operator's is checked before the first is applied, and gets into the log ahead of it.
			if rival := change ^ 1; r.mayPropose(l, rival) {
				visit(next.commit(rival))
			}
		}
	}
	if next := l; l.proposed != noRoster {
		if l.basis == l.logged || !r.compareAndSet {
			next = l.commit(l.proposed)
		}
		next.proposed, next.basis = noRoster, noRoster
		visit(next)
	}
	if next := l; l.members != l.logged && l.members.follows(l.logged) { // The leader adopts what its node has.
		next.logged = l.members
		visit(next)
	}
	next := l
	next.members = take(l.members, l.logged)
	if !r.awaitsCommit {
		next.members = take(next.members, l.proposed)
	}
	visit(next)
}

func (l ledger) commit(change roster) ledger {
	l.logged, l.undone = change, l.undone || !change.follows(l.promised) && !l.promised.follows(change)
	l.committed |= 1 << change
	return l
}

func (r rosterRules) mayPropose(l ledger, change roster) bool {
	if r.awaitsStores && l.heard.size() < rosterSites-1 {
		return false
	}
	for site, runs := range l.runs {
		if r.asksStores && l.heard&(1<<site) != 0 && !change.follows(runs) {
			return false
		}
	}
	return change != l.logged && change.follows(l.logged) && change.follows(l.members)
}

func (r rosterRules) storeSteps(l ledger, site int, visit func(ledger)) {
	for _, offered := range append(l.runs[:], l.members) {
		next := l
		next.runs[site] = take(l.runs[site], offered)
		if r.savesFirst {
			next.saved[site] = next.runs[site]
		}
		visit(next)
	}
	saves, restarts, reports := l, l, l
	saves.saved[site], restarts.runs[site] = l.runs[site], l.saved[site]
	reports.heard, reports.members = l.heard|1<<site, take(l.members, l.runs[site])
	visit(saves)
	visit(restarts)
	visit(reports)
}

// sound reports whether nodes follow only what was committed, no two have forked unless the members went back, and no
// change that an operator was told of is undone even then.
func (l ledger) sound() bool {
	for _, own := range append(l.runs[:], l.members, max(l.logged, firstRoster)) {
		if l.committed&(1<<own) == 0 || !l.refounded && !l.logged.follows(own) && own != firstRoster {
			return false
		}
	}
	return !l.undone
}
