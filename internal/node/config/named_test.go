package config

import (
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

// withTokens writes a file of sites that ends in some YAML.
func withTokens(t *testing.T, tokens string) (*Spec, error) {
	text := "sites:\n"
	for _, site := range []string{"a", "b", "c", "d", "e"} {
		text += strings.ReplaceAll("  - {name: X, controller: X1.example, stores: [X2.example]}\n", "X", site)
	}
	path := filepath.Join(t.TempDir(), "sites.yaml")
	if err := os.WriteFile(path, []byte(text+tokens), 0o600); err != nil {
		t.Fatal(err)
	}
	return LoadSpec(path)
}

func TestTheLifeOfANamedToken(t *testing.T) {
	dir := t.TempDir()
	run := func(tokens string, changes Changes) *Cluster {
		return must(Init(must(withTokens(t, tokens)), dir, changes))
	}
	is := func(c *Cluster, token string, kind TokenKind, scopes ...string) {
		t.Helper()
		if gotKind, got := c.Identify([]byte(token)); gotKind != kind || !slices.Equal(got, scopes) {
			t.Errorf("the token is %q with %v, want %q with %v", gotKind, got, kind, scopes)
		}
	}
	const reads, pays = "tokens: [{name: shop, scopes: [read]}]", "tokens: [{name: shop, scopes: [read, pay]}]"
	wallet := must(run("", Changes{}).Token(WalletToken))
	c := run(reads, Changes{})
	first := must(c.Token("shop"))
	is(c, first, "shop", "read")
	is(c, wallet, WalletToken)
	if c.Accepts(WalletToken, []byte(first)) || c.Accepts(AdminToken, []byte(first)) || run(reads, Changes{}).Revision != c.Revision {
		t.Error("a named token passes for another, or a second run has changed something")
	}

	c = run(pays, Changes{RotateTokens: []TokenKind{"shop"}})
	second := must(c.Token("shop"))
	is(c, first, "shop", "pay", "read")
	c = run(pays, Changes{RetireTokens: []TokenKind{"shop"}})
	is(c, first, "")
	is(c, second, "shop", "pay", "read")

	is(run("", Changes{}), second, "")
	c = run(reads, Changes{})
	is(c, second, "")

	// One secret under two names would have the rights of whichever is found first.
	if err := os.WriteFile(c.TokenFile("shop"), []byte(wallet), 0o600); err != nil {
		t.Fatal(err)
	}
	if _, err := Init(must(withTokens(t, reads)), dir, Changes{}); err == nil || !strings.Contains(err.Error(), "same as another") {
		t.Errorf("a copy of the wallet token was taken for a named one: %v", err)
	}
}

func TestAWrongNamedTokenIsRefusedByLine(t *testing.T) {
	for tokens, want := range map[string]string{
		"[{name: shop}]":                                        "has no scopes",
		"[{scopes: [read]}]":                                    "has no name",
		"[{name: ../ca, scopes: [read]}]":                       "must be up to",
		"[{name: Admin, scopes: [read]}]":                       "lower case",
		"[{name: admin, scopes: [read]}]":                       "always exists",
		"[{name: shop, scopes: [raed]}]":                        `no scope "raed"; its scopes are [pay, read]`,
		"[{name: a, scopes: [read]}, {name: a, scopes: [pay]}]": "appears twice",
	} {
		spec, err := withTokens(t, "tokens: "+tokens)
		if err == nil {
			err = spec.CheckScopes([]string{"pay", "read"})
		}
		if err == nil || !strings.Contains(err.Error(), want) || !strings.Contains(err.Error(), "sites.yaml:7:") {
			t.Errorf("%s: got %v, want %q at line 7", tokens, err, want)
		}
	}
}
