package founding

// growth is a state of some sites with two older stores each, and a new store at the first. Once the new one has
// a copy, members on a backup of their folders and their file must not leap: they would not wait for its records.
type growth struct {
	// informed has the older stores with the file that lists the new one.
	informed, retired set
	// used says that the new store has a copy, and missed that members have then leapt without knowing of it.
	used, missed bool
}

const storesAtSite = 2

// growthRules give the cluster, and the ways in which the rule can be weakened.
type growthRules struct {
	sites int
	// retiredStayDown assumes that no retired store's machine ever boots again.
	retiredStayDown bool
	// oneWitness is content with one site, of the two that must have an informed store.
	oneWitness bool
	// These count a site for the new store's own file, for a retired store's, and if all its older stores are retired.
	newStoreCounts, retiredStoreCounts, retiredSiteCounts bool
	// witnessRetires lets an informed store be retired once the new one is in use. The controller does not refuse that: see the known issues.
	witnessRetires bool
}

func storesAt(site int) set { return (1<<storesAtSite - 1) << (site * storesAtSite) }

func (r growthRules) steps(g growth, visit func(growth)) {
	for store := range r.sites * storesAtSite {
		visit(growth{g.informed | 1<<store, g.retired, g.used, g.missed})
		if !g.used || g.informed&(1<<store) == 0 || r.witnessRetires {
			visit(growth{g.informed, g.retired | 1<<store, g.used, g.missed})
		}
	}
	visit(growth{g.informed, g.retired, g.used || r.mayUse(g), g.missed || g.used && r.mayLeapUninformed(g)})
}

// mayLeapUninformed has the members hear just the stores that would not tell them of the later file.
// They miss no retired store, since an operator retires it again.
func (r growthRules) mayLeapUninformed(g growth) bool {
	silent, missing, heard := g.informed, 0, 0
	if r.retiredStayDown {
		silent |= g.retired
	}
	for site := range r.sites {
		if g.informed&^g.retired&storesAt(site) != 0 {
			missing++
		}
		if storesAt(site)&^silent != 0 {
			heard++
		}
	}
	return missing <= 1 && heard >= 2
}

func (r growthRules) mayUse(g growth) bool {
	counted, witnesses := g.informed&^g.retired, 0
	if r.retiredStoreCounts {
		counted = g.informed
	}
	for site := range r.sites {
		if counted&storesAt(site) != 0 || r.newStoreCounts && site == 0 || r.retiredSiteCounts && storesAt(site)&^g.retired == 0 {
			witnesses++
		}
	}
	return counted != 0 && (witnesses >= 2 || r.oneWitness)
}

func (g growth) sound() bool { return !g.missed }
