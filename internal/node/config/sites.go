package config

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// A site keeps its place in Cluster.Sites for ever, since that is its id. One that leaves is listed in RemovedSites too.

// presentSites leaves out those that have been removed.
func (c *Cluster) presentSites() []string { return without(c.Sites, c.RemovedSites) }

func without(names, others []string) []string {
	return slices.DeleteFunc(slices.Clone(names), func(name string) bool { return slices.Contains(others, name) })
}

func (s *Spec) siteNames() (names []string) {
	for _, site := range s.Sites {
		names = append(names, site.Name)
	}
	return names
}

// takeSites gives the cluster a spec's sites.
func (c *Cluster) takeSites(v *checker, spec *Spec, old *Cluster) {
	wanted := spec.siteNames()
	c.Sites = append(c.Sites, without(wanted, c.Sites)...)
	c.RemovedSites = without(c.Sites, wanted)
	added, removed := c.siteChanges(old)
	v.require(len(added)+len(removed) <= 1, at("sites"), "this adds the sites %q and removes %q, and sites change one at a time: "+
		"to replace one, add the new site in one run and remove the old in another; a site cannot be renamed", added, removed)
}

func (c *Cluster) siteChanges(old *Cluster) (added, removed []string) {
	if len(old.Sites) == 0 {
		return nil, nil
	}
	return without(c.presentSites(), old.presentSites()), without(old.presentSites(), c.presentSites())
}

// SiteChanges names the site that the plan adds, or removes, if there is one.
func (p *Plan) SiteChanges() (added, removed []string) { return p.Cluster.siteChanges(p.old) }

func (p *Plan) describeSites() (lines []string) {
	added, removed := p.SiteChanges()
	for _, name := range added {
		lines = append(lines, fmt.Sprintf("add site %s, which takes cells once its stores run and you give the command `site add %[1]s`", name))
	}
	for _, name := range removed {
		lines = append(lines, "remove site "+name)
	}
	return lines
}

func (c *Cluster) checkSites(v *checker) {
	v.siteCount(len(c.presentSites()))
	v.require(len(c.Sites) <= int(cell.NoSite), at("sites"), "a cluster can have had %d sites in its life: use the name of one that was removed", cell.NoSite)
	for i, site := range c.Sites {
		v.name(at("sites", i), "site", site)
	}
}
