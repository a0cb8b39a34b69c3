package config

import (
	"fmt"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/pki"
)

// Revoked withdraws the certificates that a holder had before a generation.
type Revoked struct {
	Role cell.Role `yaml:"role"`
	// Name is a member's or a store's name. Gateways have their site's.
	Name   string         `yaml:"name"`
	Before pki.Generation `yaml:"before_generation"`
}

func (c *Cluster) revocations() pki.Revocations {
	revocations := make(pki.Revocations)
	for _, r := range c.Revoked {
		revocations[pki.Identity{Cluster: c.ID, Role: r.Role, Name: r.Name}] = r.Before
	}
	return revocations
}

// revoke withdraws every certificate so far of a node, or of SITE.gateways.
func (c *Cluster) revoke(name string) error {
	n, known := c.Named(name)
	if site, ok := strings.CutSuffix(name, gatewaysSuffix); ok {
		n, known = Node{Role: cell.RoleGateway, SiteName: site}, slices.Contains(c.Sites, site)
	}
	if !known {
		return fmt.Errorf("cannot revoke %q: give the name of a node, or SITE%s; a store that was removed is refused already", name, gatewaysSuffix)
	}
	id := c.Identity(n)
	next := Revoked{id.Role, id.Name, c.revocations()[id] + 1}
	c.Revoked = slices.DeleteFunc(c.Revoked, func(r Revoked) bool { return r.Role == id.Role && r.Name == id.Name })
	c.Revoked = append(c.Revoked, next)
	return nil
}

// checkRevoked refuses an entry that would shut out nobody.
func (c *Cluster) checkRevoked(v *checker) {
	for i, r := range c.Revoked {
		n, known := c.Named(r.Name)
		known = known && n.Role == r.Role || r.Role == cell.RoleStore && slices.ContainsFunc(c.Retired, func(s Retired) bool { return s.Name == r.Name })
		if r.Role == cell.RoleGateway {
			known = slices.Contains(c.Sites, r.Name)
		}
		v.require(known, at("revoked", i), "no certificate belongs to %s %q", r.Role, r.Name)
		v.require(r.Before > 0, at("revoked", i), "before_generation must be at least 1")
		v.once(at("revoked", i), fmt.Sprintf("the revocation of %s %q", r.Role, r.Name), "")
	}
}
