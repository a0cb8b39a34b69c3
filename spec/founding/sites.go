package founding

import "slices"

// network is a state of one store at each of five sites, which join and leave by a list of configurations.
// leap.go shows that a leap passes every earlier one that any of its stores has saved. So here a leap is one
// step, a store either knows of the latest or does not, and there may be any number.
type network struct {
	// knows has the stores with the latest reservation. vouched has those that a controller has vouched for since their disks were empty.
	knows, vouched set
	// emptied has the store, if any, that has lost its disk and has not been vouched for since. There is one at a time.
	emptied set
	// vouchers has the store, if any, to which one is on its way. So has fresh, if that is of the latest reservation.
	vouchers, fresh set
	// newest is the last configuration that has been written. A leader may have that or any earlier one, and file is each store's.
	newest uint8
	file   [siteIDs]uint8
	// reused says that a leap did not pass the one before it.
	reused bool
}

const siteIDs = 5

// siteRules are those that can be left out.
type siteRules struct {
	// blankIsMissing has a leap count a store that nobody has vouched for as missing, unless no store is.
	blankIsMissing bool
	// voucherNamesBoot voids a voucher when its store restarts, and leaderConfirms keeps a leader of an ended history from sending one.
	voucherNamesBoot, leaderConfirms bool
	// heedFiles stops a leap that hears of a later configuration.
	heedFiles bool
	// saveFirst lets a site leave only once all but one of the others have been vouched for with the latest reservation.
	saveFirst bool
	// oneAtATime lets a configuration be written only once all but one of the sites have the one before it.
	oneAtATime bool
}

// siteModel searches one series of configurations, each of which is a set of sites.
type siteModel struct {
	siteRules
	files []set
}

func (m siteModel) first() network {
	return network{knows: m.files[0], vouched: m.files[0]}
}

func (m siteModel) steps(n network, visit func(network)) {
	if next := n; int(n.newest)+1 < len(m.files) && m.mayWrite(n) {
		next.newest++
		visit(next)
	}
	for site := range siteIDs {
		m.storeSteps(n, site, visit)
	}
	for file := range n.newest + 1 {
		for answering := range set(1 << siteIDs) {
			if next := n; m.mayLeap(n, file, answering) {
				next.knows, next.fresh, next.reused = answering, 0, n.knows&answering == 0
				visit(next)
			}
		}
	}
}

func (m siteModel) mayWrite(n network) bool {
	present, next := m.files[n.newest], m.files[n.newest+1]
	saved := present&^next == 0 || (next&^(n.knows&n.vouched)).size() <= 1
	return (saved || !m.saveFirst) && ((present&^n.having(n.newest)).size() <= 1 || !m.oneAtATime)
}

func (m siteModel) storeSteps(n network, site int, visit func(network)) {
	self := set(1) << site
	if !slices.ContainsFunc(m.files[:n.newest+1], func(listed set) bool { return listed&self != 0 }) {
		return
	}
	if next := n; n.file[site] < n.newest {
		next.file[site] = n.newest
		visit(next)
	}
	if next := n; n.emptied&^self == 0 && (n.vouched|n.knows)&self != 0 {
		next.knows, next.vouched, next.emptied = n.knows&^self, n.vouched&^self, self
		if m.voucherNamesBoot {
			next.vouchers, next.fresh = n.vouchers&^self, n.fresh&^self
		}
		visit(next)
	}
	if next := n; n.knows&n.vouched&self == 0 {
		next.vouchers, next.fresh = self, self
		visit(next)
		if !m.leaderConfirms {
			next.fresh &^= self
			visit(next)
		}
	}
	if next := n; n.vouchers&self != 0 {
		next.knows, next.vouched, next.emptied = n.knows|n.fresh&self, n.vouched|self, n.emptied&^self
		next.vouchers, next.fresh = n.vouchers&^self, n.fresh&^self
		visit(next)
	}
}

// having returns the stores whose configuration is this one, or later.
func (n network) having(file uint8) (s set) {
	for site, own := range n.file {
		if own >= file {
			s |= 1 << site
		}
	}
	return s
}

func (m siteModel) mayLeap(n network, file uint8, answering set) bool {
	listed := m.files[file]
	missing := listed &^ answering
	if missing != 0 && m.blankIsMissing {
		missing |= listed &^ n.vouched
	}
	return answering&^listed == 0 && missing.size() <= 1 && (!m.heedFiles || answering&n.having(file+1) == 0)
}

func (n network) sound() bool { return !n.reused }
