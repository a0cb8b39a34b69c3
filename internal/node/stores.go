package node

import (
	"fmt"
	"slices"
	"strings"
	"sync/atomic"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// routes tells a node which stores hold cells.
type routes struct {
	// of is set by KeepStores.
	of atomic.Pointer[func(cell.ID) cell.Route]
	// seenAll says that every cell's route has been known since the start. Guarded by reloads.mu.
	seenAll bool
}

// KeepStores has the node keep a store that its configuration drops for as long as any cell's route
// names it, unless its certificate is revoked. Its copies would be out of reach, and a cell that lost
// both of its pair would stick. Route is called from a goroutine of the Node.
func (n *Node) KeepStores(route func(cell.ID) cell.Route) { n.routes.of.Store(&route) }

// storesInUse returns the stores that hold cells, and that a configuration drops.
//
// A node that has started on such a one takes them back as it learns the routes. It does not refuse
// to start: its routes may be old ones, and after a power cut no node would.
func (n *Node) storesInUse(next *config.Cluster) []config.Node {
	dropped := slices.DeleteFunc(n.Config().Stores(), func(store config.Node) bool {
		_, stays := next.Node(store.ID)
		return stays
	})
	for _, r := range next.Retired {
		if _, has := n.Config().Node(r.ID); !has && !n.routes.seenAll && r.Address != "" {
			dropped = append(dropped, r.Node())
		}
	}
	route := n.routes.of.Load()
	if len(dropped) == 0 || route == nil {
		return nil
	}
	named, all := make(map[cell.NodeID]bool), true
	for id := range cell.Count {
		r := (*route)(cell.ID(id))
		named[r.Home], named[r.Standby], named[r.Spare], named[r.NextHome] = true, true, true, true
		all = all && r.Epoch != 0
	}
	n.routes.seenAll = n.routes.seenAll || all
	return slices.DeleteFunc(dropped, func(store config.Node) bool { return !named[store.ID] })
}

// followRoutes lets go of the stores that are now empty. The caller holds reloads.mu, so the file stays the same.
func (n *Node) followRoutes() {
	s := &n.sources
	stores := n.storesInUse(s.file)
	s.mu.Lock()
	defer s.mu.Unlock()
	if !slices.Equal(storeNames(stores), storeNames(s.stores)) {
		s.stores = stores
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
	return fmt.Errorf("it drops stores that hold cells (%s): drain or retire them, or run init with --restore-store", strings.Join(storeNames(stores), ", "))
}
