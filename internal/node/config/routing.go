package config

import (
	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Layout returns the way that a gateway's or a router's requests take. Hosts' routers
// are used only in a site that has routers of its own.
func (c *Cluster) Layout(self Node) route.Layout {
	layout := route.Layout{Topology: c.topology, Site: self.Site}
	gateways, hosts := 0, 0
	for _, n := range c.Nodes {
		switch {
		case n.Site != self.Site:
		case n.Role == cell.RoleGateway:
			gateways += n.processes()
			if n.Name == self.entryName() {
				router, _ := c.Named(n.Router)
				layout.HostRouter = router.ID
			}
		case n.Role == cell.RoleRouter && !n.HostRouter:
			layout.SiteRouters = append(layout.SiteRouters, n.ID)
		case n.Role == cell.RoleRouter:
			hosts++
		}
	}
	switch {
	case len(layout.SiteRouters) == 0:
		layout.Callers, layout.HostRouter = gateways, 0
	case self.Role == cell.RoleRouter && !self.HostRouter:
		layout.Callers, layout.SiteRouters = len(layout.SiteRouters), nil
	case self.HostRouter:
		layout.Callers = hosts
	default:
		layout.Callers = gateways
	}
	return layout
}
