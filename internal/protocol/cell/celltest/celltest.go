// Package celltest makes topologies for tests.
package celltest

import (
	"fmt"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Topology returns a cluster whose sites are a, b and so on. Its stores are numbered across the sites: a1, b1, ..., a2.
func Topology(sites, storesPerSite int) *cell.Topology {
	t := new(cell.Topology)
	for site := range cell.Site(sites) {
		t.SiteNames[site] = string('a' + rune(site))
		t.Nodes = append(t.Nodes, cell.Node{ID: cell.Member(site), Name: t.SiteNames[site] + "0", Site: site})
	}
	for i := range sites * storesPerSite {
		site := cell.Site(i % sites)
		t.Nodes = append(t.Nodes, cell.Node{ID: cell.FirstStore + cell.NodeID(i), Name: fmt.Sprint(t.SiteNames[site], 1+i/sites), Site: site})
	}
	return t
}
