package config

import (
	"crypto/tls"
	"errors"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

func write(t *testing.T, path, text string) {
	t.Helper()
	if err := os.WriteFile(path, []byte(text), 0o600); err != nil {
		t.Fatal(err)
	}
}

func credentialsOf(t *testing.T, c *Cluster) map[string]*pki.Credentials {
	all := make(map[string]*pki.Credentials)
	for _, n := range c.Nodes {
		all[n.Name] = must(c.Credentials(named(t, c, n.Name)))
	}
	return all
}

func TestAMachineThatLeavesIsRefusedAndNoOtherIs(t *testing.T) {
	long.Test(t)
	for name, tc := range map[string]struct {
		old, new, left string
		changes        Changes
	}{
		"a member is replaced":        {old: "10.0.2.1", new: "10.0.2.9", left: "b-controller"},
		"a store is moved":            {old: "10.0.3.2", new: "{host: 10.0.3.9, name: c-store-1}", left: "c-store-1"},
		"a store is removed":          {old: "10.0.3.2, ", left: "c-store-1", changes: Changes{RemoveStores: []string{"c-store-1"}}},
		"a gateways' host is removed": {old: "      - 10.0.1.5\n", left: "a-gateway-2"},
		"its name passes to another":  {old: "10.0.1.5", new: "10.0.1.9", left: "a-gateway-2"},
		"a gateways' host is moved":   {old: "host: 10.0.1.4", new: "host: 10.0.1.9\n        name: a-gateway-1", left: "a-gateway-1"},
	} {
		t.Run(name, func(t *testing.T) {
			dir := t.TempDir()
			before := credentialsOf(t, must(Init(must(specOf(sample)), dir, Changes{})))
			text := edited(t, sample, tc.old, tc.new)
			must(Init(must(specOf(text)), dir, tc.changes))
			// A later host may take a name that has been free for a while.
			after := credentialsOf(t, must(Init(must(specOf(edited(t, text, "  - name: b", "      - 10.0.1.77\n  - name: b"))), dir, Changes{})))
			peer := after["e-controller"]
			for name, old := range before {
				if _, err := peer.Verify(chain(old)); (err != nil) != (name == tc.left) {
					t.Errorf("the old certificate of %s: %v", name, err)
				}
				if name != tc.left && !old.Certificate.Leaf.Equal(after[name].Certificate.Leaf) {
					t.Errorf("%s has a new certificate", name)
				}
			}
			for _, fresh := range after {
				must(peer.Verify(chain(fresh)))
			}
		})
	}
}

func TestAGatewayThatIsNotListedIsRefused(t *testing.T) {
	c := must(Init(must(specOf(sample)), t.TempDir(), Changes{}))
	gateway := must(c.Credentials(named(t, c, "a-gateway-2")))
	c.Nodes = slices.DeleteFunc(c.Nodes, func(n Node) bool { return n.Name == "a-gateway-2" })
	if _, err := must(c.Credentials(named(t, c, "a-store-1"))).Verify(chain(gateway)); !errors.Is(err, pki.ErrNotListed) {
		t.Errorf("got %v", err)
	}
}

// releasedCluster makes a folder as version 1 did, around a file that it wrote.
func releasedCluster(t *testing.T) *Cluster {
	dir := t.TempDir()
	write(t, filepath.Join(dir, FileName), string(must(os.ReadFile("testdata/cluster-v1.yaml"))))
	c := must(Load(filepath.Join(dir, FileName)))
	p := &Plan{Cluster: c, old: c, path: filepath.Join(dir, FileName)}
	authority, _, err := p.addAuthority(nil, "")
	must(p, err)
	for _, n := range c.Nodes {
		path, id := c.CertFile(n), c.Identity(n)
		if n.Role == cell.RoleGateway {
			path, id.Name = filepath.Join(dir, "certs", n.SiteName+".gateways.pem"), n.SiteName
		}
		p.certificates = append(p.certificates, file{path, must(must(authority.Issue(id, c.holders()[id], []string{n.Host()})).PEM()), secretMode})
	}
	return must(p.Apply())
}

func TestASitesSharedCertificateLastsUntilOneOfItsHostsLeaves(t *testing.T) {
	c := releasedCluster(t)
	released := credentialsOf(t, c)
	if released["a-gateway-1"].Certificate.Leaf.Subject.CommonName != "a" || c.holders()[c.sharedIdentity("b")] != 1 {
		t.Fatal("the released files were misread")
	}
	upgraded := credentialsOf(t, must(Init(must(specOf(sample)), c.KeyDir, Changes{})))
	for name := range released { // While the files are being copied, old and new meet.
		must(upgraded["e-store-1"].Verify(chain(released[name])))
		must(released["e-store-1"].Verify(chain(upgraded[name])))
	}

	peer := credentialsOf(t, must(Init(must(specOf(edited(t, sample, "      - 10.0.1.5\n", ""))), c.KeyDir, Changes{})))["e-store-1"]
	for _, left := range []*pki.Credentials{released["a-gateway-2"], upgraded["a-gateway-2"]} {
		if _, err := peer.Verify(chain(left)); err == nil {
			t.Errorf("%v is still let in", left.Certificate.Leaf.Subject)
		}
	}
	must(peer.Verify(chain(upgraded["a-gateway-1"])))
	must(peer.Verify(chain(released["b-gateway-1"])))
}

func TestAStoreLeavesOnlyByName(t *testing.T) {
	dir := t.TempDir()
	first := must(Init(must(specOf(sample)), dir, Changes{}))
	before := filesIn(t, dir)
	spec := must(specOf(edited(t, sample, "10.0.1.2", "10.0.1.8", "10.0.2.3", "10.0.2.8")))
	for want, names := range map[string][]string{
		"no longer has a-store-1, b-store-2,": nil,
		"no longer has b-store-2,":            {"a-store-1"},
		`cannot remove "c-store-1"`:           {"a-store-1", "b-store-2", "c-store-1"},
	} {
		_, err := Init(spec, dir, Changes{RemoveStores: names})
		expectError(t, err, want)
	}
	_, err := Init(must(specOf(edited(t, sample, "count: 2", "count: 1"))), dir, Changes{})
	expectError(t, err, "no longer has e-store-2,")
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Fatal("a refused run changed the files")
	}

	must(Init(spec, dir, Changes{RemoveStores: []string{"a-store-1", "b-store-2"}}))
	c := must(Init(must(specOf(sample)), dir, Changes{RestoreStores: []string{"a-store-1", "b-store-2"}, RemoveStores: []string{"a-store-3", "b-store-3"}}))
	if !slices.Equal(c.Nodes, first.Nodes) || filesIn(t, dir)[c.CertFile(named(t, c, "a-store-1"))] != before[c.CertFile(named(t, c, "a-store-1"))] {
		t.Errorf("the removal was not undone: %+v", c.Stores())
	}
}

func TestAPlanWritesNothingAndListsWhatItWould(t *testing.T) {
	dir := filepath.Join(t.TempDir(), "new")
	plan := must(NewPlan(must(specOf(sample)), dir, Changes{}))
	if exists(dir) {
		t.Fatal("the folder was made")
	}
	must(plan.Apply())
	before := filesIn(t, dir)
	plan = must(NewPlan(must(specOf(edited(t, sample, "10.0.2.1", "10.0.2.9"))), dir, Changes{NewCA: true, RotateTokens: []TokenKind{AdminToken}}))
	if !maps.Equal(before, filesIn(t, dir)) {
		t.Fatal("planning changed the files")
	}
	want := []string{
		"move controller b-controller from 10.0.2.1:7000 to 10.0.2.9:7000",
		"revoke the certificates that b-controller has had, and issue a new one",
		"trust a new CA beside the old: every machine and HTTPS client needs the new ca.crt",
		"admin tokens: 0 no longer valid, 2 valid",
	}
	if got := plan.Describe(); !slices.Equal(got, want) {
		t.Errorf("got %q", got)
	}
	if c := must(plan.Apply()); c.Revision != 2 {
		t.Errorf("the revision is %d", c.Revision)
	}
	for path, text := range filesIn(t, dir) {
		if listed := slices.Contains(plan.Files(), path); listed != (text != before[path]) {
			t.Errorf("%s: listed is %v", path, listed)
		}
	}
}

func TestAnOverwrittenTokenStopsWorking(t *testing.T) {
	dir, spec := t.TempDir(), must(specOf(sample))
	c := must(Init(spec, dir, Changes{}))
	drawn, path := must(c.Token(WalletToken)), c.TokenFile(WalletToken)
	expect := func(valid ...string) {
		t.Helper()
		c = must(Init(spec, dir, Changes{}))
		if len(c.WalletTokens) != len(valid) || slices.ContainsFunc(valid, func(s string) bool { return !c.Accepts(WalletToken, []byte(s)) }) {
			t.Errorf("%d tokens are valid, want only %q", len(c.WalletTokens), valid)
		}
	}
	const first, second = "a-token-of-our-own-number-1", "a-token-of-our-own-number-2"
	for text, want := range map[string]string{
		drawn[:len(drawn)-1]: "cut short", "": "at least 20", "\ufeff" + first: "byte order mark", first + "\n" + second: "one line", "Bearer " + first: "no space",
	} {
		write(t, path, text)
		_, err := Init(spec, dir, Changes{})
		expectError(t, err, want)
	}
	write(t, path, first+"\r\n")
	expect(first)
	// A rotation keeps the earlier token, whatever takes the place of the later.
	must(Init(spec, dir, Changes{RotateTokens: []TokenKind{WalletToken}}))
	write(t, path, second)
	expect(first, second)
	write(t, path, first)
	_, err := Init(spec, dir, Changes{})
	expectError(t, err, "is not the cluster's newest")
	write(t, path, second)
	expect(first, second)
}

func TestNoTruncationLoads(t *testing.T) {
	long.Test(t)
	dir := t.TempDir()
	must(Init(must(specOf(sample)), dir, Changes{}))
	c := must(Init(must(specOf(edited(t, sample, "10.0.1.2, ", ""))), dir,
		Changes{RemoveStores: []string{"a-store-1"}, Revoke: []string{"b.gateways"}, NewCA: true}))
	text := filesIn(t, dir)[filepath.Join(dir, FileName)]
	for size := range len(text) {
		if _, err := clusterOf(text[:size]); err == nil {
			t.Fatalf("the first %d of %d bytes load", size, len(text))
		}
	}
	_, err := clusterOf(text[:strings.Index(text, "revoked:")])
	expectError(t, err, "cut short")
	must(clusterOf("\ufeff" + strings.ReplaceAll(text+"\n\n", "\n", "\r\n")))

	bundle := strings.TrimSpace(filesIn(t, dir)[c.CAFile()])
	for size := range len(bundle) {
		write(t, c.CAFile(), bundle[:size])
		if _, err := pki.ReadBundle(c.CAFile()); err == nil {
			t.Fatalf("the first %d of %d bytes of the authorities load", size, len(bundle))
		}
	}
}

func TestClientsTrustOneRole(t *testing.T) {
	c := must(Init(must(specOf(sample)), t.TempDir(), Changes{}))
	for _, name := range []string{"e-controller", "e-store-1", "e-gateway-1"} { // They share a host.
		n := named(t, c, name)
		state := tls.ConnectionState{PeerCertificates: chain(must(c.Credentials(n)))}
		for _, role := range []cell.Role{cell.RoleController, cell.RoleGateway} {
			if err := must(c.ClientTLS(role)).VerifyConnection(state); (err == nil) != (role == n.Role) {
				t.Errorf("%s as a %s: %v", name, role, err)
			}
			if err := state.PeerCertificates[0].VerifyHostname(ServerName(role)); (err == nil) != (role == n.Role) {
				t.Errorf("%s as %s: %v", name, ServerName(role), err)
			}
		}
	}
}
