package config

import (
	"errors"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func textsUnder(dir string) map[string]string {
	texts := map[string]string{}
	_ = filepath.WalkDir(dir, func(path string, e fs.DirEntry, _ error) error {
		if !e.IsDir() {
			texts[path] = must(e.Info()).Mode().String() + string(must(os.ReadFile(path)))
		}
		return nil
	})
	return texts
}

func TestARefusalPutsEveryFileBack(t *testing.T) {
	dir, spec := t.TempDir(), must(specOf(sample))
	spec.Tokens = []TokenSpec{{Name: "old", Scopes: []string{"read"}}}
	must(Init(spec, dir, Changes{}))
	before, refusal := textsUnder(dir), errors.New("no")
	spec.Tokens[0].Name = "new"
	spec.Sites[0].Stores = append(spec.Sites[0].Stores, Host{Host: "new-store"})
	plan := must(NewPlan(spec, dir, Changes{NewCA: true, RotateTokens: []TokenKind{AdminToken}, Revoke: []string{"b-store-1"}}))
	_, err := plan.ApplyUnless(func(*Roster) error {
		if !exists(plan.Cluster.TokenFile("new")) || !exists(plan.Cluster.TokenFile(AdminToken)+stagedSuffix) || !exists(plan.Cluster.authorityFile()+stagedSuffix) {
			t.Error("the cluster was offered secrets that are on no disk")
		}
		if before[plan.path] != textsUnder(dir)[plan.path] {
			t.Error("a node on this folder could follow what is then refused")
		}
		return refusal
	})
	if !errors.Is(err, refusal) || !maps.Equal(before, textsUnder(dir)) {
		t.Errorf("got %v, and the folder is as it was: %t", err, maps.Equal(before, textsUnder(dir)))
	}
}

func TestOnlyMachinesWithANewProcessOrKeyNeedFiles(t *testing.T) {
	dir, spec := t.TempDir(), must(specOf(sample))
	spec.Sites[0].Gateways = []Host{{Host: "gateways"}}
	old := must(Init(spec, dir, Changes{}))
	spec.Tokens = []TokenSpec{{Name: "shop", Scopes: []string{"read"}}}
	if copies := must(NewPlan(spec, dir, Changes{})).Copies(); len(copies) > 0 {
		t.Errorf("a token needs %v", copies)
	}
	spec.Sites[0].Gateways = []Host{{Host: "gateways", Count: new(2)}, {Host: "more", Name: "extra"}}
	want := []Copy{
		{named(t, old, "b-controller").Host(), []string{"certs/b-controller.pem", FileName}, []string{}},
		{"gateways", []string{FileName}, []string{"a-gateway-1.2"}},
		{"more", []string{"ca.crt", "certs/extra.pem", FileName}, []string{"extra"}},
	}
	if got := must(NewPlan(spec, dir, Changes{Revoke: []string{"b-controller"}})).Copies(); !reflect.DeepEqual(got, want) {
		t.Errorf("got %v, want %v", got, want)
	}
}

func TestAFetchEndsNoTokenThatAnotherFolderMade(t *testing.T) {
	dir, old, spec := t.TempDir(), t.TempDir(), must(specOf(sample))
	must(Init(spec, dir, Changes{}))
	if err := os.CopyFS(old, os.DirFS(dir)); err != nil {
		t.Fatal(err)
	}
	next := must(must(Init(spec, dir, Changes{RotateTokens: []TokenKind{WalletToken}})).ownRoster())
	folder := must(Load(filepath.Join(old, FileName)))
	_, err := Fetch(folder, next.Bytes())
	expectError(t, err, "is not the cluster's newest wallet token")
	if err := os.Remove(folder.TokenFile(WalletToken)); err != nil {
		t.Fatal(err)
	}
	if fetched := must(Fetch(folder, next.Bytes())); fetched.RevisionID() != next.RevisionID() || fetched.KeyDir != old {
		t.Errorf("the folder has %+v", fetched)
	}
	if files := must(NewPlan(spec, old, Changes{Sign: true})).Files(); len(files) > 0 {
		t.Errorf("the same sites would change %q", files)
	}
}

func TestAFolderWithOldSecretsUndoesNoRotation(t *testing.T) {
	for _, kind := range []TokenKind{WalletToken, AdminToken, "reports"} {
		dir, spec := t.TempDir(), must(withTokens(t, "tokens: [{name: reports, scopes: [read]}]"))
		old := must(must(Init(spec, dir, Changes{})).Token(kind))
		cfg := must(Init(spec, dir, Changes{RotateTokens: []TokenKind{kind}}))
		rotated := must(cfg.Token(kind))
		if err := os.WriteFile(cfg.TokenFile(kind), []byte(old), secretMode); err != nil {
			t.Fatal(err)
		}
		for _, changes := range []Changes{{}, {RetireTokens: []TokenKind{kind}}} {
			_, err := NewPlan(spec, dir, changes)
			expectError(t, err, "is not the cluster's newest "+string(kind)+" token")
		}
		if err := os.Remove(cfg.TokenFile(kind)); err != nil { // As the error advises.
			t.Fatal(err)
		}
		if cfg := must(Init(spec, dir, Changes{})); !cfg.Accepts(kind, []byte(old)) || !cfg.Accepts(kind, []byte(rotated)) {
			t.Errorf("a %s token has ended", kind)
		}
	}
}

func TestAFetchFinishesARunThatWasKilled(t *testing.T) {
	for _, committed := range []bool{true, false} {
		dir, killed, spec := t.TempDir(), t.TempDir(), must(specOf(sample))
		inCluster := must(must(Init(spec, dir, Changes{})).ownRoster())
		plan := must(NewPlan(spec, dir, Changes{NewCA: true, RotateTokens: []TokenKind{WalletToken, AdminToken}}))
		_, _ = plan.ApplyUnless(func(offered *Roster) error {
			if err := os.CopyFS(killed, os.DirFS(dir)); err != nil {
				t.Fatal(err)
			}
			if committed {
				inCluster = offered
				return nil
			}
			return errors.New("no")
		})
		fetched := must(Fetch(must(Load(filepath.Join(killed, FileName))), inCluster.Bytes()))
		for _, name := range []string{"ca.pem", "wallet.token", "admin.token"} {
			if path := filepath.Join(secretsDir, name); string(must(os.ReadFile(filepath.Join(killed, path)))) != string(must(os.ReadFile(filepath.Join(dir, path)))) {
				t.Errorf("committed: %t, and %s is not the cluster's", committed, name)
			}
		}
		if fetched.RevisionID() != inCluster.RevisionID() {
			t.Errorf("committed: %t, and the folder has revision %d", committed, fetched.Revision)
		}
		if committed && len(must(NewPlan(spec, killed, Changes{})).Files()) > 0 {
			t.Error("the next run would change something")
		}
	}
}

func TestARosterHoldsNoSecret(t *testing.T) {
	dir, spec := t.TempDir(), must(specOf(sample))
	c := must(Init(spec, dir, Changes{}))
	text := string(must(c.signedText()))
	if strings.Contains(text, "PRIVATE KEY") || strings.Contains(text, must(c.Token(WalletToken))) || strings.Contains(text, must(c.Token(AdminToken))) {
		t.Errorf("every node would be given\n%s", text)
	}
}

func FuzzParseRoster(f *testing.F) {
	c := must(Init(must(specOf(sample)), f.TempDir(), Changes{}))
	trusted, signed := must(pki.ReadBundle(c.CAFile())), string(must(c.signedText()))
	f.Add(must(c.Roster(trusted)).Bytes())
	f.Add([]byte("1 a b\n"))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if r, err := ParseRoster(encoded, c.KeyDir, trusted); err == nil && string(must(r.signedText())) != signed {
			t.Errorf("it took a text that the CA never signed: %q", encoded)
		}
	})
}
