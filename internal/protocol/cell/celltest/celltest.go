// Package celltest makes topologies for tests.
package celltest

import (
	"fmt"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Sites is the number of sites in most tests. Each then has one member, whose number is the site's.
const Sites = cell.Members

// Topology returns a cluster whose sites are a, b and so on. Its members and its stores are dealt to
// the sites in turn. The members are a0, b0, ..., a00, and the stores a1, b1, ..., a2.
func Topology(sites, storesPerSite int) *cell.Topology {
	t := &cell.Topology{SiteNames: strings.Split("abcdefghi"[:sites], "")}
	for i := range cell.Members {
		t.Nodes = append(t.Nodes, cell.Node{ID: cell.Member(i), Name: t.SiteNames[i%sites] + strings.Repeat("0", 1+i/sites), Site: cell.Site(i % sites)})
	}
	for i := range sites * storesPerSite {
		t.Nodes = append(t.Nodes, cell.Node{ID: cell.FirstStore + cell.NodeID(i), Name: fmt.Sprint(t.SiteNames[i%sites], 1+i/sites), Site: cell.Site(i % sites)})
	}
	return t
}
