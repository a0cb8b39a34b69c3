package config

import (
	"cmp"
	"maps"
	"reflect"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// Withdrawals are tokens, rights, CAs and certificates that are refused for good. They only ever grow, so those of
// two revisions can be joined though neither comes from the other.
type Withdrawals struct {
	Withdrawn []Hash    `json:",omitempty"`
	Revoked   []Revoked `json:",omitempty"`
	// Limits has the most that some tokens may do. Each has one hash, and goes with that secret.
	Limits []NamedToken `json:",omitempty"`
}

// Empty reports whether they refuse nothing.
func (w Withdrawals) Empty() bool { return len(w.Withdrawn)+len(w.Revoked)+len(w.Limits) == 0 }

// Withdrawals returns all that the configuration refuses. It has no Limits, since a later revision may give a right back.
func (c *Cluster) Withdrawals() Withdrawals {
	return Withdrawals{Withdrawn: c.Withdrawn, Revoked: c.Revoked}
}

// WithdrawalsFor returns what a node on a fork of the configuration must refuse. That includes the rights which c has
// taken from a token since the two parted, and not those that it only lacks.
func (c *Cluster) WithdrawalsFor(fork *Cluster) Withdrawals {
	var lost Withdrawals
	for _, h := range fork.tokenHashes() {
		kind, here := c.FindHash(h)
		forkKind, there := fork.FindHash(h)
		switch {
		case kind == "" || there != nil && (kind == WalletToken || here != nil && here.covers(there)):
		case kind != forkKind: // The secret has passed to another name, and nothing says on which side.
			lost.Withdrawn = append(lost.Withdrawn, h)
		case here != nil && !fork.ComesFrom(here.Narrowed, c.idAt(here.Narrowed)):
			limit := *here
			limit.Hashes = []Hash{h}
			lost.Limits = append(lost.Limits, limit)
		}
	}
	return c.Withdrawals().Plus(lost)
}

// Plus joins two sets, and changes neither.
func (w Withdrawals) Plus(other Withdrawals) Withdrawals {
	sum := (&Cluster{Withdrawn: w.Withdrawn, Revoked: w.Revoked}).Without(other).Withdrawals()
	sum.Limits = slices.Clone(w.Limits)
	for _, limit := range other.Limits {
		if had := slices.IndexFunc(sum.Limits, func(t NamedToken) bool { return slices.Equal(t.Hashes, limit.Hashes) }); had >= 0 {
			sum.Limits[had].narrowTo(&limit)
		} else {
			sum.Limits = append(sum.Limits, limit)
		}
	}
	return sum
}

// Without returns a copy of the configuration that also refuses these. A name is limited for as long as it has a secret that is.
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
	for _, limit := range w.Limits {
		for _, h := range limit.Hashes {
			if t := tokenWith(c.NamedTokens, h); t != nil {
				t.narrowTo(&limit)
			}
		}
	}
	return c
}

// TakeFrom reports whether these refuse a token, a right, a CA or a certificate that a configuration allows.
func (w Withdrawals) TakeFrom(c *Cluster) bool {
	left := c.Without(w)
	return !maps.Equal(left.holders(), c.holders()) ||
		slices.ContainsFunc(c.NamedTokens, func(t NamedToken) bool { return !left.namedToken(t.Name).covers(&t) }) ||
		slices.ContainsFunc(slices.Concat(c.tokenHashes(), c.Authorities), func(h Hash) bool { return slices.Contains(w.Withdrawn, h) })
}

// Heeding returns a copy of the configuration with the tokens, CAs and revocations of a newer one, on which
// a node cannot run yet. Its topology says that the list of stores may be short.
func (c *Cluster) Heeding(newer *Cluster) *Cluster {
	c, newer = c.Without(newer.Withdrawals()), newer.Clone()
	c.WalletTokens, c.AdminTokens, c.NamedTokens, c.Authorities = newer.WalletTokens, newer.AdminTokens, newer.NamedTokens, newer.Authorities
	c.heeded, c.topology = newer, new(*c.topology)
	c.topology.Superseded = newer.Revision > c.Revision
	return c
}

// Tag names the revision whose tokens and revocations the configuration has.
func (c *Cluster) Tag() cell.RosterTag {
	c = cmp.Or(c.heeded, c)
	return cell.TagRoster(c.Revision, c.RevisionID())
}

// Supersedes reports whether the configuration's Tag comes from another. The zero tag precedes them all.
func (c *Cluster) Supersedes(tag cell.RosterTag) bool {
	c = cmp.Or(c.heeded, c)
	revision := tag.Revision()
	return tag == 0 || revision < c.Revision && tag == cell.TagRoster(revision, c.idAt(revision))
}

// SameAccess reports whether a later revision lets in the same callers and keys, and none between the two has taken a right away.
func (c *Cluster) SameAccess(later *Cluster) bool {
	return slices.Equal(c.WalletTokens, later.WalletTokens) && slices.Equal(c.AdminTokens, later.AdminTokens) &&
		reflect.DeepEqual(c.NamedTokens, later.NamedTokens) && slices.Equal(c.Withdrawn, later.Withdrawn) && slices.Equal(c.Revoked, later.Revoked)
}
