package config

import (
	"crypto/x509"
	"fmt"
	"maps"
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
	// Drains marks a gateway or a router whose last generation has only left its host, and was
	// not revoked by name. It may finish its work on the connections that it has.
	Drains bool `yaml:"drains,omitempty"`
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
		if listed && !sameMachine(was, now) || !listed && was.Role != cell.RoleStore {
			c.revokeNode(was, !was.Role.KeepsData())
		}
	}
}

// revoke withdraws every certificate so far of a node, or of SITE.gateways.
func (c *Cluster) revoke(name string, old *Cluster) error {
	entries := old.entries() // Those that are leaving must not drain.
	maps.Copy(entries, c.entries())
	entry, _, _ := strings.Cut(name, ".") // A host's second gateway is NAME.2.
	c.revokeHostRouter(entries[entry])
	if n, known := c.Named(name); known {
		c.revokeNode(n, false)
		return nil
	}
	if c.isRetired(name) {
		c.raiseGeneration(c.Identity(Node{Name: name, Role: cell.RoleStore}), false)
		return nil
	}
	if i := slices.IndexFunc(c.Revoked, func(r Revoked) bool { return r.Name == name && !slices.Contains(c.Sites, name) }); i >= 0 {
		c.Revoked[i].Drains = false // It has left, and so is refused already.
		return nil
	}
	site, isSite := strings.CutSuffix(name, gatewaysSuffix)
	if !isSite || !slices.Contains(c.Sites, site) {
		return fmt.Errorf("cannot revoke %q: give the name of a node, or SITE%s", name, gatewaysSuffix)
	}
	c.raiseGeneration(c.sharedIdentity(site), false)
	for _, name := range slices.Sorted(maps.Keys(entries)) {
		if n := entries[name]; n.Role == cell.RoleGateway && n.SiteName == site {
			c.raiseGeneration(c.Identity(n), false)
			c.revokeHostRouter(n)
		}
	}
	return nil
}

// revokeHostRouter withdraws the other key on a gateway's machine, which can write any account too.
// The file of sites does not list that router, so an operator would not think to name it.
func (c *Cluster) revokeHostRouter(gateway Node) {
	if gateway.Router != "" {
		c.raiseGeneration(c.Identity(Node{Name: gateway.Router, Role: cell.RoleRouter}), false)
	}
}

func (c *Cluster) revokeNode(n Node, drains bool) {
	c.raiseGeneration(c.Identity(n), drains)
	if n.Role == cell.RoleGateway { // Its machine may have held the site's certificate too.
		c.raiseGeneration(c.sharedIdentity(n.SiteName), false)
	}
}

func (c *Cluster) raiseGeneration(id pki.Identity, drains bool) {
	c.addRevoked(Revoked{id.Role, id.Name, c.revocationOf(id.Role, id.Name).Before + 1, drains})
}

// shutsOut reports whether c refuses a certificate of the node that old took. Either its host
// has changed, or it was revoked by name, as for a new machine behind the same host.
func (c *Cluster) shutsOut(old *Cluster, n Node) bool {
	return c.revocationOf(n.Role, n.Name).Before > old.revocationOf(n.Role, n.Name).Before
}

// revocationOf returns the zero Revoked for a holder that has none.
func (c *Cluster) revocationOf(role cell.Role, name string) Revoked {
	if i := slices.IndexFunc(c.Revoked, func(r Revoked) bool { return r.Role == role && r.Name == name }); i >= 0 {
		return c.Revoked[i]
	}
	return Revoked{}
}

// addRevoked keeps the stricter of r and the holder's present entry.
func (c *Cluster) addRevoked(r Revoked) {
	switch was := c.revocationOf(r.Role, r.Name); {
	case was == Revoked{}:
		c.Revoked = append(c.Revoked, r)
	case r.Before > was.Before || r.Before == was.Before && !r.Drains:
		c.Revoked[slices.Index(c.Revoked, was)] = r
	}
}

// Drains reports whether a certificate is that of a gateway or a router which has left, and may finish its work.
func (c *Cluster) Drains(cert *x509.Certificate) bool {
	id := pki.IdentityOf(cert)
	r := c.revocationOf(id.Role, id.Name)
	return r.Drains && pki.GenerationOf(cert)+1 == r.Before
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
