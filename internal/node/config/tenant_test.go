package config

import (
	"os"
	"path/filepath"
	"strings"
	"testing"
)

// initTokens runs Init for an application in which the scope pay writes.
func initTokens(t *testing.T, dir, tokens string, changes Changes) (*Cluster, error) {
	spec, err := withTokens(t, "tokens: ["+tokens+"]")
	if err != nil {
		return nil, err
	}
	spec.WritingScopes = []string{"pay"}
	return Init(spec, dir, changes)
}

func TestATokenStaysInTheTenantThatItMustName(t *testing.T) {
	dir := t.TempDir()
	must(Init(must(withTokens(t, "tokens: [{name: old, scopes: [pay]}]")), dir, Changes{}))
	const kept = "{name: old, scopes: [pay, read]}, {name: shop, scopes: [pay], tenant: shop, accounts: [s]}, {name: reports, scopes: [read]}"
	must(initTokens(t, dir, kept, Changes{}))
	c := must(initTokens(t, dir, kept, Changes{RotateTokens: []TokenKind{"shop"}, RetireTokens: []TokenKind{"shop"}}))
	if _, named := must(Load(filepath.Join(dir, FileName))).Find([]byte(must(c.Token("shop")))); named.Tenant != "shop" {
		t.Errorf("the rotated token is %+v", named)
	}
	for tokens, want := range map[string]string{
		"{name: new, scopes: [pay]}":                        `sites.yaml:7: token "new" can write, so it must name`,
		"{name: reports, scopes: [read, pay]}":              `token "reports" can write, so it must name`,
		"{name: old, scopes: [pay], tenant: shop}":          "write `tenant: main`",
		"{name: shop, scopes: [pay]}":                       "write `tenant: shop`",
		"{name: shop, scopes: [pay], tenant: main}":         "write `tenant: shop`",
		"{name: new, scopes: [pay], tenant: Main}":          "lower-case",
		`{name: new, scopes: [pay], tenant: "a\x1fb"}`:      "lower-case",
		"{name: new, scopes: [read], rate: 0}":              "a rate must be from 1",
		"{name: new, scopes: [read], rate: 100/s}":          "rate must be a whole number",
		"{name: new, scopes: [read], accounts: []}":         "lists no accounts",
		"{name: new, scopes: [read], accounts: }":           "accounts has no value",
		"{name: new, scopes: [read], accounts: p-}":         "must be a list",
		`{name: new, scopes: [read], accounts: [""]}`:       "must not be empty",
		"{name: new, scopes: [read], accounts: [p-*]}":      "not as a pattern",
		`{name: n, scopes: [a], expires: "2030-01-31"}`:     "written without quotes",
		"{name: new, scopes: [read], expires: 30d}":         "sites.yaml:7: expires must be a date",
		"{name: new, scopes: [read], expires: 2030-02-30}":  "sites.yaml:7: expires must be a date",
		"{name: n, scopes: [a], expires: 2030-01-01 9:0:0}": "with its zone",
	} {
		if _, err := initTokens(t, dir, tokens, Changes{}); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", tokens, err, want)
		}
	}
	if err := os.Rename(c.TokenFile("shop"), c.TokenFile("renamed")); err != nil {
		t.Fatal(err)
	}
	if _, err := initTokens(t, dir, "{name: renamed, scopes: [pay], tenant: other}", Changes{}); err == nil || !strings.Contains(err.Error(), "token of tenant shop") {
		t.Errorf("a secret has passed to another tenant: %v", err)
	}
	must(initTokens(t, dir, "{name: renamed, scopes: [pay], tenant: shop, accounts: [s]}", Changes{}))
}

func TestNoChangeOpensEveryAccountToATenantUnasked(t *testing.T) {
	dir := t.TempDir()
	const first = "{name: old, scopes: [pay], tenant: old}, "
	must(initTokens(t, dir, first+"{name: shop, scopes: [pay], tenant: shop, accounts: [shop-]}", Changes{}))
	for tokens, want := range map[string]string{
		"{name: acme, scopes: [read], tenant: acme}":                     `sites.yaml:7: token "acme" would reach every tenant's accounts`,
		"{name: shop, scopes: [pay], tenant: shop}":                      `token "shop" would reach every tenant's accounts`,
		`{name: acme, scopes: [read], tenant: acme, accounts: [a, "*"]}`: "not as a pattern",
	} {
		_, err := initTokens(t, dir, first+tokens, Changes{})
		expectError(t, err, want)
	}
	c := must(initTokens(t, dir, first+`{name: acme, scopes: [pay], tenant: acme, accounts: ["*"]}, {name: own, scopes: [pay], tenant: main}`, Changes{}))
	for _, token := range c.NamedTokens {
		if len(token.Accounts) > 0 {
			t.Errorf("%s is limited to %q", token.Name, token.Accounts)
		}
	}
}

// b12e7723 refuses a key that it does not know.
func TestATokenOfTheMainTenantAddsNothingThatTheReleaseLacks(t *testing.T) {
	dir := t.TempDir()
	must(initTokens(t, dir, "{name: shop, scopes: [pay], tenant: main}", Changes{}))
	text := strings.ToLower(string(must(os.ReadFile(filepath.Join(dir, FileName)))))
	for _, key := range []string{"tenant:", "accounts:", "expires:", "rate:"} {
		if strings.Contains(text, key) {
			t.Errorf("the file has %q", key)
		}
	}
}

func TestAChangeThatNarrowsATokenCountsAsAWithdrawal(t *testing.T) {
	dir, token := t.TempDir(), func(limits string) string { return "{name: shop, tenant: shop, " + limits + "}" }
	old := must(initTokens(t, dir, token("scopes: [pay, read], accounts: [a, b-1], expires: 2031-01-01"), Changes{}))
	for limits, narrows := range map[string]bool{
		"scopes: [pay, read], accounts: ['*']":                       false,
		"scopes: [pay, read], accounts: [a, b], expires: 2032-01-01": false,
		"scopes: [pay], accounts: ['*']":                             true,
		"scopes: [pay, read], accounts: [a-1, b]":                    true,
		"scopes: [pay, read], accounts: ['*'], rate: 5":              true,
		"scopes: [pay, read], accounts: ['*'], expires: 2030-01-01":  true,
	} {
		next := must(initTokens(t, dir, token(limits), Changes{}))
		if got := (&Plan{Cluster: next, old: old}).Withdraws(); got != narrows {
			t.Errorf("%q withdraws something: %t", limits, got)
		}
	}
}
