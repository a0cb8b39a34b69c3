package drill

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// world is what a drill has done to the cluster. What the cluster owes is worked
// out from this, because the cluster's own view of its health is under test.
type world struct {
	sites []string
	nodes []*node
	// severed holds the sites that are cut off, and links counts the cut links.
	severed []string
	links   int
	// disturbances describes each fault of the network, those two kinds included.
	disturbances []string
	// spoilt says that some store has lost data, which must have been refilled.
	spoilt bool
	// cellsWaited says that some cell was excused from taking writes for a time.
	cellsWaited bool
	// changedAt is the time of the latest fault or repair, or zero if writes have
	// been demanded since.
	changedAt time.Duration
	// losses tell the checker when a site's callers were promised nothing.
	losses []check.Fault
}

type node struct {
	lab.Node
	down, paused bool
	// mend, if set, ends a fault of the node's disk.
	mend func()
	// restarted says that the process is younger than the last time that the
	// cluster was whole.
	restarted bool
}

func (w *world) learn(nodes []lab.Node) {
	for _, n := range nodes {
		if !slices.Contains(w.sites, n.Site) {
			w.sites = append(w.sites, n.Site)
		}
		if len(w.find(n.Name)) == 0 {
			w.nodes = append(w.nodes, &node{Node: n})
		}
	}
}

// find returns the nodes that are named, singly or by site.
func (w *world) find(names ...string) []*node {
	return w.those(func(n *node) bool { return slices.Contains(names, n.Name) || slices.Contains(names, n.Site) })
}

func (w *world) node(name string) *node { return w.find(name)[0] }

func (w *world) those(match func(*node) bool) []*node {
	return slices.DeleteFunc(slices.Clone(w.nodes), func(n *node) bool { return !match(n) })
}

// out reports whether a node is of no use to the other sites.
func (w *world) out(n *node) bool {
	return n.down || n.paused || n.mend != nil || slices.Contains(w.severed, n.Site) || n.Role == cell.RoleGateway && w.lostRouters(n.Site)
}

// lostRouters reports whether a site has routers of its own, and all are out. Its gateways never go past them.
func (w *world) lostRouters(site string) bool {
	routers := w.those(func(n *node) bool { return n.Site == site && n.Role == cell.RoleRouter && !n.OnHost() })
	return len(routers) > 0 && !slices.ContainsFunc(routers, func(n *node) bool { return !w.out(n) })
}

// working returns the nodes of a role that are not out.
func (w *world) working(role cell.Role) []*node {
	return w.those(func(n *node) bool { return n.Role == role && !w.out(n) })
}

// named returns the names of every node of a role.
func (w *world) named(role cell.Role) (names []string) {
	for _, n := range w.those(func(n *node) bool { return n.Role == role }) {
		names = append(names, n.Name)
	}
	return names
}

// hasQuorum reports whether three members are sure to reach each other. A cut
// link may cost one, and so may a restart, as that member may still be booting.
func (w *world) hasQuorum() bool {
	steady := slices.DeleteFunc(w.working(cell.RoleController), func(n *node) bool { return n.restarted })
	return len(steady)-w.links >= cell.Quorum
}

// changed notes the time of a fault or repair, and which sites' callers it cost.
func (w *world) changed(began, now time.Duration) {
	w.changedAt = began
	for _, site := range w.sites {
		open := slices.IndexFunc(w.losses, func(f check.Fault) bool { return f.Until == 0 && f.Sites[0] == site })
		lost := slices.ContainsFunc(w.find(site), func(n *node) bool { return n.Role == cell.RoleGateway && w.out(n) })
		switch {
		case lost && open < 0:
			// The checker cannot tell overlapping faults apart, so the bound on
			// an outage is left to run.resumes.
			w.losses = append(w.losses, check.Fault{Name: "loss of " + site, Sites: []string{site}, At: began, InForce: now, Excused: true})
		case !lost && open >= 0:
			w.losses[open].Until = now
		}
	}
}

func store(site string) string   { return "store-" + site + "1" }
func gateway(site string) string { return "gateway-" + site + "1" }
func member(site string) string  { return "controller-" + site }
