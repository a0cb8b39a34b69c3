package node

import (
	"bytes"
	"crypto/x509"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func eventually(t *testing.T, what string, done func() bool) {
	t.Helper()
	for deadline := time.Now().Add(30 * time.Second); !done(); time.Sleep(5 * time.Millisecond) {
		if time.Now().After(deadline) {
			t.Fatalf("gave up waiting for %s", what)
		}
	}
}

// theft is a cluster in which a token, a gateway's key and a scope are to be withdrawn.
type theft struct {
	*testing.T
	spec *config.Spec
	// folder is the operator's, and old is a copy from before.
	folder, old string
	token       []byte
	key         []*x509.Certificate
}

func newTheft(t *testing.T) *theft {
	spec := configtest.Spec(2, 1)
	spec.Tokens = []config.TokenSpec{{Name: "shop", Scopes: []string{"pay", "read"}}}
	cfg, _ := configtest.From(t, spec)
	token, err1 := cfg.Token(config.WalletToken)
	gateway, _ := cfg.Named("b-gateway-1")
	key, err2 := cfg.Credentials(gateway)
	must(t, errors.Join(err1, err2))
	return &theft{t, spec, cfg.KeyDir, copyOf(t, cfg.KeyDir), []byte(token), []*x509.Certificate{key.Certificate.Leaf}}
}

func copyOf(t *testing.T, dir string) string {
	to := t.TempDir()
	must(t, os.CopyFS(to, os.DirFS(dir)))
	return to
}

func fileIn(dir string) string { return filepath.Join(dir, config.FileName) }

func (x *theft) init(dir string, changes config.Changes) *config.Cluster {
	cfg, err := config.Init(x.spec, dir, changes)
	must(x.T, err)
	return cfg
}

func (x *theft) withdraw(changes config.Changes) *config.Cluster {
	wallet := []config.TokenKind{config.WalletToken}
	x.spec.Tokens[0].Scopes = []string{"read"}
	changes.RotateTokens, changes.RetireTokens, changes.Revoke = wallet, wallet, append(changes.Revoke, "b-gateway-1")
	return x.init(x.folder, changes)
}

func (x *theft) roster(cfg *config.Cluster) []byte {
	trusted, err := pki.ReadBundle(cfg.CAFile())
	must(x.T, err)
	roster, err := cfg.Roster(trusted)
	must(x.T, err)
	return roster.Bytes()
}

func (x *theft) put(from, to string, names ...string) {
	for _, name := range names {
		text, err := os.ReadFile(filepath.Join(from, name))
		must(x.T, errors.Join(err, os.WriteFile(filepath.Join(to, name), text, 0o600)))
	}
}

func (x *theft) expectRefused(when string, n *Node) {
	x.Helper()
	_, err := n.Credentials().Verify(x.key)
	kind, _ := n.Config().Identify(x.token)
	if scopes := n.Config().NamedTokens[0].Scopes; err == nil || kind != "" || !slices.Equal(scopes, []string{"read"}) {
		x.Errorf("%s: the key gets %v, the token is of kind %q, and the scopes are %q", when, err, kind, scopes)
	}
}

func TestAFileFromAnOldCopyOfTheFolderIsRefused(t *testing.T) {
	x := newTheft(t)
	machine := copyOf(t, x.folder)
	n := start(t, fileIn(machine), "a-gateway-1", cell.RoleGateway, Options{})
	x.withdraw(config.Changes{})
	x.put(x.folder, machine, config.FileName)
	must(t, n.Reload())
	for range 2 { // The same number, and then a higher one.
		x.init(x.old, config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
		x.put(x.old, machine, config.FileName)
		if err := n.Reload(); !errors.Is(err, config.ErrForked) {
			t.Errorf("got %v", err)
		}
		x.expectRefused("after the file from the old copy", n)
	}

	// The remedy that the error gives.
	x.put(x.folder, x.old, config.FileName, "secrets/admin.token")
	if _, err := config.Init(x.spec, x.old, config.Changes{}); err == nil || !strings.Contains(err.Error(), "was withdrawn") {
		t.Errorf("with the retired token in its file, init gave %v", err)
	}
	x.init(x.old, config.Changes{RotateTokens: []config.TokenKind{config.WalletToken}})
	x.put(x.old, machine, config.FileName)
	must(t, n.Reload())
	x.expectRefused("after the remedy", n)
}

func TestARestartOnAnOlderFileBringsNothingBack(t *testing.T) {
	for name, tell := range map[string]func(x *theft, n *Node, next *config.Cluster, machine string){
		"it had the file": func(x *theft, n *Node, _ *config.Cluster, machine string) {
			x.put(x.folder, machine, config.FileName)
			must(x.T, n.Reload())
		},
		"a peer told it": func(x *theft, n *Node, next *config.Cluster, machine string) {
			must(x.T, n.LearnRoster(x.roster(next)))
			eventually(x.T, "the roster to be kept", func() bool {
				text, _ := os.ReadFile(filepath.Join(n.Self.DataDir, FollowedFile))
				return bytes.Contains(text, []byte(next.RevisionID()))
			})
		},
	} {
		t.Run(name, func(t *testing.T) {
			x := newTheft(t)
			machine := copyOf(t, x.folder)
			n, err := Start(t.Context(), fileIn(machine), "a-store-1", cell.RoleStore, Options{Log: io.Discard})
			must(t, err)
			tell(x, n, x.withdraw(config.Changes{}), machine)
			must(t, n.Close())

			x.put(x.old, machine, config.FileName)
			n = start(t, fileIn(machine), "a-store-1", cell.RoleStore, Options{})
			x.expectRefused("after the restart", n)
			if n.Config().Revision != 2 || n.ReloadFailure() != "" || n.Roster().Revision != 2 {
				t.Errorf("it runs on revision %d, and reports %q", n.Config().Revision, n.ReloadFailure())
			}
		})
	}
}

func TestANodeThatMissedTwoNewCAsHeedsTheirRevocations(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
	x.init(x.folder, config.Changes{NewCA: true})
	x.init(x.folder, config.Changes{NewCA: true})
	must(t, n.LearnRoster(x.roster(x.withdraw(config.Changes{}))))
	x.expectRefused("once it was told", n)

	stranger := newTheft(t)
	stranger.init(stranger.folder, config.Changes{NewCA: true})
	if n.LearnRoster(x.roster(stranger.withdraw(config.Changes{}))) == nil {
		t.Error("it took a list that another cluster's CA has endorsed")
	}
}

func TestWhatVersion2WithdrewIsRefusedToo(t *testing.T) {
	x := newTheft(t)
	x.withdraw(config.Changes{})
	for _, dir := range []string{x.old, x.folder} {
		cfg, err := config.Load(fileIn(dir))
		must(t, err)
		cfg.Version, cfg.History, cfg.Authorities, cfg.Withdrawn, cfg.Signature = 2, nil, nil, nil, ""
		must(t, cfg.Save(fileIn(dir)))
	}
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
	must(t, n.LearnRoster(x.roster(x.init(x.folder, config.Changes{}))))
	x.expectRefused("once it was told", n)
}

func TestARevocationDoesNotWaitForTheRestOfItsFile(t *testing.T) {
	t.Run("a dropped store holds cells", func(t *testing.T) {
		x := newTheft(t)
		n := start(t, fileIn(x.folder), "a-controller", cell.RoleController, Options{})
		store, _ := n.Config().Named("b-store-2")
		stolen, err := n.Config().Credentials(store)
		must(t, err)
		n.KeepStores(func(cell.ID) cell.Route { return cell.Route{Epoch: 1, Spare: store.ID} })
		x.spec.Sites[1].Stores[0].Count = nil
		x.withdraw(config.Changes{RemoveStores: []string{store.Name}, Revoke: []string{store.Name}})
		if err := n.Reload(); err == nil || n.Credentials().Recheck(stolen.Certificate.Leaf) == nil {
			t.Errorf("the store's key is let in, or the failure (%v) is not reported", err)
		}
		x.expectRefused("while it holds them", n)
	})
	t.Run("the node's own certificate has not come", func(t *testing.T) {
		x := newTheft(t)
		n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
		x.withdraw(config.Changes{Revoke: []string{"a-gateway-1"}})
		x.put(x.folder, x.old, config.FileName)
		if n.Reload() == nil {
			t.Error("no failure is reported")
		}
		x.expectRefused("without it", n)
	})
}

func TestAnOldBundleBringsNoCABack(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.folder), "a-store-1", cell.RoleStore, Options{})
	x.init(x.folder, config.Changes{NewCA: true})
	both := t.TempDir()
	x.put(x.folder, both, "ca.crt")
	x.init(x.folder, config.Changes{RenewCerts: true})
	x.init(x.folder, config.Changes{RetireCA: true})
	x.put(both, x.folder, "ca.crt")
	for range 2 { // Nor does init take it from there.
		must(t, n.Reload())
		if _, err := n.Credentials().Verify(x.key); err == nil {
			t.Error("a certificate of the retired CA is let in")
		}
		x.init(x.folder, config.Changes{RenewCerts: true})
	}
}

func TestAFileThatCouldNotBeReadIsTriedAgain(t *testing.T) {
	long.Test(t)
	x := newTheft(t)
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
	seen := n.stampFiles()
	must(t, os.Chmod(fileIn(x.old), 0o400))
	if n.stampFiles() == seen {
		t.Error("a change of mode is not noticed")
	}
	// Root can read a file of any mode, so a folder stands in for one.
	must(t, errors.Join(os.Remove(fileIn(x.old)), os.Mkdir(fileIn(x.old), 0o700)))
	if n.Reload() == nil || !n.tend() {
		t.Error("it is not to be read again")
	}
	x.withdraw(config.Changes{})
	must(t, os.Remove(fileIn(x.old)))
	x.put(x.folder, x.old, config.FileName)
	eventually(t, "the file to be followed", func() bool { return n.ReloadFailure() == "" })
	x.expectRefused("once it can be read", n)
}

func TestAGatewayWhoseHostHasLeftIsToldToStop(t *testing.T) {
	for name, next := range map[string]config.Host{"swapped": {Host: "127.0.0.2"}, "moved": {Host: "127.0.0.2", Name: "a-gateway-1"}} {
		for _, told := range []bool{false, true} {
			x := newTheft(t)
			stopped := make(chan error, 8)
			n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{Removed: func(err error) { stopped <- err }})
			x.spec.Sites[0].Gateways[0] = next
			cfg := x.init(x.folder, config.Changes{})
			if told {
				must(t, n.LearnRoster(x.roster(cfg)))
			} else {
				x.put(x.folder, x.old, config.FileName)
				_ = n.Reload()
			}
			eventually(t, "the "+name+" gateway to stop", func() bool { return len(stopped) > 0 })
		}
	}
}

func TestAnOldKeyInTheFolderIsNeverTakenForTheNewestCA(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.folder), "a-store-1", cell.RoleStore, Options{})
	x.init(x.folder, config.Changes{NewCA: true})
	x.put(x.old, x.folder, "secrets/ca.pem")
	for _, step := range []config.Changes{{RenewCerts: true}, {RetireCA: true}, {Revoke: []string{"b-store-1"}}} {
		if _, err := config.Init(x.spec, x.folder, step); err == nil || !strings.Contains(err.Error(), "--new-ca") {
			t.Fatalf("%+v with the old key gave %v", step, err)
		}
	}
	for _, step := range []config.Changes{{NewCA: true}, {RenewCerts: true}, {RetireCA: true}} {
		x.init(x.folder, step)
		must(t, n.Reload())
	}
	if _, err := n.Credentials().Verify(x.key); err == nil {
		t.Error("after the remedy, a certificate of the first CA is let in")
	}
}
