package config

import "github.com/ferrowise/cellgate/internal/cell"

// Callers returns how many of a site's processes send requests to the stores.
func (c *Cluster) Callers(site cell.Site) (n int) {
	for i := range c.Nodes {
		if c.Nodes[i].Role == cell.RoleGateway && c.Nodes[i].Site == site {
			n++
		}
	}
	return n
}
