package config

import (
	"cmp"
	"fmt"
	"slices"
)

// The key `standbys` is 1, the default, or 2. With 2 a write waits for three sites, so any two may be lost at once, and reads
// come from the nearest of three. It is off because writes then wait for the farther of two sites, and stores do more work.
// Turn it on where two sites can fail together. journal/two-standbys.md has the figures.

// TwoStandbysSites leaves, after the loss of any two, three for a cell's copies and for the controller's quorum.
const TwoStandbysSites = 5

// standbys checks the cluster's setting, and each region's.
func (v *checker) standbys(cluster int, regions []Region, sites []string) {
	inRange := func(p place, n int) { v.require(n >= 0 && n <= 2, p, "standbys must be 1 or 2, not %d", n) }
	inRange(at("standbys"), cluster)
	v.require(cluster != 2 || len(sites) >= TwoStandbysSites, at("standbys"), "two standbys need %d sites, and there are %d", TwoStandbysSites, len(sites))
	for i, r := range regions {
		inRange(at("regions", i, "standbys"), r.Standbys)
		n := cmp.Or(len(r.Sites), len(sites))
		v.require(cmp.Or(r.Standbys, cluster) != 2 || n >= TwoStandbysSites, at("regions", i),
			"two standbys need %d sites, and region %q has %d; give it more, or `standbys: 1`", TwoStandbysSites, r.Name, n)
	}
}

// twoStandbys is as in cell.Topology.
func (c *Cluster) twoStandbys() map[string]bool {
	two := map[string]bool{"": c.Standbys == 2}
	for _, r := range c.Regions {
		two[r.Name] = cmp.Or(r.Standbys, c.Standbys) == 2
	}
	return two
}

// takeStandbys writes the default as nothing, so that a file which asks for no second standby has no new key.
func (c *Cluster) takeStandbys(spec *Spec) {
	c.Standbys = 0
	if spec.Standbys == 2 {
		c.Standbys = 2
	}
	for i := range c.Regions {
		if r := &c.Regions[i]; r.Standbys == 1 && c.Standbys == 0 {
			r.Standbys = 0
		}
	}
}

func (c *Cluster) hasStandbys() bool {
	return c.Standbys != 0 || slices.ContainsFunc(c.Regions, func(r Region) bool { return r.Standbys != 0 })
}

func (p *Plan) describeStandbys() (lines []string) {
	was, now := p.old.twoStandbys(), p.Cluster.twoStandbys()
	say := func(region, cells string) {
		switch {
		case was[region] == now[region]:
		case now[region]:
			lines = append(lines, fmt.Sprintf("give %s two standbys, so that writes wait for three sites", cells))
		default:
			lines = append(lines, fmt.Sprintf("give %s one standby, so that two sites lost together can close them", cells))
		}
	}
	if len(p.Cluster.Regions) == 0 {
		say("", "the cells")
		return lines
	}
	for _, r := range p.Cluster.Regions {
		say(r.Name, "the cells of region "+r.Name)
	}
	say("", "the cells of no region")
	return lines
}
