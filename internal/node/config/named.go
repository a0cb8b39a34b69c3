package config

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"
)

// maxNamedTokens keeps the search for a request's token within about a microsecond.
const maxNamedTokens = 64

// TokenSpec asks for a callers' token that is good only for the endpoints of some scopes.
type TokenSpec struct {
	Name   TokenKind `yaml:"name"`
	Scopes []string  `yaml:"scopes"`
	// Tenant owns the token's idempotency keys. If it is empty, the token is in the main one.
	Tenant string `yaml:"tenant"`
	// Accounts, if there are any, are the prefixes of the only ids that the token may name in a path.
	Accounts []string  `yaml:"accounts"`
	Expires  time.Time `yaml:"expires"`
	// Rate is the token's requests a second, over all gateways.
	Rate *int `yaml:"rate"`
}

// NamedToken is a TokenSpec, with the tokens that are valid for it, oldest first.
type NamedToken struct {
	Name   TokenKind `yaml:"name"`
	Scopes []string  `yaml:"scopes,flow"`
	Hashes []Hash    `yaml:"sha256"`
	// Narrowed is the last revision that took a right away. It tells a fork that has withdrawn a right from one that only lacks it.
	Narrowed uint64 `yaml:"narrowed_in,omitempty"`

	// These are left out unless they are used, since b12e7723 refuses a file that has them, and signs a list without them.
	// So Tenant is empty for the main one.
	Tenant   string    `yaml:"tenant,omitempty" json:",omitzero"`
	Accounts []string  `yaml:"accounts,flow,omitempty" json:",omitzero"`
	Expires  time.Time `yaml:"expires,omitempty" json:",omitzero"`
	Rate     int       `yaml:"rate,omitempty" json:",omitzero"`
}

func (c *Cluster) namedToken(name TokenKind) *NamedToken {
	if i := slices.IndexFunc(c.NamedTokens, func(t NamedToken) bool { return t.Name == name }); i >= 0 {
		return &c.NamedTokens[i]
	}
	return nil
}

func tokenWith(tokens []NamedToken, h Hash) *NamedToken {
	if i := slices.IndexFunc(tokens, func(t NamedToken) bool { return slices.Contains(t.Hashes, h) }); i >= 0 {
		return &tokens[i]
	}
	return nil
}

func (t TokenSpec) check(v *checker, p place) {
	name := string(t.Name)
	v.name(p.at("name"), "token", name)
	v.require(name == strings.ToLower(name), p.at("name"), "token name %q must be in lower case", name)
	v.require(t.Name != WalletToken && t.Name != AdminToken, p.at("name"), "the %s token always exists, and has no scopes; choose another name", name)
	v.require(len(t.Scopes) > 0, p, "token %q has no scopes", name)
	t.checkTenant(v, p.at("tenant"))
	t.checkAccounts(v, p.at("accounts"))
	v.require(t.Rate == nil || *t.Rate >= 1 && *t.Rate <= maxRate, p.at("rate"), "a rate must be from 1 to %d requests a second; leave the key out for no limit", maxRate)
}

// CheckScopes refuses a token with a scope that is not among the application's.
func (s *Spec) CheckScopes(known []string) error {
	var v checker
	for i, t := range s.Tokens {
		for j, scope := range t.Scopes {
			v.require(slices.Contains(known, scope), at("tokens", i, "scopes", j), "the application has no scope %q; its scopes are [%s]", scope, strings.Join(known, ", "))
		}
	}
	if v.err != nil {
		return s.source.locate(v.err)
	}
	return nil
}

func (c *Cluster) checkNamedTokens(v *checker) {
	taken := slices.Concat(c.WalletTokens, c.AdminTokens)
	for i, t := range c.NamedTokens {
		TokenSpec{t.Name, t.Scopes, t.Tenant, t.Accounts, t.Expires, new(cmp.Or(t.Rate, maxRate))}.check(v, at("tokens", i))
		v.require(len(t.Hashes) > 0, at("tokens", i), "token %q has no sha256", t.Name)
		for _, hash := range t.Hashes {
			v.require(!slices.Contains(taken, hash), at("tokens", i), "token %q is the same as another, which has other rights", t.Name)
		}
		taken = append(taken, t.Hashes...)
	}
}

// planTokens gives the cluster the named tokens that are wanted, and no others.
// One that it has already stays valid, with the rights that are now wanted.
func (p *Plan) planTokens(wanted []TokenSpec, changes Changes) error {
	c := p.Cluster
	c.NamedTokens = nil
	for _, t := range wanted {
		next := NamedToken{Name: t.Name, Scopes: sortedSet(t.Scopes), Tenant: t.storedTenant(), Accounts: t.storedAccounts(), Expires: t.Expires.UTC()}
		if t.Rate != nil {
			next.Rate = *t.Rate
		}
		if was := p.old.namedToken(t.Name); was != nil {
			next.Hashes, next.Narrowed = slices.Clone(was.Hashes), was.Narrowed
			if !next.covers(was) {
				next.Narrowed = p.old.Revision + 1
			}
		}
		c.NamedTokens = append(c.NamedTokens, next)
	}
	for _, t := range p.old.NamedTokens {
		if c.namedToken(t.Name) == nil {
			p.endedTokens = append(p.endedTokens, c.TokenFile(t.Name))
		}
	}
	for _, kind := range slices.Concat(changes.RotateTokens, changes.RetireTokens) {
		if !c.HasToken(kind) {
			return fmt.Errorf("the kinds of token are %s, not %q", c.TokenKinds(), kind)
		}
	}
	for _, kind := range c.TokenKinds() {
		if err := p.planToken(kind, slices.Contains(changes.RotateTokens, kind), slices.Contains(changes.RetireTokens, kind)); err != nil {
			return err
		}
	}
	return nil
}

func sortedSet(items []string) []string { return slices.Compact(slices.Sorted(slices.Values(items))) }

func (p *Plan) describeTokens() (lines []string) {
	say := func(format string, args ...any) { lines = append(lines, fmt.Sprintf(format, args...)) }
	for _, t := range p.old.NamedTokens {
		if p.Cluster.namedToken(t.Name) == nil {
			say("end token %s, and delete its file", t.Name)
		}
	}
	for _, t := range p.Cluster.NamedTokens {
		switch was := p.old.namedToken(t.Name); {
		case was == nil:
			say("add token %s, with scopes %s, in tenant %s", t.Name, t.describeRights(), t.tenantName())
		case was.describeRights() != t.describeRights():
			say("change the scopes of token %s from %s to %s", t.Name, was.describeRights(), t.describeRights())
		}
	}
	for _, kind := range p.Cluster.TokenKinds() {
		was, now := *p.old.hashes(kind), *p.Cluster.hashes(kind)
		if len(was) > 0 && !slices.Equal(was, now) {
			ended := slices.DeleteFunc(slices.Clone(was), func(h Hash) bool { return slices.Contains(now, h) })
			say("%s tokens: %d no longer valid, %d valid", kind, len(ended), len(now))
		}
	}
	return lines
}
