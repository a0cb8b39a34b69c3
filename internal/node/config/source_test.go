package config

import (
	"os"
	"path/filepath"
	"reflect"
	"strings"
	"testing"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var sample = string(must(os.ReadFile("testdata/sites.yaml")))

// edited returns text with the first of each old piece replaced by the new.
func edited(t testing.TB, text string, oldNew ...string) string {
	t.Helper()
	for i := 0; i < len(oldNew); i += 2 {
		if !strings.Contains(text, oldNew[i]) {
			t.Fatalf("the file has no %q", oldNew[i])
		}
		text = strings.Replace(text, oldNew[i], oldNew[i+1], 1)
	}
	return text
}

func specOf(text string) (*Spec, error) {
	src, err := parseSource("sites.yaml", []byte(text))
	if err != nil {
		return nil, err
	}
	return parseSpec(src)
}

func clusterOf(text string) (*Cluster, error) {
	src, err := parseSource("cluster.yaml", []byte(text))
	if err != nil {
		return nil, err
	}
	return parseCluster(src)
}

func expectError(t *testing.T, err error, want string) {
	t.Helper()
	if err == nil || !strings.Contains(err.Error(), want) {
		t.Errorf("got error: %v\nwant one with: %s", err, want)
	}
}

func TestWrongSitesNameLineAndCause(t *testing.T) {
	for _, tc := range [][3]string{
		{"stores: [10.0.2.2", "store: [10.0.2.2", `sites.yaml:13: unknown key "store"; the keys here are name, controller, controllers, stores, routers, gateways`},
		{"count: 4", "cuont: 4", `:9: unknown key "cuont"`},
		{"count: 4", "count: 4\n        count: 5", `:10: key "count" appears twice; the first is on line 9`},
		{"count: 4", "count: 4.5", `:9: count must be a whole number`},
		{"count: 4", "count: 010", `:9: count must be a whole number`},
		{"count: 4", "count: 0", `:9: count 0 is not from 1 to 4000`},
		{"count: 4", "count:", `:9: count has no value`},
		{"name: c", "name: B", `:15: site name "b" appears twice`},
		{"name: c", "name: ../c", `:15: site name "../c" must be`},
		{"controller: 10.0.2.1", "controller: 10.0.2.1:7000", `:12: "10.0.2.1:7000" is not one host name or IP address`},
		{"controller: 10.0.2.1", "controller: 10.0.2.300", `:12: "10.0.2.300" is not one host`},
		{"    controller: 10.0.2.1\n", "", `:3: there must be 5 controllers in all, not 4`},
		{"[10.0.2.2, 10.0.2.3]", "10.0.2.2, 10.0.2.3", `:13: stores must be a list`},
		{"[10.0.2.2, 10.0.2.3]", "[10.0.2.2 10.0.2.3]", `:13: "10.0.2.2 10.0.2.3" is not one host`},
		{"[10.0.2.2, 10.0.2.3]", "[10.0.2.2, 10.0.2.2]", `:13: store host "10.0.2.2" of site "b" appears twice`},
		{"[10.0.2.2, 10.0.2.3]", "", `:13: site "b" has no stores`},
		{"- 10.0.1.5", "-", `:10: an item of gateways has no value`},
		{"sites:", "plain_http: maybe\nsites:", `:3: plain_http must be true or false`},
		{"sites:", "ports: {store: 70000}\nsites:", `:3: port 70000 is not from 1 to 65535`},
		{"sites:", "---\nsites:", `:3: a second YAML document`},
		{"sites:", "sites:" + strings.Repeat("\n  - {name: f}", 5), `:3: there must be 3 to 9 sites, not 10`},
		{"    gateways: [10.0.2.4]", "\tgateways: [10.0.2.4]", `:14: a tab indents this line`},
		{"data_dir: ", "data_dir:\u00a0", `:1: this line has a no-break space`},
		{"[10.0.2.4]", "[10.0.2.4", `sites.yaml: yaml: line`},
		{sample, "# nothing\n", `sites.yaml: the file is empty`},
	} {
		_, err := specOf(edited(t, sample, tc[0], tc[1]))
		expectError(t, err, tc[2])
	}
}

func TestSitesAsEditorsSaveThem(t *testing.T) {
	want := must(specOf(sample))
	for name, text := range map[string]string{
		"Windows":          "\ufeff" + strings.ReplaceAll(sample, "\n", "\r\n"),
		"document markers": "---\n" + sample + "---\n",
		"an alias":         edited(t, sample, "controller: e1.", "controller: &e e1.", "[e1.example.com]", "[*e]"),
	} {
		if got, err := specOf(text); err != nil || !reflect.DeepEqual(got.Sites, want.Sites) {
			t.Errorf("%s: got %+v, %v", name, got, err)
		}
	}
}

func sampleCluster(t testing.TB) string {
	dir := t.TempDir()
	must(Init(must(specOf(sample)), dir, Changes{}))
	return string(must(os.ReadFile(filepath.Join(dir, FileName))))
}

func TestWrongClusterNamesLineAndCause(t *testing.T) {
	text := sampleCluster(t)
	for _, tc := range [][3]string{
		{"version: 3", "version: 4\nnovelty: true", `:2: version is 4, and this program reads versions 1 to 3`},
		{"admin_token_sha256:\n  - ", "admin_token_sha256:\n  - x", `:10: an item of admin_token_sha256 must be 64 hexadecimal digits`},
		{"role: controller", "role: leader", `:14: role "leader" is not`},
		{"site: a", "site: z", `:15: site "z" is not one of a, b, c, d, e`},
		{"id: 1\n", "id: 2\n", `:49: id 2 appears twice`},
		{"id: 1\n", "id: 6\n", `:16: a controller's id must be from 1 to 5`},
		{"id: 11\n", "id: 10\n", `:31: id 10 appears twice`},
		{"10.0.1.1:7000", "10.0.1.1", `:17: address "10.0.1.1" is wrong: it should be HOST:PORT`},
		{"10.0.1.3:7100", "10.0.1.2:7100", `:32: address 10.0.1.2:7100 appears twice`},
		{"    address: 10.0.1.2:7100\n", "", `:21: store "a-store-1" has no address`},
		{"10.0.1.4:8000", "10.0.1.4:65533", `:38: 4 ports from 65533 pass 65535`},
	} {
		_, err := clusterOf(edited(t, text, tc[0], tc[1]))
		expectError(t, err, tc[2])
	}
}

func FuzzSpec(f *testing.F) {
	f.Add(sample)
	f.Add("sites: &a [*a]")
	f.Fuzz(func(t *testing.T, text string) {
		spec, err := specOf(text)
		if err != nil {
			return
		}
		empty := &Cluster{Version: Version, ID: "x", WalletTokens: []Hash{{1}}, AdminTokens: []Hash{{2}}}
		if c, err := layOut(spec, empty); err == nil && c.check() != nil {
			t.Fatalf("a good file of sites gave a bad cluster: %v", c.check())
		}
	})
}

func FuzzCluster(f *testing.F) {
	f.Add(sampleCluster(f))
	f.Fuzz(func(t *testing.T, text string) {
		c, err := clusterOf(text)
		if err != nil {
			return
		}
		for _, n := range c.Topology().Nodes {
			if got, ok := c.Named(n.Name); !ok || got.ID != n.ID || got.Role != n.ID.Role() {
				t.Fatalf("%+v is configured as %+v", n, got)
			}
		}
	})
}
