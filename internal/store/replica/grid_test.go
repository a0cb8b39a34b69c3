package replica_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

func TestOnTheGridAStoreHasFewLinksAndRelaysWithinItsSite(t *testing.T) {
	for _, c := range []struct {
		sites []int
		most  int
	}{{[]int{1, 1, 1}, 2}, {[]int{5, 5, 5, 5, 5}, 8}, {[]int{13, 13, 13, 13, 13}, 16}, {[]int{13, 0, 12, 9, 14}, 19}, {[]int{40, 40, 40, 40, 40}, 28}} {
		topology := &cell.Topology{SiteNames: make([]string, len(c.sites)), Nodes: make([]cell.Node, cell.Members)}
		sites, links := map[cell.NodeID]cell.Site{}, map[cell.NodeID]map[cell.NodeID]bool{}
		for site, stores := range c.sites {
			for range stores {
				n := cell.Node{ID: cell.FirstStore + cell.NodeID(len(sites)), Site: cell.Site(site)}
				topology.Nodes, sites[n.ID], links[n.ID] = append(topology.Nodes, n), n.Site, map[cell.NodeID]bool{n.ID: true}
			}
		}
		for from := range sites {
			grid := replica.NewGrid(topology, from)
			for to := range sites {
				via, relayed := grid.Relays[to]
				if !relayed {
					via = from
				} else if sites[via] != sites[from] || via == to || via == from {
					t.Fatalf("%v: %v reaches %v through %v", c.sites, from, to, via)
				}
				links[from][via], links[via][from], links[via][to], links[to][via] = true, true, true, true
			}
		}
		for id, own := range links {
			if len(own)-1 > c.most {
				t.Fatalf("%v: %v has %d links, want at most %d", c.sites, id, len(own)-1, c.most)
			}
		}
	}
}
