package config

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Layout returns the way that a gateway's or a router's requests take. Hosts' routers
// are used only in a site that has routers of its own.
func (c *Cluster) Layout(self Node) route.Layout {
	layout := route.Layout{Topology: c.topology, Site: self.Site}
	// senders are the entries that send off their own host: hosts' routers, and gateways without one.
	var senders []string
	var routers []cell.NodeID
	gateways, hosts := 0, 0
	for _, n := range c.Nodes {
		switch {
		case n.Site != self.Site:
		case n.Role == cell.RoleGateway:
			gateways += n.processes()
			if n.Router == "" {
				senders = append(senders, n.Name)
			} else if n.Name == self.entryName() {
				router, _ := c.Named(n.Router)
				layout.HostRouter = router.ID
			}
		case n.Role == cell.RoleRouter && !n.HostRouter:
			routers = append(routers, n.ID)
		case n.Role == cell.RoleRouter:
			senders, hosts = append(senders, n.Name), hosts+1
		}
	}
	// Concentrators have the lowest ids, so no request can go round in a circle while nodes' files differ.
	slices.Sort(routers)
	split := concentrators(len(senders), len(routers), len(c.topology.Stores()))
	if i := slices.Index(senders, self.entryName()); i >= 0 && split > 0 {
		layout.Concentrator = routers[i%split]
	}
	layout.SiteRouters = routers[split:]
	switch {
	case len(routers) == 0:
		layout.Callers, layout.HostRouter = gateways, 0
	case slices.Contains(layout.SiteRouters, self.ID):
		layout.Callers, layout.SiteRouters = len(layout.SiteRouters), nil
	case self.HostRouter:
		layout.Callers = hosts
	case self.Role == cell.RoleRouter:
		layout.Callers = split
	default:
		layout.Callers = gateways
	}
	return layout
}

// unrouted counts the gateways of the sites that have no routers.
func (c *Cluster) unrouted() (gateways int) {
	routed := map[string]bool{}
	for _, site := range c.Sites {
		routed[site] = len(c.siteRouters(site)) > 0
	}
	for _, n := range c.Nodes {
		if n.Role == cell.RoleGateway && !routed[n.SiteName] {
			gateways += n.processes()
		}
	}
	return gateways
}

// checkUnrouted lets a cluster that has too many such gateways keep them, so that its keys can still be renewed, and routers added site by site.
func (c *Cluster) checkUnrouted(old *Cluster) error {
	if n := c.unrouted(); n > max(route.MaxUnrouted, old.unrouted()) {
		return fmt.Errorf("%d gateways are in sites without routers, and over %d could bury a store in a storm: "+
			"give those sites routers, or run fewer gateways", n, route.MaxUnrouted)
	}
	return nil
}

// GatewaysOnHost counts those of a gateway's own entry, and of those that share its router.
func (c *Cluster) GatewaysOnHost(self Node) (gateways int) {
	for _, n := range c.Nodes {
		if n.Name == self.entryName() || n.Router != "" && n.Router == self.Router {
			gateways += n.processes()
		}
	}
	return gateways
}

// concentrators returns how many of a site's routers should gather the senders' requests for the rest.
// A router pays for each busy link, whatever it carries. The extra hop is taken only if it halves the
// links of the busiest router, and leaves two that can stand in for each other. See journal/routers.md.
func concentrators(senders, routers, stores int) (best int) {
	least := (float64(senders) + float64(stores)/float64(routers)) / 2
	for n := 1; n <= routers-2; n++ {
		front, back := float64(n), float64(routers-n)
		if links := max(float64(senders)/front+back, front+float64(stores)/back); links <= least {
			best, least = n, links
		}
	}
	return best
}
