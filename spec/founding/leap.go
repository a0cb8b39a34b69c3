package founding

const (
	maxSites   = 4
	maxLeapers = 2
	// maxEpoch bounds a reservation, in spans.
	maxEpoch = 2
)

type reservation struct{ history, epoch uint8 }

// cluster is a state of one store at each site, under histories that follow one another. A leader knows
// nothing for sure, so it may ask for any epoch, and a request of any history may arrive at any later time.
type cluster struct {
	saved [maxSites]reservation
	// shown has the sites whose beats have shown each epoch to the present history.
	shown   [maxEpoch + 1]set
	history uint8
	// emptied counts the disks that have been lost.
	emptied int
	// earlier is the highest epoch that an earlier history leapt to. least and most bound the present one's.
	earlier, least, most uint8
}

// leapRules are those that can be left out.
type leapRules struct {
	// missing is how many sites may have yet to accept.
	missing int
	// onlyHigher has a store refuse any other reservation, and namesHistory has a leader count only its own.
	onlyHigher, namesHistory bool
	// Of so many sites, emptied may lose their disks.
	sites, emptied int
}

func (r leapRules) steps(c cluster, visit func(cluster)) {
	if c.history < maxLeapers {
		visit(cluster{saved: c.saved, emptied: c.emptied, history: c.history + 1, earlier: max(c.earlier, c.most)})
	}
	for site, saved := range c.saved[:r.sites] {
		if next := c; c.emptied < r.emptied {
			next.saved[site], next.emptied = reservation{}, c.emptied+1
			visit(next)
		}
		if next := c; saved.epoch > 0 && (saved.history == c.history || !r.namesHistory) {
			next.shown[saved.epoch] |= 1 << site
			visit(next)
		}
		for history := uint8(1); history <= c.history; history++ {
			for epoch := uint8(1); epoch <= maxEpoch; epoch++ {
				if next := c; epoch > saved.epoch || !r.onlyHigher {
					next.saved[site] = reservation{history, epoch}
					visit(next)
				}
			}
		}
	}
	for epoch := uint8(1); epoch <= maxEpoch; epoch++ {
		if next := c; c.shown[epoch].size() >= r.sites-r.missing {
			next.most = max(c.most, epoch)
			if c.least == 0 || epoch < c.least {
				next.least = epoch
			}
			visit(next)
		}
	}
}

// sound reports whether every leap of the present history passes those of earlier ones.
func (c cluster) sound() bool { return c.least == 0 || c.least > c.earlier }
