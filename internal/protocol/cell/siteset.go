package cell

// NoSite is the site of a node that the topology does not list.
const NoSite Site = Sites

// SiteSet is a set of sites. It has room for NoSite, which it does not count.
type SiteSet [NoSite + 1]bool

// Add puts a site in the set.
func (s *SiteSet) Add(site Site) { s[site] = true }

// Count returns the number of sites in the set.
func (s *SiteSet) Count() (n int) {
	for _, in := range s[:NoSite] {
		if in {
			n++
		}
	}
	return n
}
