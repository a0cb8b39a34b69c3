package config

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Region is an entry of `regions`, in the file of sites and in cluster.yaml.
type Region struct {
	Name  string `yaml:"name"`
	Cells int    `yaml:"cells"`
	// Home and Near are the sites that are preferred for its cells' homes and standbys. Sites, if
	// any are listed, are the only ones that may hold copies.
	Home  []string `yaml:"home,flow"`
	Near  []string `yaml:"near,flow,omitempty"`
	Sites []string `yaml:"sites,flow,omitempty"`
	// Standbys, if set, takes the place of the cluster's.
	Standbys int `yaml:"standbys,omitempty" json:",omitempty"`
	// History, if set, takes the place of the cluster's. A region with Sites has only its own.
	History *History `yaml:"history,omitempty" json:",omitempty"`
}

// minRegionSites leaves a pair after the loss of any one.
const minRegionSites = 3

// A cluster's id ends with regionsMark and a hash of its regions' names and counts. The id is in every
// certificate, data folder and handshake, so no node can run, or meet another, with a different table.
const regionsMark = "_regions-"

func mappingOf(regions []Region) cell.Regions {
	var named []cell.Region
	for _, r := range regions {
		named = append(named, cell.Region{Name: r.Name, Cells: r.Cells})
	}
	return cell.NewRegions(named...)
}

func idSuffix(regions []Region) string {
	if len(regions) == 0 {
		return ""
	}
	return fmt.Sprintf("%s%.4x", regionsMark, sha256.Sum256([]byte(mappingOf(regions).String())))
}

func (v *checker) regions(regions []Region, sites []string) {
	v.require(len(regions) <= cell.MaxRegions, at("regions"), "there are %d regions, and the most is %d", len(regions), cell.MaxRegions)
	cells := 0
	for i, r := range regions {
		p := at("regions", i)
		v.name(p.at("name"), "region", r.Name)
		v.require(r.Cells >= 1 && r.Cells < cell.Count, p.at("cells"), "region %q must have 1 to %d cells, not %d", r.Name, cell.Count-1, r.Cells)
		cells += r.Cells
		v.require(cells < cell.Count, p.at("cells"), "the regions have %d cells so far, and must leave at least one of the %d for other ids", cells, cell.Count)
		v.require(len(r.Home) > 0, p.at("home"), "region %q has no home site", r.Name)
		v.regionSites(p, r, "sites", r.Sites, sites)
		v.require(r.Sites == nil || len(r.Sites) >= minRegionSites, p.at("sites"),
			"region %q lists %d sites, and needs at least %d to survive the loss of one", r.Name, len(r.Sites), minRegionSites)
		v.history(p.at("history"), r.History)
		allowed := sites
		if r.Sites != nil {
			allowed = r.Sites
		}
		v.regionSites(p, r, "home", r.Home, allowed)
		v.regionSites(p, r, "near", r.Near, allowed)
		v.require(len(r.Near) != 1 || !slices.Contains(r.Home, r.Near[0]), p.at("near"), "region %q has only a home under near, and a standby must be at another site", r.Name)
	}
}

func (v *checker) regionSites(p place, r Region, key string, listed, allowed []string) {
	for i, site := range listed {
		v.require(slices.Contains(allowed, site), p.at(key, i), "site %q, under %s of region %q, is not one of %s", site, key, r.Name, strings.Join(allowed, ", "))
		v.once(p.at(key, i), fmt.Sprintf("site %q, under %s of region %q,", site, key, r.Name), "")
	}
}

func (c *Cluster) checkRegions(v *checker) {
	v.regions(c.Regions, c.presentSites())
	stem, _, _ := strings.Cut(c.ID, regionsMark)
	v.require(c.ID == stem+idSuffix(c.Regions), at("regions"), "these are not the regions that the cluster was made with: their names, counts and order cannot change")
}

// takeRegions gives the cluster a spec's regions. Once it exists they keep their cells, in whatever order the spec lists them.
func (c *Cluster) takeRegions(v *checker, spec *Spec, old *Cluster) {
	c.Regions = slices.Clone(spec.Regions)
	if len(old.Nodes) == 0 {
		c.ID += idSuffix(c.Regions)
		return
	}
	was := mappingOf(old.Regions)
	slices.SortStableFunc(c.Regions, func(a, b Region) int { return was.Index(a.Name) - was.Index(b.Name) })
	v.require(slices.Equal(was, mappingOf(c.Regions)), at("regions"),
		"regions' names and counts of cells are fixed when a cluster is made, as they say which cell holds each id; this one has %s", cmp.Or(was.String(), "no regions"))
}

// indexRegions fills in the topology's regions.
func (c *Cluster) indexRegions() {
	set := func(names []string) (sites cell.SiteSet) {
		for _, name := range names {
			sites.Add(cell.Site(slices.Index(c.Sites, name)))
		}
		return sites
	}
	c.topology.Regions, c.topology.Localities = mappingOf(c.Regions), map[string]cell.Locality{}
	for _, r := range c.Regions {
		c.topology.Localities[r.Name] = cell.Locality{Home: set(r.Home), Near: set(r.Near), Sites: set(r.Sites)}
	}
}

func (p *Plan) describeRegions() (lines []string) {
	for _, r := range p.Cluster.Regions {
		if p.old.topology.Localities[r.Name] != p.Cluster.topology.Localities[r.Name] {
			list := func(sites []string) string { return cmp.Or(strings.Join(sites, ", "), "any site") }
			lines = append(lines, fmt.Sprintf("give region %s homes at %s; standbys at %s; and copies at %s", r.Name, list(r.Home), list(r.Near), list(r.Sites)))
		}
	}
	return lines
}
