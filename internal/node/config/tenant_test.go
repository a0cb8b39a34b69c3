package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"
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
	const kept = "{name: old, scopes: [pay, read]}, {name: shop, scopes: [pay], tenant: shop}, {name: reports, scopes: [read]}"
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
	must(initTokens(t, dir, "{name: renamed, scopes: [pay], tenant: shop}", Changes{}))
}

// b12e7723 refuses a key that it does not know, and checks the signature against its own encoding of the list.
func TestATokenOfTheMainTenantAddsNothingThatTheReleaseLacks(t *testing.T) {
	dir := t.TempDir()
	c := must(initTokens(t, dir, "{name: shop, scopes: [pay], tenant: main}", Changes{}))
	text := strings.ToLower(string(must(os.ReadFile(filepath.Join(dir, FileName)))) + string(c.RevocationList().Bytes()))
	for _, key := range []string{"tenant", "accounts", "expires", "rate:", `"rate"`} {
		if strings.Contains(text, key) {
			t.Errorf("the file or the list has %q", key)
		}
	}
}

func TestANodeThatLacksTheFileNarrowsATokenAllTheSame(t *testing.T) {
	dir := t.TempDir()
	run := func(limits string) *Cluster {
		must(initTokens(t, dir, "{name: shop, scopes: [pay], tenant: shop, "+limits+"}", Changes{}))
		return must(Load(filepath.Join(dir, FileName)))
	}
	old := run("accounts: [a, b-1, 007], expires: 2031-01-01")
	left := func(limits string, takes bool) *NamedToken {
		t.Helper()
		list := must(ParseRevocationList(run(limits).RevocationList().Bytes()))
		if list.TakesFrom(old) != takes {
			t.Errorf("%q takes something: %v, want %v", limits, !takes, takes)
		}
		return &old.Restrict(list).NamedTokens[0]
	}
	if got := left("", false); !slices.Equal(got.Accounts, []string{"007", "a", "b-1"}) || got.Expires.Year() != 2031 || got.Tenant != "shop" {
		t.Errorf("a list has widened the token to %+v", got)
	}
	if got := left("accounts: [a-1, b, c]", true); !slices.Equal(got.Accounts, []string{"a-1", "b-1"}) {
		t.Errorf("got the prefixes %q", got.Accounts)
	}
	if got := left("accounts: [z]", true); len(got.Scopes) > 0 {
		t.Errorf("with no prefix left, the token is %+v", got)
	}
	if got := left("rate: 5", true); got.Rate != 5 {
		t.Errorf("got the rate %d", got.Rate)
	}
	ends := time.Date(2030, 1, 1, 7, 0, 0, 0, time.UTC)
	if got := left("expires: 2030-01-01T09:00:00+02:00", true); !got.Expired(ends) || got.Expired(ends.Add(-time.Second)) {
		t.Errorf("it expires at %v", got.Expires)
	}
}
