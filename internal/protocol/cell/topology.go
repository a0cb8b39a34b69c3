package cell

import (
	"cmp"
	"fmt"
	"slices"
)

const (
	// A cluster has from MinSites to MaxSites sites.
	MinSites, MaxSites = 3, 9
	// Members is the number of the controller's members, however many sites there are, and Quorum a majority of them.
	Members = 5
	Quorum  = Members/2 + 1
	// MaxMembersAtSite leaves a Quorum after the loss of any site.
	MaxMembersAtSite = Members - Quorum
)

// Site names a site for the life of the cluster, and is never given to another. It is an index into Topology.SiteNames.
type Site uint8

// NodeID names a store or a controller member for the life of the cluster. Zero
// is nobody. Gateways have no lasting id: see FirstGuest.
type NodeID uint32

const (
	// FirstStore is the lowest id of a store. Members have the ids 1 to Members.
	FirstStore NodeID = 10
	// FirstRouter is the lowest id of a router. Only those who dial it use that id.
	FirstRouter NodeID = 1 << 19
	// FirstGuest is the lowest of the ids that a node gives to the gateways, routers
	// and tools that connect to it. Such an id means nothing to any other node.
	FirstGuest NodeID = 1 << 20
	// FirstRouterGuest is the lowest of those that it gives to routers, which speak for many gateways.
	FirstRouterGuest NodeID = 1 << 31
)

// Member returns the id of a controller member, counting them from zero.
func Member[I ~int | ~uint8](i I) NodeID { return NodeID(i) + 1 }

// AllMembers yields the members' ids.
func AllMembers(yield func(NodeID) bool) {
	for i := range Members {
		if !yield(Member(i)) {
			return
		}
	}
}

// FewStores is the most stores in a small site. In a larger one each store takes a share of pushing routes to gateways.
const FewStores = 2

// maxAggregators is how many stores of a site beat straight to the members in calm times.
const maxAggregators = 3

// Role is what a peer's certificate lets it do.
type Role string

// The roles.
const (
	RoleController Role = "controller"
	RoleStore      Role = "store"
	RoleGateway    Role = "gateway"
	RoleRouter     Role = "router"
)

// KeepsData reports whether nodes of the role have a data folder. The others only carry requests.
func (r Role) KeepsData() bool { return r == RoleController || r == RoleStore }

// Role returns the role of the node with this id. A router that has dialled is a
// guest, and has a gateway's rights.
func (id NodeID) Role() Role {
	switch {
	case id >= FirstGuest:
		return RoleGateway
	case id >= FirstRouter:
		return RoleRouter
	case id >= FirstStore:
		return RoleStore
	}
	return RoleController
}

// Node is a store or a controller member.
type Node struct {
	ID   NodeID
	Name string
	Site Site
}

// Topology lists a cluster's sites and lasting nodes. It is never changed in
// place: a new configuration makes a new one.
type Topology struct {
	// SiteNames is empty at the id of a site that has left.
	SiteNames []string
	// Nodes is sorted by id, so the members come first.
	Nodes []Node
	// Localities has an entry for each of Regions that has a name.
	Regions    Regions
	Localities map[string]Locality
	// TwoStandbys marks the regions whose writes should wait for three sites. Without regions, all cells are of the one with no name.
	// It is only the controller's aim: a cell's record says how many it has.
	TwoStandbys map[string]bool
	// NoBackup is the operator's word that the cluster needs none, and that no folders are put back after a power cut.
	NoBackup bool
	// Revision is that of the configuration, and LastRemoved the highest id of a store that it no longer lists.
	Revision    uint64
	Ancestry    Ancestry
	LastRemoved NodeID
	// Superseded says that the node has a later revision, which may list new stores, and does not run on it yet.
	Superseded bool
	// Idle is how many of the highest cells never get a record. It is zero in a
	// real cluster. The simulator runs a few cells, for many more seeds an hour.
	Idle int
	// LastAggregate makes a site's last stores its aggregators. It is for the simulator,
	// whose few cells all lie on the first. A real site must keep its own as it grows.
	LastAggregate bool
}

// Cells returns the number of cells in use.
func (t *Topology) Cells() int { return Count - t.Idle }

// Locality says where a cell's region wants it.
func (t *Topology) Locality(id ID) Locality { return t.Localities[t.Regions.Holding(id).Name] }

// WantsSecond reports whether a cell should have a second standby.
func (t *Topology) WantsSecond(id ID) bool { return t.TwoStandbys[t.Regions.Holding(id).Name] }

// NamedLocalities lists that of each region which has a name, in order.
func (t *Topology) NamedLocalities() (localities []Locality) {
	for _, r := range t.Regions.Named() {
		localities = append(localities, t.Localities[r.Name])
	}
	return localities
}

// NamesOf lists some sites' names.
func (t *Topology) NamesOf(sites SiteSet) []string {
	names := []string{}
	for site := range sites.All {
		names = append(names, t.SiteNames[site])
	}
	return names
}

// Node looks a node up by id.
func (t *Topology) Node(id NodeID) (Node, bool) {
	i, ok := slices.BinarySearchFunc(t.Nodes, id, func(n Node, id NodeID) int { return cmp.Compare(n.ID, id) })
	if !ok {
		return Node{}, false
	}
	return t.Nodes[i], true
}

// Predates reports whether a store first joined the cluster after this list was made. New stores' ids only rise.
func (t *Topology) Predates(store NodeID) bool {
	return store > max(t.LastRemoved, t.Nodes[len(t.Nodes)-1].ID)
}

// Sites returns the cluster's sites. Their ids may have gaps.
func (t *Topology) Sites() (sites SiteSet) {
	for site, name := range t.SiteNames {
		sites.Set(Site(site), name != "")
	}
	return sites
}

// SiteNamed looks a site up by name.
func (t *Topology) SiteNamed(name string) (Site, bool) {
	if i := slices.Index(t.SiteNames, name); i >= 0 && name != "" {
		return Site(i), true
	}
	return NoSite, false
}

// SiteName also names a site that has left, or that joined after this list was made.
func (t *Topology) SiteName(site Site) string {
	if !t.Sites().Has(site) {
		return fmt.Sprint("unlisted-", site)
	}
	return t.SiteNames[site]
}

// SiteNameOf returns the name of a node's site, or "" if there is no such node.
func (t *Topology) SiteNameOf(id NodeID) string {
	if n, ok := t.Node(id); ok {
		return t.SiteNames[n.Site]
	}
	return ""
}

// Named looks a node up by name.
func (t *Topology) Named(name string) (Node, bool) {
	i := slices.IndexFunc(t.Nodes, func(n Node) bool { return n.Name == name })
	if i < 0 {
		return Node{}, false
	}
	return t.Nodes[i], true
}

// Members returns the controller's members, by id.
func (t *Topology) Members() []Node { return t.Nodes[:Members] }

// MembersAt returns a site's members, of which there may be none.
func (t *Topology) MembersAt(site Site) (ids []NodeID) {
	for _, m := range t.Members() {
		if m.Site == site {
			ids = append(ids, m.ID)
		}
	}
	return ids
}

// Votes counts the members at some sites.
func (t *Topology) Votes(sites SiteSet) (n int) {
	for i := range t.Members() {
		if sites.Has(t.Nodes[i].Site) {
			n++
		}
	}
	return n
}

// Collector returns the member to which a site's gateways and routers report their traffic.
func (t *Topology) Collector(site Site) NodeID {
	if own := t.MembersAt(site); own != nil {
		return own[0]
	}
	return Member(int(site) % Members)
}

// Aggregators returns a site's first stores, which carry the beats of any others.
func (t *Topology) Aggregators(site Site) (ids []NodeID) {
	nodes := slices.All(t.Nodes)
	if t.LastAggregate {
		nodes = slices.Backward(t.Nodes)
	}
	for _, n := range nodes {
		if n.Site == site && n.ID.Role() == RoleStore {
			ids = append(ids, n.ID)
			if len(ids) == maxAggregators {
				break
			}
		}
	}
	return ids
}

// Aggregated reports whether a node is a store whose beats go through aggregators.
func (t *Topology) Aggregated(id NodeID) bool {
	n, ok := t.Node(id)
	return ok && id.Role() == RoleStore && !slices.Contains(t.Aggregators(n.Site), id)
}

// Stores returns the stores, by id.
func (t *Topology) Stores() []Node { return t.Nodes[Members:] }
