package config

import (
	"crypto/tls"
	"crypto/x509"
	"fmt"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func named(t *testing.T, c *Cluster, name string) Node {
	t.Helper()
	n, ok := c.Named(name)
	if !ok {
		t.Fatalf("there is no %s", name)
	}
	return n
}

// filesIn returns the contents of each file under dir.
func filesIn(t *testing.T, dir string) map[string]string {
	files := make(map[string]string)
	err := filepath.WalkDir(dir, func(path string, e fs.DirEntry, err error) error {
		if err == nil && !e.IsDir() {
			files[path] = string(must(os.ReadFile(path)))
		}
		return err
	})
	if err != nil {
		t.Fatal(err)
	}
	return files
}

func TestInit(t *testing.T) {
	dir := t.TempDir()
	c := must(Init(must(specOf(sample)), dir, Changes{}))
	if got := fmt.Sprint(len(c.Topology().Members()), len(c.Topology().Stores()), len(c.Gateways())); got != "5 10 9" {
		t.Errorf("members, stores and gateways: %s", got)
	}
	for _, want := range []Node{
		{Name: "a-gateway-1.4", Role: cell.RoleGateway, SiteName: "a", HTTP: "10.0.1.4:8003", Metrics: "10.0.1.4:12003"},
		{Name: "e-store-2", Role: cell.RoleStore, SiteName: "e", Site: 4, ID: 19, Address: "e1.example.com:7101",
			Metrics: "e1.example.com:12002", DataDir: "/var/lib/cellgate/e-store-2"},
	} {
		if got := named(t, c, want.Name); got != want {
			t.Errorf("got %+v, want %+v", got, want)
		}
	}
	for _, name := range []string{"a-gateway-1.5", "a-gateway-1.1", "a-gateway-1.02", "a-store-1.2", ""} {
		if _, ok := c.Named(name); ok {
			t.Errorf("there is a node named %q", name)
		}
	}
	if err := must(c.Credentials(named(t, c, "a-gateway-2"))).Certificate.Leaf.VerifyHostname("wallet.example.com"); err != nil {
		t.Error(err)
	}
	token := must(c.Token(WalletToken))
	for path, text := range filesIn(t, dir) {
		secret := strings.Contains(text, "PRIVATE KEY") || strings.Contains(text, "cg_")
		if public := must(os.Stat(path)).Mode().Perm()&0o077 != 0; secret == public {
			t.Errorf("%s: secret is %v, and so is public", path, secret)
		}
	}
	if !c.AcceptsHeader(WalletToken, "bearer "+token) || c.Accepts(AdminToken, []byte(token)) || c.AcceptsHeader(WalletToken, token) {
		t.Error("the wallet token must be good for the wallet only, and only as a bearer token")
	}

	before := filesIn(t, dir)
	if must(Init(must(specOf(sample)), dir, Changes{})); !maps.Equal(before, filesIn(t, dir)) {
		t.Error("a second run changed the files")
	}
}

func TestRerunKeepsWhatNodesDependOn(t *testing.T) {
	dir := t.TempDir()
	first := must(Init(must(specOf(sample)), dir, Changes{}))
	text := edited(t, sample,
		"controller: 10.0.2.1", "controller: 10.0.2.9", // Replaced.
		"[10.0.1.2, 10.0.1.3]", "[10.0.1.9, 10.0.1.3]", // One removed, one added before the other.
		"[10.0.3.2,", "[{host: 10.0.3.9, name: c-store-1},", // Moved with its disk.
		"count: 2}", "count: 1}") // The highest id removed.
	must(Init(must(specOf(text)), dir, Changes{RemoveStores: []string{"a-store-1", "e-store-2"}}))
	c := must(Init(must(specOf(edited(t, text, "[10.0.4.2,", "[10.0.4.9, 10.0.4.2,"))), dir, Changes{}))

	for _, name := range []string{"a-store-2", "d-store-1", "e-gateway-1", "a-gateway-1.3"} {
		if got, want := named(t, c, name), named(t, first, name); got != want {
			t.Errorf("%+v became %+v", want, got)
		}
	}
	for name, want := range map[string]string{
		"b-controller": "2 10.0.2.9:7000", "c-store-1": "14 10.0.3.9:7100", "a-store-3": "20 10.0.1.9:7100", "d-store-3": "21 10.0.4.9:7100",
	} {
		if n := named(t, c, name); fmt.Sprint(n.ID, " ", n.Address) != want {
			t.Errorf("%s is %+v, want %s", name, n, want)
		}
	}
	if err := must(c.Credentials(named(t, c, "b-controller"))).Certificate.Leaf.VerifyHostname("10.0.2.9"); err != nil {
		t.Error(err)
	}

	before := filesIn(t, dir)
	for _, tc := range [][3]string{
		{"name: e", "name: f", `a site cannot be renamed`},
		{"10.0.1.9", "{host: 10.0.1.2, name: a-store-1}", `:6: store "a-store-1" was removed`},
		{"10.0.1.3", "{host: 10.0.1.3, name: b-store-1}", `:6: "b-store-1" is a store of site "b"`},
		{"10.0.1.3", "{host: 10.0.1.3, name: other}", `:6: this store is named "a-store-2"`},
	} {
		_, err := Init(must(specOf(edited(t, text, tc[0], tc[1]))), dir, Changes{})
		expectError(t, err, tc[2])
	}
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Error("a refused run changed the files")
	}
}

func TestInitNeverReplacesAClusterByAccident(t *testing.T) {
	for lost, want := range map[string]string{FileName: "belongs to a cluster", "secrets/ca.pem": "needs the folder that init first wrote"} {
		dir, spec := t.TempDir(), must(specOf(sample))
		must(Init(spec, dir, Changes{}))
		if err := os.Remove(filepath.Join(dir, lost)); err != nil {
			t.Fatal(err)
		}
		_, err := Init(spec, dir, Changes{})
		expectError(t, err, want)
	}
}

func TestTokenRotation(t *testing.T) {
	dir, spec := t.TempDir(), must(specOf(sample))
	c := must(Init(spec, dir, Changes{}))
	old, admin := []byte(must(c.Token(WalletToken))), []byte(must(c.Token(AdminToken)))
	c = must(Init(spec, dir, Changes{RotateTokens: []TokenKind{WalletToken}}))
	fresh := []byte(must(c.Token(WalletToken)))
	if !c.Accepts(WalletToken, old) || !c.Accepts(WalletToken, fresh) {
		t.Error("both tokens must be valid after a rotation")
	}
	c = must(Init(spec, dir, Changes{RetireTokens: []TokenKind{WalletToken}}))
	if c.Accepts(WalletToken, old) || !c.Accepts(WalletToken, fresh) || !c.Accepts(AdminToken, admin) {
		t.Error("retiring must end the old wallet token, and no other")
	}
}

func chain(c *pki.Credentials) []*x509.Certificate { return []*x509.Certificate{c.Certificate.Leaf} }

func TestCAChangesInSafeSteps(t *testing.T) {
	dir, spec := t.TempDir(), must(specOf(sample))
	c := must(Init(spec, dir, Changes{}))
	store := named(t, c, "a-store-1")
	first := must(c.Credentials(store))
	before := first
	for _, step := range []Changes{{NewCA: true}, {RenewCerts: true}, {RetireCA: true}} {
		if step.RenewCerts {
			_, err := Init(spec, dir, Changes{RetireCA: true})
			expectError(t, err, "still rests on an old CA")
		}
		// While the files are being copied, nodes of adjacent steps meet.
		after := must(must(Init(spec, dir, step)).Credentials(store))
		must(before.Verify(chain(after)))
		must(after.Verify(chain(before)))
		before = after
	}
	_, err := before.Verify(chain(first))
	expectError(t, err, "unknown authority")
	_, err = Init(spec, dir, Changes{NewCA: true, RenewCerts: true})
	expectError(t, err, "separate runs")
}

func TestRevokingCoversEveryEarlierCertificate(t *testing.T) {
	long.Test(t)
	for revoked, name := range map[string]string{"a-store-1": "a-store-1", "b-controller": "b-controller", "a.gateways": "a-gateway-1", "a-gateway-1.2": "a-gateway-1"} {
		dir, spec := t.TempDir(), must(specOf(sample))
		step := func(changes Changes) (own, peer *pki.Credentials) {
			c := must(Init(spec, dir, changes))
			return must(c.Credentials(named(t, c, name))), must(c.Credentials(named(t, c, "e-controller")))
		}
		first, uninformed := step(Changes{})
		renewed, _ := step(Changes{RenewCerts: true})
		second, _ := step(Changes{Revoke: []string{revoked}})
		third, _ := step(Changes{Revoke: []string{revoked}})
		latest, peer := step(Changes{RenewCerts: true})
		for _, stolen := range []*pki.Credentials{first, renewed, second} {
			_, err := peer.Verify(chain(stolen))
			expectError(t, err, "revoked")
			err = must(must(Load(filepath.Join(dir, FileName))).ClientTLS(pki.IdentityOf(stolen.Certificate.Leaf).Role)).VerifyConnection(tls.ConnectionState{PeerCertificates: chain(stolen)})
			expectError(t, err, "revoked")
		}
		for _, good := range []*pki.Credentials{third, latest, uninformed} {
			must(peer.Verify(chain(good)))
			must(uninformed.Verify(chain(good)))
		}
	}
}

func TestRevokingNobodyIsRefused(t *testing.T) {
	dir, spec := t.TempDir(), must(specOf(sample))
	c := must(Init(spec, dir, Changes{}))
	for _, name := range []string{"a-store-9", "f.gateways", "a", ""} {
		_, err := Init(spec, dir, Changes{Revoke: []string{name}})
		expectError(t, err, "cannot revoke")
	}
	c.Revoked = []Revoked{{Role: cell.RoleController, Name: "a-store-1", Before: 1}}
	expectError(t, c.Save(filepath.Join(dir, FileName)), "no certificate belongs to")
}

func TestSaveElsewhereAndMove(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "first")
	c := must(Init(must(specOf(edited(t, sample, "/var/lib/cellgate", "data"))), dir, Changes{}))
	if err := c.Save(filepath.Join(dir, "sites", "a.yaml")); err != nil {
		t.Fatal(err)
	}
	if err := os.Rename(dir, dir+"-moved"); err != nil {
		t.Fatal(err)
	}
	variant, main := must(Load(dir+"-moved/sites/a.yaml")), must(Load(dir+"-moved/cluster.yaml"))
	if store := named(t, variant, "a-store-1"); !reflect.DeepEqual(variant, main) || store.DataDir != dir+"-moved/data/a-store-1" {
		t.Errorf("the moved variant has keys in %s and data in %s", variant.KeyDir, store.DataDir)
	}
}

func TestDocumentedExampleIsTheSample(t *testing.T) {
	if !strings.Contains(string(must(os.ReadFile("../../../docs/configuration.md"))), sample) {
		t.Error("docs/configuration.md does not show testdata/sites.yaml")
	}
}

// BenchmarkFullSize has 100 stores and 2,000 gateways, on few hosts or on many.
func BenchmarkFullSize(b *testing.B) {
	for _, perHost := range []int{400, 2} {
		spec := must(specOf(sample))
		for i := range spec.Sites {
			site := &spec.Sites[i]
			site.Stores, site.Gateways = nil, nil
			for j := range 20 {
				site.Stores = append(site.Stores, Host{Host: fmt.Sprintf("store%d-%d", i, j)})
			}
			for j := range 400 / perHost {
				site.Gateways = append(site.Gateways, Host{Host: fmt.Sprintf("gateway%d-%d", i, j), Count: &perHost})
			}
		}
		b.Run(fmt.Sprintf("init/perHost=%d", perHost), func(b *testing.B) {
			for b.Loop() {
				must(Init(spec, b.TempDir(), Changes{}))
			}
		})
		b.Run(fmt.Sprintf("load/perHost=%d", perHost), func(b *testing.B) {
			path := filepath.Join(must(Init(spec, b.TempDir(), Changes{})).KeyDir, FileName)
			b.ReportAllocs()
			for b.Loop() {
				must(Load(path))
			}
		})
	}
}
