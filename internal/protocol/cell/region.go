package cell

import (
	"cmp"
	"fmt"
	"hash/crc32"
	"slices"
	"strconv"
	"strings"
)

// MaxRegions bounds a cluster's named regions.
const MaxRegions = 32

// Region is a run of cells that holds the ids which begin with its name and a colon. The one with no name holds all other ids.
type Region struct {
	Name  string `json:"name"`
	First ID     `json:"first"`
	Cells int    `json:"cells"`
}

// Prefix is what the region's ids begin with.
func (r Region) Prefix() string {
	if r.Name == "" {
		return ""
	}
	return r.Name + ":"
}

// Regions maps a cluster's ids to its cells. It is empty if the cluster has no regions. Otherwise it covers the
// cells in order, and ends with the region that has no name. Stored data depends on it, so a cluster's never changes.
type Regions []Region

// NewRegions lays named regions out from cell 0. Their Cells must add up to less than Count.
func NewRegions(named ...Region) (rs Regions) {
	first := 0
	for _, r := range named {
		rs, first = append(rs, Region{r.Name, ID(first), r.Cells}), first+r.Cells
	}
	if rs == nil {
		return nil
	}
	return append(rs, Region{"", ID(first), Count - first})
}

// Named leaves out the region that has no name.
func (rs Regions) Named() []Region { return rs[:max(len(rs)-1, 0)] }

// CellOf returns the cell that holds an id. Within a region it goes by CRC-32, which every caller and balancer has at hand.
func (rs Regions) CellOf(id string) ID {
	if len(rs) == 0 {
		return Of(id)
	}
	r := rs[len(rs)-1]
	if name, _, prefixed := strings.Cut(id, ":"); prefixed {
		if i := rs.Index(name); i >= 0 {
			r = rs[i]
		}
	}
	return r.First + ID(crc32.ChecksumIEEE([]byte(id))%uint32(r.Cells))
}

// Index returns the place of the region with a name, or -1.
func (rs Regions) Index(name string) int {
	return slices.IndexFunc(rs, func(r Region) bool { return r.Name == name })
}

// Holding returns a cell's region.
func (rs Regions) Holding(id ID) Region {
	for _, r := range rs {
		if int(id) < int(r.First)+r.Cells {
			return r
		}
	}
	return Region{Cells: Count}
}

// Accounts returns an account in each cell, named by its region's prefix, stem and a number.
func (rs Regions) Accounts(stem string) (accounts [Count]string) {
	for id, i := 0, 0; id < Count; {
		if accounts[id] != "" {
			id++
			continue
		}
		account := fmt.Sprint(rs.Holding(ID(id)).Prefix(), stem, i)
		accounts[rs.CellOf(account)] = cmp.Or(accounts[rs.CellOf(account)], account)
		i++
	}
	return accounts
}

// String is like "eu=64,us=32". Clusters' ids and archives depend on it, so it can never change.
func (rs Regions) String() string {
	var parts []string
	for _, r := range rs.Named() {
		parts = append(parts, fmt.Sprint(r.Name, "=", r.Cells))
	}
	return strings.Join(parts, ",")
}

// ParseRegions undoes String.
func ParseRegions(text string) (Regions, error) {
	var named []Region
	left := Count
	for part := range strings.FieldsFuncSeq(text, func(r rune) bool { return r == ',' }) {
		name, number, _ := strings.Cut(part, "=")
		cells, err := strconv.Atoi(number)
		if err != nil || cells < 1 || cells >= left {
			return nil, fmt.Errorf("%q is not a list of regions", text)
		}
		named, left = append(named, Region{Name: name, Cells: cells}), left-cells
	}
	return NewRegions(named...), nil
}

// Locality says where a region's cells belong. An empty set stands for every site.
type Locality struct {
	// Home and Near are the sites that are preferred for homes and for standbys.
	Home, Near SiteSet
	// Sites are the only ones that may be given a copy.
	Sites SiteSet
}

// Allows reports whether a site may be given a copy.
func (l Locality) Allows(site Site) bool { return l.Sites.admits(site) }

// Misfit is zero for a pair at the preferred sites. A home elsewhere counts for more than a standby.
func (l Locality) Misfit(home, standby Site) (n int) {
	if !l.Home.admits(home) {
		n += 2
	}
	if !l.Near.admits(standby) {
		n++
	}
	return n
}

func (s SiteSet) admits(site Site) bool { return s == 0 || s.Has(site) }
