package config

import (
	"maps"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Restrict returns the configuration without what a list refuses. A list never lets anyone in.
// The topology also notes whether the list tells of new stores.
func (c *Cluster) Restrict(l *RevocationList) *Cluster {
	if c.lineage().follows(l.lineage) {
		return c
	}
	c = c.Clone()
	forks := l.Forks(c)
	if !forks {
		c.topology = new(*c.topology)
		if l.mayAddStoresAfter(c.Revision) {
			c.topology.Superseded = true
		} else {
			c.topology.NoNewStoreThrough = l.Revision
		}
	}
	c.withdraw(l.Withdrawn, nil)
	if !forks { // A fork lacks what was added since, and has not withdrawn it.
		c.withdraw(slices.Concat(c.WalletTokens, c.AdminTokens), l.Valid)
		for _, t := range c.NamedTokens { // An earlier list may have left several of one name.
			c.withdraw(t.Hashes, l.Valid)
		}
		c.Authorities = l.Authorities
	}
	c.restrictTokens(l)
	for _, r := range l.Revoked {
		// Gateways use a router that has left until they have the file, so only the
		// file ends its last generation. Those before it were refused already.
		if r.Drains && r.Role == cell.RoleRouter {
			r.Before, r.Drains = r.Before-1, false
		}
		if r.Before > 0 {
			c.addRevoked(r)
		}
	}
	return c
}

// restrictTokens leaves each token the rights that both the configuration and the list give
// it. It goes by hashes, since a secret can pass to another name. Each gets an entry of its own.
func (c *Cluster) restrictTokens(l *RevocationList) {
	ended := func(h Hash) bool { return slices.Contains(c.Withdrawn, h) || slices.Contains(l.Admin, h) }
	var named []NamedToken
	for _, own := range c.NamedTokens {
		for _, h := range slices.DeleteFunc(own.Hashes, ended) {
			left := own.only(h)
			if t := tokenWith(l.Tokens, h); t != nil && (t.Name != own.Name || !l.Forks(c) || !c.lineage().shares(l.lineage, t.Narrowed)) {
				left.narrowTo(t)
			}
			named = append(named, left)
		}
	}
	var wallet []Hash
	for _, h := range slices.DeleteFunc(c.WalletTokens, ended) {
		if t := tokenWith(l.Tokens, h); t != nil {
			named = append(named, t.only(h))
		} else {
			wallet = append(wallet, h)
		}
	}
	c.WalletTokens, c.NamedTokens = wallet, named
	c.AdminTokens = slices.DeleteFunc(c.AdminTokens, func(h Hash) bool {
		return slices.Contains(c.Withdrawn, h) || slices.Contains(l.Valid, h) && !slices.Contains(l.Admin, h)
	})
}

func tokenWith(tokens []NamedToken, h Hash) *NamedToken {
	if i := slices.IndexFunc(tokens, func(t NamedToken) bool { return slices.Contains(t.Hashes, h) }); i >= 0 {
		return &tokens[i]
	}
	return nil
}

// TakesFrom reports whether the list refuses a token, a right of one, a certificate or a CA that c allows.
func (l *RevocationList) TakesFrom(c *Cluster) bool {
	left := c.Restrict(l)
	return !maps.Equal(left.holders(), c.holders()) || !left.coversNamedTokens(c) ||
		len(left.WalletTokens) != len(c.WalletTokens) || len(left.AdminTokens) != len(c.AdminTokens) ||
		slices.ContainsFunc(c.Authorities, func(h Hash) bool { return slices.Contains(left.Withdrawn, h) })
}

// coversNamedTokens reports whether each named token of another configuration has all its rights in this one.
func (c *Cluster) coversNamedTokens(other *Cluster) bool {
	for _, theirs := range other.NamedTokens {
		for _, h := range theirs.Hashes {
			if own := tokenWith(c.NamedTokens, h); own == nil || !own.covers(&theirs) {
				return false
			}
		}
	}
	return true
}
