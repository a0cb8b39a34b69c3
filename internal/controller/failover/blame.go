package failover

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file works out from the setbacks and the late paths whose fault they are: a store's, a link's
// or a site's. Among many stores each has few partners, and so too few failures to show that
// its site's link is bad. They are therefore pooled by site, and one rule judges both levels.

// failure is two stores that failed to work together, or two sites, each named by its member.
type failure struct {
	ends [2]cell.Node
	signs
}

// signs is a set of the ways in which two ends have failed.
type signs uint8

const (
	// signSetback is a pair or a plan that was given up.
	signSetback signs = 1 << iota
	// signLate is a delay that stands out, and signProven one that has lasted to lagLimit.
	signLate
	signProven
)

// culprit has the sites with which a store or a site has failed: all of them, those for whose setbacks it
// takes the blame, and those for whose delay it takes it alone. proven says that one such delay is.
type culprit struct {
	failed, blamed, late siteSet
	proven               bool
}

// verdicts is what the failures add up to.
type verdicts struct {
	culprits map[cell.NodeID]culprit
	// cuts has the live sites from which each is cut off. They count as failures of all its stores.
	cuts [cell.Sites + 1]siteSet
	// slowLinks has the links whose delays no single store explains.
	slowLinks [cell.Sites + 1]siteSet
}

// failures lists those in force, in no order. Verdicts only add them to sets.
func (d *round) failures() (all []failure) {
	add := func(pair nodePair, s signs) {
		all = append(all, failure{[2]cell.Node{d.node(pair[0]), d.node(pair[1])}, s})
	}
	for c := range d.penalties.records {
		switch {
		case c.of[0] == c.of[1] || !d.penalties.inForce(c):
		case c.offence == offenceSetback:
			add(c.of, signSetback)
		case c.offence == offenceLag:
			add(c.of, signLate|signProven)
		}
	}
	for pair, e := range d.lags {
		switch {
		case e.level < lagNoted:
		case e.proven:
			add(pair, signLate|signProven)
		default:
			add(pair, signLate)
		}
	}
	return all
}

// judged returns the verdicts, which are worked out once for each change of the failures.
func (d *round) judged() *verdicts {
	if d.verdicts != nil {
		return d.verdicts
	}
	v := new(verdicts)
	d.verdicts = v
	ofStores := d.failures()
	if ofStores == nil {
		return v
	}
	v.culprits = make(map[cell.NodeID]culprit)
	for a := range cell.Site(cell.Sites) {
		for b := range cell.Site(cell.Sites) {
			v.cuts[a][b] = a != b && d.cut(a, b) && !d.SiteDead(b)
		}
	}
	ofLinks := pool(ofStores)
	for _, f := range ofLinks {
		a, b := f.ends[0].Site, f.ends[1].Site
		v.slowLinks[a][b], v.slowLinks[b][a] = true, true
	}
	v.share(ofLinks)
	// A failure that one end's site accounts for says nothing against the other end.
	v.share(slices.DeleteFunc(ofStores, func(f failure) bool {
		return v.lagsWidely(cell.Member(f.ends[0].Site)) || v.lagsWidely(cell.Member(f.ends[1].Site))
	}))
	return v
}

// node keeps the id of a store that has left the topology.
func (d *round) node(id cell.NodeID) cell.Node { return cell.Node{ID: id, Site: d.store(id).Site} }

// pool returns the links on which two stores at each end are late. With
// only one at either end, that store may be the cause.
func pool(ofStores []failure) (ofLinks []failure) {
	var toward [cell.Sites + 1][cell.Sites + 1]struct {
		store   cell.NodeID
		several bool
		signs
	}
	for _, f := range ofStores {
		if f.signs&signLate == 0 {
			continue
		}
		for i, own := range f.ends {
			t := &toward[own.Site][f.ends[1-i].Site]
			t.several = t.several || t.store != 0 && t.store != own.ID
			t.store, t.signs = own.ID, t.signs|f.signs
		}
	}
	for a := range cell.Site(cell.Sites) {
		for b := range a {
			if toward[a][b].several && toward[b][a].several {
				ofLinks = append(ofLinks, failure{[2]cell.Node{{ID: cell.Member(a), Site: a}, {ID: cell.Member(b), Site: b}}, toward[a][b].signs})
			}
		}
	}
	return ofLinks
}

// share gives the blame for each failure to the end that has failed with more sites, or else to both.
func (v *verdicts) share(failures []failure) {
	eachEnd := func(visit func(own *culprit, other cell.Node, s signs)) {
		for _, f := range failures {
			for i, end := range f.ends {
				own, known := v.culprits[end.ID]
				if !known {
					own.failed = v.cuts[end.Site]
				}
				visit(&own, f.ends[1-i], f.signs)
				v.culprits[end.ID] = own
			}
		}
	}
	eachEnd(func(own *culprit, other cell.Node, _ signs) { own.failed.add(other.Site) })
	eachEnd(func(own *culprit, other cell.Node, s signs) {
		theirs := v.culprits[other.ID].failed
		if s&signSetback != 0 && own.failed.count() >= theirs.count() {
			own.blamed.add(other.Site)
		}
		if s&signLate != 0 && own.failed.count() > theirs.count() {
			own.late.add(other.Site)
			own.proven = own.proven || s&signProven != 0
		}
	})
}

func (v *verdicts) failsWidely(id cell.NodeID) bool {
	c := v.culprits[id]
	return c.blamed.count() >= 2
}

func (v *verdicts) lagsWidely(id cell.NodeID) bool {
	c := v.culprits[id]
	return c.proven && (c.late.count() >= 2 || c.failed.count() >= 3)
}

// atFault reports whether a store has failed alone, or it or its site is to blame with two sites.
// Otherwise one that reaches no other store would be tried with each of them in turn.
func (d *round) atFault(s *store) bool {
	v := d.judged()
	return v.failsWidely(s.ID) || v.failsWidely(cell.Member(s.Site)) || d.setBack(s.ID, s.ID) || d.badlyLinked(s)
}

// badlyLinked reports whether a store or its site is to blame for lag with two sites, or with one and
// has failed with three. Gateways then fare no better, so even its cells whose pairs look well must leave.
func (d *round) badlyLinked(s *store) bool {
	v := d.judged()
	return v.lagsWidely(s.ID) || v.lagsWidely(cell.Member(s.Site))
}

// apart reports whether two stores have failed together, or others have on the link between them.
func (d *round) apart(a, b *store) bool {
	return d.setBack(a.ID, b.ID) || d.lags[pairOf(a.ID, b.ID)].level >= lagNoted || d.judged().slowLinks[a.Site][b.Site]
}
