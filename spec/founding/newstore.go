package founding

// growth is a state of some sites with two older stores each, and a new store at the first. Once the new one has
// a copy, members on a backup of their folders and their file must not leap: they would not wait for its records.
//
// Any store may be retired at any time. Restored members accept that too, so no guard on it could help.
type growth struct {
	// informed has the older stores with the file that lists the new one.
	informed, retired set
	// used says that the new store has a copy, and missed that members have then leapt without knowing of it.
	used, missed bool
}

const storesAtSite = 2

// growthRules give the cluster, and the ways in which the rules can be weakened.
type growthRules struct {
	sites int
	// retiredReturn lets a retired store's machine boot again, on the file that it had.
	retiredReturn bool
	// retiredRunOn lets one be retired that is only cut off, and so comes back with no restart.
	retiredRunOn bool
	// restartedIsMissing leaves the leap to an operator if a store is silent, and one at another site has restarted.
	// retiredAreSilent counts a store as silent even if the operator has retired it.
	restartedIsMissing, retiredAreSilent bool
	// rumoured says that some node in the members' reach, of any role, has heard that there is a later file.
	rumoured bool
	// twoMayLag lets two sites lack the file, and not one. twoWitnesses is content if two have it.
	twoMayLag, twoWitnesses bool
	// oneSiteLeaps lets members leap on the word of one site, and not two.
	oneSiteLeaps bool
	// retiredAreHeard has members that know of a later file overlook the silence of retired stores.
	retiredAreHeard bool
}

func storesAt(site int) set { return (1<<storesAtSite - 1) << (site * storesAtSite) }

// sitesOf counts the sites that have any of the stores.
func (r growthRules) sitesOf(stores set) (n int) {
	for site := range r.sites {
		if stores&storesAt(site) != 0 {
			n++
		}
	}
	return n
}

func (r growthRules) steps(g growth, visit func(growth)) {
	for store := range r.sites * storesAtSite {
		visit(growth{g.informed | 1<<store, g.retired, g.used, g.missed})
		visit(growth{g.informed, g.retired | 1<<store, g.used, g.missed})
	}
	visit(growth{g.informed, g.retired, g.used || r.mayUse(g), g.missed || g.used && r.mayLeapUninformed(g)})
}

// mayLeapUninformed has the members hear just the stores that do not have the later file, with any of those that are retired.
func (r growthRules) mayLeapUninformed(g growth) bool {
	gone := g.retired &^ g.informed
	if !r.retiredReturn && !r.retiredRunOn {
		return r.mayLeap(g, 0)
	}
	for returned := gone; ; returned = (returned - 1) & gone {
		if r.mayLeap(g, returned) {
			return true
		}
		if returned == 0 {
			return false
		}
	}
}

func (r growthRules) mayLeap(g growth, returned set) bool {
	silent, missing := g.informed|g.retired&^returned, g.informed&^g.retired
	if r.rumoured && (missing != 0 || silent != 0 && !r.retiredAreHeard) {
		return false
	}
	away := missing
	if r.retiredAreSilent {
		away = silent
	}
	if r.restartedIsMissing && !r.retiredRunOn && away != 0 && returned != 0 && r.sitesOf(away|returned) > 1 {
		return false
	}
	heard := r.sitesOf(^silent)
	return r.sitesOf(missing) <= 1 && (heard >= 2 || heard == 1 && r.oneSiteLeaps)
}

func (r growthRules) mayUse(g growth) bool {
	if r.twoWitnesses {
		return r.sitesOf(g.informed&^g.retired) >= 2
	}
	lagging := r.sitesOf(^(g.informed | g.retired))
	return g.informed != 0 && (lagging <= 1 || lagging == 2 && r.twoMayLag)
}

func (g growth) sound() bool { return !g.missed }
