package config

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Withdrawals are tokens, CAs and certificates that are refused for good. They only ever grow, so those of
// two revisions can be joined though neither comes from the other.
type Withdrawals struct {
	Withdrawn []Hash    `json:",omitempty"`
	Revoked   []Revoked `json:",omitempty"`
}

// Withdrawals returns all that the configuration refuses.
func (c *Cluster) Withdrawals() Withdrawals { return Withdrawals{c.Withdrawn, c.Revoked} }

// WithdrawalsFor returns what a node on a fork of the configuration must refuse. Rights can be given back, so those
// of two revisions cannot be joined. A token that has lost one here, and still has it on the fork, counts as withdrawn.
func (c *Cluster) WithdrawalsFor(fork *Cluster) Withdrawals {
	narrowed := slices.DeleteFunc(fork.tokenHashes(), func(h Hash) bool { return !c.narrows(fork, h) })
	return c.Withdrawals().Plus(Withdrawals{Withdrawn: narrowed})
}

// narrows reports whether c may have taken from a token a right that it has on a fork.
func (c *Cluster) narrows(fork *Cluster, token Hash) bool {
	kind, here := c.FindHash(token)
	forkKind, there := fork.FindHash(token)
	switch {
	case kind == "" || there != nil && (kind == WalletToken || here != nil && here.covers(there)):
		return false
	case kind != forkKind: // The secret has passed to another name, and nothing says on which side.
		return true
	}
	return here != nil && !fork.ComesFrom(here.Narrowed, c.idAt(here.Narrowed))
}

// Plus joins two sets, and changes neither.
func (w Withdrawals) Plus(other Withdrawals) Withdrawals {
	return (&Cluster{Withdrawn: w.Withdrawn, Revoked: w.Revoked}).Without(other).Withdrawals()
}

// Without returns a copy of the configuration that also refuses these.
func (c *Cluster) Without(w Withdrawals) *Cluster {
	c = c.Clone()
	c.withdraw(w.Withdrawn, nil)
	for _, r := range w.Revoked {
		c.addRevoked(r)
	}
	for _, kind := range c.TokenKinds() {
		hashes := c.hashes(kind)
		*hashes = slices.DeleteFunc(*hashes, func(h Hash) bool { return slices.Contains(w.Withdrawn, h) })
	}
	return c
}

// TakeFrom reports whether these refuse a token, a CA or a certificate that a configuration allows.
func (w Withdrawals) TakeFrom(c *Cluster) bool {
	return !maps.Equal(c.Without(w).holders(), c.holders()) ||
		slices.ContainsFunc(slices.Concat(c.tokenHashes(), c.Authorities), func(h Hash) bool { return slices.Contains(w.Withdrawn, h) })
}

// Heeding returns a copy of the configuration with the tokens, CAs and revocations of a newer one, on which
// a node cannot run yet. Its topology says that the list of stores may be short.
func (c *Cluster) Heeding(newer *Cluster) *Cluster {
	c, newer = c.Without(newer.Withdrawals()), newer.Clone()
	c.WalletTokens, c.AdminTokens, c.NamedTokens, c.Authorities = newer.WalletTokens, newer.AdminTokens, newer.NamedTokens, newer.Authorities
	c.heeded, c.topology = newer.TokensTag(), new(*c.topology)
	c.topology.Superseded = newer.Revision > c.Revision
	return c
}

// TagAt names a revision that the configuration has come through.
func (c *Cluster) TagAt(revision uint64) cell.RosterTag {
	return cell.TagRoster(revision, c.idAt(revision))
}

// TokensTag names the revision whose tokens the configuration has.
func (c *Cluster) TokensTag() cell.RosterTag { return cmp.Or(c.heeded, c.TagAt(c.Revision)) }

// SameTokens reports whether a later revision has the same tokens and rights, and none between the two has taken any away.
func (c *Cluster) SameTokens(later *Cluster) bool {
	return slices.Equal(c.WalletTokens, later.WalletTokens) && slices.Equal(c.AdminTokens, later.AdminTokens) &&
		slices.Equal(c.Withdrawn, later.Withdrawn) && reflect.DeepEqual(c.NamedTokens, later.NamedTokens)
}
