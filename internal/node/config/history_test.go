package config

import (
	"crypto/x509"
	"encoding/pem"
	"errors"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
)

func TestAFileOfVersion2IsReadAndContinued(t *testing.T) {
	released := must(Load("testdata/cluster-v2.yaml"))
	if released.Revision != 2 || len(released.WalletTokens) != 2 || !released.isRetired("c-store-1") || len(released.Routers()) != 3 ||
		released.holders()[released.Identity(named(t, released, "b-controller"))] != 1 {
		t.Fatalf("it was misread: %+v", released)
	}
	_, err := clusterOf(strings.TrimSuffix(string(must(os.ReadFile("testdata/cluster-v2.yaml"))), lastLine))
	expectError(t, err, "cut short")

	// The same cluster's folder at an earlier revision, and at this one.
	for revision, follows := range map[uint64]bool{1: false, 2: true} {
		dir := t.TempDir()
		c := must(Init(must(specOf(sample)), dir, Changes{}))
		c.Version, c.Revision, c.History, c.Authorities, c.Signature = 2, revision, nil, nil, ""
		must(c, c.Save(filepath.Join(dir, FileName)))
		running := c.Clone()
		running.Revision = 2
		for range 2 {
			next := must(Init(must(specOf(sample)), dir, Changes{RenewCerts: true}))
			if err := running.CheckSuccessor(next); (err == nil) != follows || !slices.Equal(next.WalletTokens, c.WalletTokens) {
				t.Errorf("revision %d, made from %d: %v", next.Revision, revision, err)
			}
		}
	}
}

func TestAnEditByHandBringsNothingBack(t *testing.T) {
	dir := t.TempDir()
	first := must(Init(must(specOf(sample)), dir, Changes{}))
	wallet := []TokenKind{WalletToken}
	c := must(Init(must(specOf(sample)), dir, Changes{RotateTokens: wallet, RetireTokens: wallet, Revoke: []string{"a-store-1"}}))
	for _, edit := range []func(*Cluster){func(c *Cluster) { c.Revoked = nil }, func(c *Cluster) { c.WalletTokens = first.WalletTokens }} {
		next := c.Clone()
		edit(next)
		expectError(t, c.CheckSuccessor(next), "that revision 2 refuses")
	}
}

func TestInitRefusesWhatCannotBeRolledOut(t *testing.T) {
	dir := t.TempDir()
	text := edited(t, sample, "  - name: b\n", "  - name: b\n    routers: [10.0.2.6, 10.0.2.7]\n")
	must(Init(must(specOf(text)), dir, Changes{}))
	for want, next := range map[string]string{
		"where e-store-2 listens":    "ports: {store: 7101}\n" + text,
		"where e-controller listens": "ports: {metrics: 11999}\n" + text,
		"all the routers of site b":  edited(t, text, "10.0.2.6", "{host: 10.0.2.6, name: east}", "10.0.2.7", "10.0.2.8"),
	} {
		_, err := Init(must(specOf(next)), dir, Changes{})
		expectError(t, err, want)
	}
	spec := must(specOf(text))
	for i := range spec.Sites {
		spec.Sites[i].Gateways = nil
	}
	spec.Sites[0].Gateways = []Host{{Host: "10.0.9.9"}}
	_, err := Init(spec, dir, Changes{})
	expectError(t, err, "all the gateways' hosts")
	must(Init(must(specOf("ports: {store: 7200}\n"+edited(t, text, "10.0.2.7", "10.0.2.8"))), dir, Changes{}))
}

func TestInitMovesTheStoresAndMembersOfOneSiteInARun(t *testing.T) {
	moveStore := func(s *SiteSpec) { s.Stores[0] = Host{Host: "new-store." + s.Name, Name: s.Name + "-store-1"} }
	moveMember := func(s *SiteSpec) { s.Controller = Host{Host: "new-member." + s.Name} }
	for refusal, move := range map[string]func(*SiteSpec){"two sites at once": moveStore, "c-controller and d-controller at once": moveMember} {
		dir, spec := t.TempDir(), must(specOf(sample))
		must(Init(spec, dir, Changes{}))
		move(&spec.Sites[2])
		move(&spec.Sites[3])
		_, err := Init(spec, dir, Changes{})
		expectError(t, err, refusal)

		spec = must(specOf(sample))
		for i := 2; i <= 3; i++ {
			moveStore(&spec.Sites[i])
			moveMember(&spec.Sites[i])
			spec.Sites[i].Stores[1] = Host{Host: "other-store." + spec.Sites[i].Name, Name: spec.Sites[i].Name + "-store-2"}
			must(Init(spec, dir, Changes{}))
		}
	}
}

func TestAFileOfVersion3IsRead(t *testing.T) {
	released := must(Load("testdata/cluster-v3.yaml"))
	if released.Revision != 3 || released.RevisionID() != "qjoog3ohhg" || len(released.Withdrawn) != 1 || len(released.NamedTokens) != 1 ||
		len(released.Stores()) != 10 || released.holders()[released.Identity(named(t, released, "b-controller"))] != 1 {
		t.Fatalf("it was misread: %+v", released)
	}
	// Its signature is over a part of it, so no node may take the rest from a peer.
	authority, _ := pem.Decode(must(os.ReadFile("testdata/ca-v3.crt")))
	if _, err := released.Roster(must(x509.ParseCertificates(authority.Bytes))); !errors.Is(err, ErrUnsigned) {
		t.Errorf("as a roster it gave %v", err)
	}
	if released.RevocationList(must(x509.ParseCertificates(authority.Bytes))) == nil {
		t.Error("its revocation list is not the text that was signed")
	}
}
