package health

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file works out from the setbacks and the late paths whose fault they are: a store's, a link's
// or a site's. Among many stores each has few partners, and so too few failures to show that
// its site's link is bad. They are therefore pooled by site, and one rule judges both levels.

// failure is two stores that failed to work together, or two sites, each named by its siteNode.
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
	failed, blamed, late cell.SiteSet
	proven               bool
}

// blames is what the failures add up to.
type blames struct {
	culprits map[cell.NodeID]culprit
	// many is three other sites, or all of them if there are fewer.
	many int
	// cuts has the live sites from which each is cut off. They count as failures of all its stores.
	cuts cell.BySite[cell.SiteSet]
	// slowLinks has the links whose delays no single store explains.
	slowLinks cell.BySite[cell.SiteSet]
}

// failures lists those in force, in no order. They are only added to sets.
func (j *Judge) failures() (all []failure) {
	add := func(pair nodePair, s signs) {
		all = append(all, failure{[2]cell.Node{j.node(pair[0]), j.node(pair[1])}, s})
	}
	for c := range j.penalties.records {
		switch {
		case c.of[0] == c.of[1] || !j.penalties.inForce(c):
		case c.offence == offenceSetback:
			add(c.of, signSetback)
		case c.offence == offenceLag:
			add(c.of, signLate|signProven)
		}
	}
	for pair, e := range j.lags {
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

// judged returns the blames, which are worked out once for each change of the failures.
func (j *Judge) judged() *blames {
	if j.blames != nil {
		return j.blames
	}
	v := new(blames)
	j.blames = v
	ofStores := j.failures()
	if ofStores == nil {
		return v
	}
	sites := j.Topology.Sites()
	v.many = min(3, sites.Count()-1)
	v.culprits = make(map[cell.NodeID]culprit)
	for a := range sites.All {
		for b := range sites.All {
			v.cuts[a].Set(b, a != b && j.cut(a, b) && !j.detector.SiteDead(b))
		}
	}
	ofLinks := pool(ofStores)
	for _, f := range ofLinks {
		a, b := f.ends[0].Site, f.ends[1].Site
		v.slowLinks[a].Add(b)
		v.slowLinks[b].Add(a)
	}
	v.share(ofLinks)
	// A failure that one end's site accounts for says nothing against the other end.
	v.share(slices.DeleteFunc(ofStores, func(f failure) bool {
		return v.lagsWidely(siteNode(f.ends[0].Site)) || v.lagsWidely(siteNode(f.ends[1].Site))
	}))
	return v
}

// node keeps the id of a store that has left the topology.
func (j *Judge) node(id cell.NodeID) cell.Node { return cell.Node{ID: id, Site: j.store(id).Site} }

// pool returns the links on which two stores at each end are late. With
// only one at either end, that store may be the cause.
func pool(ofStores []failure) (ofLinks []failure) {
	type end struct {
		store   cell.NodeID
		several bool
		signs
	}
	toward := make(map[[2]cell.Site]end)
	for _, f := range ofStores {
		if f.signs&signLate == 0 {
			continue
		}
		for i, own := range f.ends {
			way := [2]cell.Site{own.Site, f.ends[1-i].Site}
			t := toward[way]
			toward[way] = end{own.ID, t.several || t.store != 0 && t.store != own.ID, t.signs | f.signs}
		}
	}
	for way, t := range toward {
		if a, b := way[0], way[1]; a > b && t.several && toward[[2]cell.Site{b, a}].several {
			ofLinks = append(ofLinks, failure{[2]cell.Node{{ID: siteNode(a), Site: a}, {ID: siteNode(b), Site: b}}, t.signs})
		}
	}
	return ofLinks
}

// share gives the blame for each failure to the end that has failed with more sites, or else to both.
func (v *blames) share(failures []failure) {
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
	eachEnd(func(own *culprit, other cell.Node, _ signs) { own.failed.Add(other.Site) })
	eachEnd(func(own *culprit, other cell.Node, s signs) {
		theirs := v.culprits[other.ID].failed
		if s&signSetback != 0 && own.failed.Count() >= theirs.Count() {
			own.blamed.Add(other.Site)
		}
		if s&signLate != 0 && own.failed.Count() > theirs.Count() {
			own.late.Add(other.Site)
			own.proven = own.proven || s&signProven != 0
		}
	})
}

func (v *blames) failsWidely(id cell.NodeID) bool {
	c := v.culprits[id]
	return c.blamed.Count() >= 2
}

func (v *blames) lagsWidely(id cell.NodeID) bool {
	c := v.culprits[id]
	return c.proven && (c.late.Count() >= 2 || c.failed.Count() >= v.many)
}

// atFault reports whether a store has failed alone, or it or its site is to blame with two sites.
// Otherwise one that reaches no other store would be tried with each of them in turn.
func (j *Judge) atFault(s *store) bool {
	v := j.judged()
	return v.failsWidely(s.ID) || v.failsWidely(siteNode(s.Site)) || j.setBack(s.ID, s.ID) || j.badlyLinked(s)
}

// badlyLinked reports whether a store or its site is to blame for lag with two sites, or with one and
// has failed with many. Gateways then fare no better, so even its cells whose pairs look well must leave.
func (j *Judge) badlyLinked(s *store) bool {
	v := j.judged()
	return v.lagsWidely(s.ID) || v.lagsWidely(siteNode(s.Site))
}

// apart reports whether two stores have failed together, or others have on the link between them.
func (j *Judge) apart(a, b *store) bool {
	return j.setBack(a.ID, b.ID) || j.lags[pairOf(a.ID, b.ID)].level >= lagNoted || j.judged().slowLinks[a.Site].Has(b.Site)
}
