package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// Revoked withdraws the certificates that a holder had before a generation.
type Revoked struct {
	Role cell.Role `yaml:"role"`
	// Name is that of an entry of Nodes, or a site's for its shared certificate.
	Name   string         `yaml:"name"`
	Before pki.Generation `yaml:"before_generation"`
}

// holders lists whose certificates are good: those of the entries of Nodes.
func (c *Cluster) holders() pki.Holders {
	holders := make(pki.Holders, len(c.Nodes)+len(c.Sites))
	for _, n := range c.Nodes {
		holders[c.Identity(n)] = 0
	}
	for _, site := range c.Sites {
		holders[c.sharedIdentity(site)] = 0
	}
	for _, r := range c.Revoked {
		id := pki.Identity{Cluster: c.ID, Role: r.Role, Name: r.Name}
		if _, listed := holders[id]; listed {
			holders[id] = r.Before
		}
	}
	return holders
}

// revokeDeparted takes its rights from each machine that has left old. A name
// may pass to another machine, now or later, so leaving it off the list would
// not do. A removed store's name never does.
func (c *Cluster) revokeDeparted(old *Cluster) {
	entries := c.entries()
	for _, was := range old.Nodes {
		now, listed := entries[was.Name]
		if listed && now.Host() != was.Host() || !listed && was.Role != cell.RoleStore {
			c.revokeNode(was)
		}
	}
}

// revoke withdraws every certificate so far of a node, or of SITE.gateways.
func (c *Cluster) revoke(name string) error {
	if n, known := c.Named(name); known {
		c.revokeNode(n)
		return nil
	}
	site, isSite := strings.CutSuffix(name, gatewaysSuffix)
	if !isSite || !slices.Contains(c.Sites, site) {
		return fmt.Errorf("cannot revoke %q: give the name of a node, or SITE%s; a node that was removed is refused already", name, gatewaysSuffix)
	}
	c.raiseGeneration(c.sharedIdentity(site))
	for _, n := range c.Nodes {
		if n.Role == cell.RoleGateway && n.SiteName == site {
			c.raiseGeneration(c.Identity(n))
		}
	}
	return nil
}

func (c *Cluster) revokeNode(n Node) {
	c.raiseGeneration(c.Identity(n))
	if n.Role == cell.RoleGateway { // Its machine may have held the site's certificate too.
		c.raiseGeneration(c.sharedIdentity(n.SiteName))
	}
}

func (c *Cluster) raiseGeneration(id pki.Identity) {
	if i := slices.IndexFunc(c.Revoked, func(r Revoked) bool { return r.Role == id.Role && r.Name == id.Name }); i >= 0 {
		c.Revoked[i].Before++
		return
	}
	c.Revoked = append(c.Revoked, Revoked{id.Role, id.Name, 1})
}

// checkRevoked refuses an entry that would shut out nobody. Gateways and routers leave no
// trace but this one when they are removed, so any name may be theirs.
func (c *Cluster) checkRevoked(v *checker) {
	for i, r := range c.Revoked {
		known := (r.Role == cell.RoleGateway || r.Role == cell.RoleRouter) && nameSyntax.MatchString(r.Name) || r.Role == cell.RoleStore && c.isRetired(r.Name) ||
			slices.ContainsFunc(c.Nodes, func(n Node) bool { return n.Name == r.Name && n.Role == r.Role })
		v.require(known, at("revoked", i), "no certificate belongs to %s %q", r.Role, r.Name)
		v.require(r.Before > 0, at("revoked", i), "before_generation must be at least 1")
		v.once(at("revoked", i), fmt.Sprintf("the revocation of %s %q", r.Role, r.Name), "")
	}
}
