package config

import (
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// checkRollout refuses a change that could not be made one node at a time.
func (c *Cluster) checkRollout(old *Cluster) error {
	if err := c.checkPortsAreFree(old); err != nil {
		return err
	}
	for _, site := range c.Sites {
		were, are := old.siteRouters(site), c.siteRouters(site)
		stays := slices.ContainsFunc(were, func(was Node) bool {
			return slices.ContainsFunc(are, func(n Node) bool { return n.Name == was.Name && n.Host() == was.Host() })
		})
		if len(were) > 0 && len(are) > 0 && !stays {
			return fmt.Errorf("this replaces all the routers of site %s at once, which would cut off its gateways: "+
				"keep one as it is, and change that in a second run", site)
		}
	}
	return nil
}

func (c *Cluster) siteRouters(site string) []Node {
	return slices.DeleteFunc(c.Routers(), func(n Node) bool { return n.SiteName != site || n.HostRouter })
}

// checkPortsAreFree refuses to move a running node to a port that another is listening on. It
// could not take the port, and its peers would lose it.
func (c *Cluster) checkPortsAreFree(old *Cluster) error {
	if c.Ports == old.Ports {
		return nil
	}
	before, after := old.entries(), c.entries()
	holders := make(map[string]string)
	for _, n := range slices.Concat(old.Members(), old.Stores(), old.Routers(), old.Gateways()) {
		if _, stays := after[n.entryName()]; stays {
			holders[n.Address], holders[n.HTTP], holders[n.Metrics] = n.Name, n.Name, n.Name
		}
	}
	for _, n := range c.Nodes {
		was, running := before[n.Name]
		if !running || n.Role == cell.RoleGateway {
			continue
		}
		for _, address := range [][2]string{{was.Address, n.Address}, {was.HTTP, n.HTTP}} {
			if holder := holders[address[1]]; address[0] != address[1] && holder != "" {
				return fmt.Errorf("this moves %s to %s, where %s listens until it is restarted: choose ports that are not in use", n.Name, address[1], holder)
			}
		}
	}
	return nil
}
