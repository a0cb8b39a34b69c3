package node

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// KeepStores has the node keep a store that its configuration drops for as long as any cell's route
// names it, unless its certificate is revoked. Its copies would be out of reach, and a cell that lost
// both of its pair would stick. Route is called from a goroutine of the Node.
func (n *Node) KeepStores(route func(cell.ID) cell.Route) { n.routes.Store(&route) }

// storesInUse returns the stores that hold cells, and that a configuration drops.
//
// It only ever keeps a store that this process has had from a file. Routes may come from an old folder,
// so they can put off the end of a store's rights, but cannot give any back.
func (n *Node) storesInUse(next *config.Cluster) []config.Node {
	dropped := slices.DeleteFunc(n.Config().Stores(), func(store config.Node) bool {
		_, stays := next.Node(store.ID)
		return stays
	})
	route := n.routes.Load()
	if len(dropped) == 0 || route == nil {
		return nil
	}
	named := make(map[cell.NodeID]bool)
	for id := range cell.Count {
		r := (*route)(cell.ID(id))
		named[r.Home], named[r.Standby], named[r.Second], named[r.Spare], named[r.NextHome] = true, true, true, true, true
	}
	var kept []config.Node
	for _, store := range dropped {
		// A store brings its site with it, and the file may have given that one's place to another.
		if named[store.ID] && next.Keeping(append(kept, store)).Topology().Sites().Count() <= cell.MaxSites {
			kept = append(kept, store)
		}
	}
	return kept
}

// followRoutes lets go of the stores that are now empty. The caller holds reloads.mu, so its configuration stays the same.
func (n *Node) followRoutes() {
	s := &n.sources
	stores := n.storesInUse(s.inUse.config)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(storeNames(stores), storeNames(s.inUse.stores)) {
		s.inUse.stores = stores
		n.publishLocked()
	}
}

func storeNames(stores []config.Node) (names []string) {
	for _, store := range stores {
		names = append(names, store.Name)
	}
	slices.Sort(names)
	return names
}

func errStoresInUse(stores []config.Node) error {
	return fmt.Errorf("it drops stores that hold cells (%s): drain or retire them, or bring them back with --restore-store", strings.Join(storeNames(stores), ", "))
}
