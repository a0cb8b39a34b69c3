package cell

import "math/bits"

// NoSite is the site of a node that the topology does not list. Every real site's id is below it.
const NoSite Site = 63

// SiteSet is a set of sites. It never holds NoSite.
type SiteSet uint64

// Set puts a site in the set, or takes it out.
func (s *SiteSet) Set(site Site, in bool) {
	*s = s.Without(site)
	if in && site != NoSite {
		*s |= 1 << site
	}
}

// Add puts a site in the set.
func (s *SiteSet) Add(site Site) { s.Set(site, true) }

// Without returns the set less one site.
func (s SiteSet) Without(site Site) SiteSet { return s &^ (1 << site) }

// Has reports whether a site is in the set.
func (s SiteSet) Has(site Site) bool { return s&(1<<site) != 0 }

// Count returns the number of sites in the set.
func (s SiteSet) Count() int { return bits.OnesCount64(uint64(s)) }

// All yields the sites, by id.
func (s SiteSet) All(yield func(Site) bool) {
	for s != 0 && yield(Site(bits.TrailingZeros64(uint64(s)))) {
		s &= s - 1
	}
}

// BySite has a value for each site, and one for NoSite.
type BySite[T any] [NoSite + 1]T
