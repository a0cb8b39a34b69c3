package founding

// growth is a state of three sites with two older stores each, and a new store at the first. Once the new one has
// a copy, members on a backup of their folders and their file must not leap: they would not wait for its records.
type growth struct {
	// informed has the older stores with the file that lists the new one, and gone those that are retired, and never answer again.
	informed, gone set
	// used says that the new store has a copy, and missed that members have then leapt without knowing of it.
	used, missed bool
}

const growthSites, storesAtSite = 3, 2

// growthRules are those that can be left out.
type growthRules struct {
	// newStoreIsNoWitness keeps the new store's own file from counting for its site.
	newStoreIsNoWitness bool
	// sites is how many must have an informed store, or only gone ones.
	sites int
}

func storesAt(site int) set { return (1<<storesAtSite - 1) << (site * storesAtSite) }

func (r growthRules) steps(g growth, visit func(growth)) {
	for store := range growthSites * storesAtSite {
		visit(growth{g.informed | 1<<store, g.gone, g.used, g.missed})
		visit(growth{g.informed, g.gone | 1<<store, g.used, g.missed})
	}
	// The members hear just the stores that would not tell them of the later file.
	missing := 0
	for site := range growthSites {
		if (g.informed|g.gone)&storesAt(site) != 0 {
			missing++
		}
	}
	visit(growth{g.informed, g.gone, g.used || r.mayUse(g), g.missed || g.used && missing <= 1})
}

func (r growthRules) mayUse(g growth) bool {
	witnesses := 0
	for site := range growthSites {
		if g.informed&storesAt(site) != 0 || g.gone&storesAt(site) == storesAt(site) || site == 0 && !r.newStoreIsNoWitness {
			witnesses++
		}
	}
	return witnesses >= r.sites
}

func (g growth) sound() bool { return !g.missed }
