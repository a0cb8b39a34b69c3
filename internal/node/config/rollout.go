package config

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// checkRollout refuses a change that could not be made one node at a time.
func (c *Cluster) checkRollout(old *Cluster, changes Changes) error {
	if err := c.checkPortsAreFree(old); err != nil {
		return err
	}
	if err := cmp.Or(c.checkOneSiteMoves(old.Stores()), c.checkOneMemberMoves(old, changes)); err != nil {
		return err
	}
	for _, site := range c.Sites {
		if replacesAll(old.siteRouters(site), c.siteRouters(site)) {
			return fmt.Errorf("this replaces all the routers of site %s at once, which would cut off its gateways: "+
				"keep one as it is, and change that in a second run", site)
		}
	}
	// The old ones drain once any member or store has the file, and the new ones are ready only once the stores have.
	if replacesAll(old.Gateways(), c.Gateways()) {
		return errors.New("this replaces all the gateways' hosts at once, and the old ones would stop before the new ones are ready: " +
			"keep one as it is, and change that in a second run, once the new ones serve")
	}
	return nil
}

// checkOneSiteMoves refuses new hosts for stores at two sites. The old machines are shut out
// as soon as one node has the file, and they could be both of a cell's pair.
func (c *Cluster) checkOneSiteMoves(old []Node) error {
	after := c.entries()
	var first Node
	for _, was := range old {
		switch n, stays := after[was.entryName()]; {
		case !stays || n.Host() == was.Host():
		case first.Name == "":
			first = n
		case first.SiteName != n.SiteName:
			return fmt.Errorf("this gives new hosts to %s and %s, which would shut out the old machines of two sites at once: "+
				"change one site in each run, and unless its machines are lost, wait for `status --safe-to-restart` before the next", first.Name, n.Name)
		}
	}
	return nil
}

// replacesAll reports whether some nodes give way to others, of which none has the certificate of an old one.
func replacesAll(were, are []Node) bool {
	stays := slices.ContainsFunc(were, func(was Node) bool {
		return slices.ContainsFunc(are, func(n Node) bool { return n.entryName() == was.entryName() && n.Host() == was.Host() })
	})
	return len(were) > 0 && len(are) > 0 && !stays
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
	before, after := make(map[string]Node), c.entries()
	holders := make(map[string]Node)
	for _, n := range slices.Concat(old.Members(), old.Stores(), old.Routers(), old.Gateways()) {
		if _, stays := after[n.entryName()]; stays {
			before[n.Name], holders[n.Address], holders[n.HTTP], holders[n.Metrics] = n, n, n, n
		}
	}
	delete(holders, "")
	for _, n := range slices.Concat(c.Members(), c.Stores(), c.Routers(), c.Gateways()) {
		was, running := before[n.Name]
		for _, address := range [][2]string{{was.Address, n.Address}, {was.HTTP, n.HTTP}, {was.Metrics, n.Metrics}} {
			holder, held := holders[address[1]]
			// A host's gateways can be stopped together.
			if running && held && address[0] != address[1] && (n.Role != cell.RoleGateway || holder.Role != cell.RoleGateway) {
				return fmt.Errorf("this moves %s to %s, where %s listens until it is restarted: choose ports that are not in use", n.Name, address[1], holder.Name)
			}
		}
	}
	return nil
}
