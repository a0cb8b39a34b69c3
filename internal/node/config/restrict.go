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
			scopes := slices.Clone(own.Scopes)
			if t := l.namedToken(h); t != nil && (t.Name != own.Name || !l.Forks(c) || !c.lineage().shares(l.lineage, t.Narrowed)) {
				scopes = slices.DeleteFunc(scopes, func(scope string) bool { return !slices.Contains(t.Scopes, scope) })
			}
			named = append(named, NamedToken{Name: own.Name, Scopes: scopes, Hashes: []Hash{h}})
		}
	}
	var wallet []Hash
	for _, h := range slices.DeleteFunc(c.WalletTokens, ended) {
		if t := l.namedToken(h); t != nil {
			named = append(named, NamedToken{Name: t.Name, Scopes: t.Scopes, Hashes: []Hash{h}})
		} else {
			wallet = append(wallet, h)
		}
	}
	c.WalletTokens, c.NamedTokens = wallet, named
	c.AdminTokens = slices.DeleteFunc(c.AdminTokens, func(h Hash) bool {
		return slices.Contains(c.Withdrawn, h) || slices.Contains(l.Valid, h) && !slices.Contains(l.Admin, h)
	})
}

func (l *RevocationList) namedToken(h Hash) *NamedToken {
	if i := slices.IndexFunc(l.Tokens, func(t NamedToken) bool { return slices.Contains(t.Hashes, h) }); i >= 0 {
		return &l.Tokens[i]
	}
	return nil
}

// TakesFrom reports whether the list refuses a token, a scope, a certificate or a CA that c allows.
func (l *RevocationList) TakesFrom(c *Cluster) bool {
	left := c.Restrict(l)
	return !maps.Equal(left.holders(), c.holders()) || left.tokenRights() != c.tokenRights() ||
		len(left.WalletTokens) != len(c.WalletTokens) ||
		slices.ContainsFunc(c.Authorities, func(h Hash) bool { return slices.Contains(left.Withdrawn, h) })
}

// tokenRights counts the valid tokens, and the scopes of each.
func (c *Cluster) tokenRights() int {
	n := len(c.WalletTokens) + len(c.AdminTokens)
	for _, t := range c.NamedTokens {
		n += len(t.Hashes) * (1 + len(t.Scopes))
	}
	return n
}
