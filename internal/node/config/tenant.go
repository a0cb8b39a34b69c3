package config

import (
	"cmp"
	"slices"
	"strings"

	"github.com/ferrowise/cellgate"
)

// storedTenant is the token's tenant as a NamedToken has it.
func (t TokenSpec) storedTenant() string {
	if t.Tenant == cellgate.MainTenant {
		return ""
	}
	return t.Tenant
}

func (t *NamedToken) tenantName() string { return cmp.Or(t.Tenant, cellgate.MainTenant) }

// checkTenant allows one spelling only, since "Main" would be a tenant of its own.
func (t TokenSpec) checkTenant(v *checker, p place) {
	v.require(t.Tenant == "" || len(t.Tenant) <= maxNameBytes && nameSyntax.MatchString(t.Tenant) && t.Tenant == strings.ToLower(t.Tenant), p,
		"tenant %q must be up to %d lower-case letters, digits, '-' and '_'", t.Tenant, maxNameBytes)
}

// checkTenants keeps each token with its idempotency keys. One that changed tenants would have its retries applied again,
// and one that fell into the main tenant unasked would have its payments taken for another service's.
func (p *Plan) checkTenants(spec *Spec) error {
	var v checker
	writes := func(t *NamedToken) bool {
		return t != nil && slices.ContainsFunc(t.Scopes, func(s string) bool { return slices.Contains(spec.WritingScopes, s) })
	}
	for i, asked := range spec.Tokens {
		now, was := p.Cluster.namedToken(asked.Name), p.old.namedToken(asked.Name)
		if was != nil {
			v.require(now.Tenant == was.Tenant, at("tokens", i, "tenant"), "token %q is in tenant %s, and cannot leave it, since its retries would miss their keys: "+
				"write `tenant: %[2]s`, or add a token of another name", asked.Name, was.tenantName())
		}
		v.require(asked.Tenant != "" || !writes(now) || writes(was), at("tokens", i), "token %q can write, so it must name the tenant that owns its idempotency keys: "+
			"`tenant: %[1]s` keeps them apart, and `tenant: %s` shares those of the wallet token. To replace a token, name that one's tenant", asked.Name, cellgate.MainTenant)
	}
	// A secret can also pass to another name, by way of its file.
	for _, h := range p.Cluster.tokenHashes() {
		was, now := p.old.tenantOf(h), p.Cluster.tenantOf(h)
		v.require(was == "" || was == now, at("tokens"), "a token of tenant %s has been written to the file of one of tenant %s, where its retries would miss their keys", was, now)
	}
	// A tenant keeps keys apart, and not accounts. So a change must not open them all to one by leaving a line out.
	for i, asked := range spec.Tokens {
		was := p.old.namedToken(asked.Name)
		v.require(asked.storedTenant() == "" || asked.Accounts != nil || was != nil && len(was.Accounts) == 0 || len(p.old.Nodes) == 0, at("tokens", i),
			"token %q would reach every tenant's accounts: list the prefixes of its own in `accounts`, or write `accounts: [%q]`", asked.Name, allAccounts)
	}
	return v.err
}

// tenantOf is empty if the hash is no valid token's.
func (c *Cluster) tenantOf(h Hash) string {
	if t := tokenWith(c.NamedTokens, h); t != nil {
		return t.tenantName()
	}
	if slices.Contains(c.WalletTokens, h) || slices.Contains(c.AdminTokens, h) {
		return cellgate.MainTenant
	}
	return ""
}
