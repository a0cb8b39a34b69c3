package node

import (
	"bytes"
	"cmp"
	"errors"
	"io"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// learn has a node take a roster, and waits until it has dealt with it.
func (x *theft) learn(n *Node, cfg *config.Cluster) error {
	must(x.T, n.LearnRoster(x.roster(cfg)))
	return n.Reload()
}

func (x *theft) addStore(host string) *config.Cluster {
	x.spec.Sites[0].Stores = append(x.spec.Sites[0].Stores, config.Host{Host: host})
	return x.init(x.folder, config.Changes{})
}

func TestEveryRoleFollowsARosterAndRestartsOnItAlone(t *testing.T) {
	for name, role := range map[string]cell.Role{"a-controller": cell.RoleController, "a-store-1": cell.RoleStore, "a-gateway-1": cell.RoleGateway} {
		x := newTheft(t)
		n, err := Start(t.Context(), fileIn(x.old), name, role, Options{Log: io.Discard})
		must(t, err)
		x.addStore("new-store")
		must(t, errors.Join(x.learn(n, x.withdraw(config.Changes{})), n.Close()))

		n = start(t, fileIn(x.old), name, role, Options{})
		x.expectRefused(name+" after a restart", n)
		if _, listed := n.Config().Named("a-store-3"); !listed || n.Config().KeyDir != x.old || n.ReloadFailure() != "" || n.Roster().Revision != 3 {
			t.Errorf("%s lists the new store: %t; has its keys in %s; and reports %q", name, listed, n.Config().KeyDir, n.ReloadFailure())
		}
	}
}

func TestOnlyTheCAsOwnRosterIsHeeded(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	sound, before := x.roster(x.withdraw(config.Changes{})), n.Config()
	other := x.roster(x.addStore("new-store"))
	head, _, _ := bytes.Cut(sound, []byte("\n"))
	_, body, _ := bytes.Cut(other, []byte("\n"))
	stranger := newTheft(t)
	for name, bad := range map[string][]byte{
		"nothing": nil, "half": sound[:len(sound)/2], "another's text": slices.Concat(head, []byte("\n"), body),
		"another number": append([]byte("1"), sound...), "another cluster's": stranger.roster(stranger.withdraw(config.Changes{})),
	} {
		if n.LearnRoster(bad) == nil || n.Config() != before {
			t.Errorf("it took %s", name)
		}
	}
	must(t, n.LearnRoster(sound))
	x.expectRefused("as soon as it was told", n)
}

func TestOfAForkOnlyWhatItWithdrawsIsTaken(t *testing.T) {
	x := newTheft(t)
	x.spec.Tokens[0].Scopes = []string{"read"}
	own := x.init(x.old, config.Changes{})
	n, err := Start(t.Context(), fileIn(x.old), "a-store-1", cell.RoleStore, Options{Log: io.Discard})
	must(t, err)
	x.withdraw(config.Changes{})
	if err := n.LearnRoster(x.roster(x.addStore("new-store"))); !errors.Is(err, config.ErrForked) {
		t.Errorf("got %v", err)
	}
	_ = n.Reload() // The next start has its error.
	must(t, n.Close())
	n = start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	x.expectRefused("after a restart", n)
	if n.Roster().RevisionID() != own.RevisionID() || len(n.Config().Stores()) != len(own.Stores()) || !strings.Contains(n.ReloadFailure(), "copy of") {
		t.Errorf("it passes on revision %d, has %d stores, and reports %q", n.Roster().Revision, len(n.Config().Stores()), n.ReloadFailure())
	}
}

func TestATokenLosesWhatAForkHasTakenFromIt(t *testing.T) {
	type change func(x *theft, dir string)
	rights := func(edit func(*config.TokenSpec)) change {
		return func(x *theft, dir string) {
			edit(&x.spec.Tokens[0])
			x.init(dir, config.Changes{})
		}
	}
	scopes := func(scopes ...string) change { return rights(func(t *config.TokenSpec) { t.Scopes = scopes }) }
	accounts := func(prefixes ...string) change { return rights(func(t *config.TokenSpec) { t.Accounts = prefixes }) }
	both, ends := []string{"pay", "read"}, time.Date(2030, 1, 1, 7, 0, 0, 0, time.UTC)
	renamed := func(x *theft, dir string) {
		must(x.T, os.Rename(filepath.Join(dir, "secrets", "shop.token"), filepath.Join(dir, "secrets", "reports.token")))
		x.spec.Tokens[0] = config.TokenSpec{Name: "reports", Scopes: []string{"read"}}
		x.init(dir, config.Changes{})
	}
	for name, test := range map[string]struct {
		shared, own, theirs []change
		// left is what the token keeps, if that is less than the node's own line gives it. With no name, it is refused.
		left *config.NamedToken
	}{
		"a scope":       {theirs: []change{scopes("read")}, left: &config.NamedToken{Name: "shop", Scopes: []string{"read"}}},
		"some accounts": {theirs: []change{accounts("eu:")}, left: &config.NamedToken{Name: "shop", Scopes: both, Accounts: []string{"eu:"}}},
		"other accounts than its own line": {own: []change{accounts("a", "b-1", "007")}, theirs: []change{accounts("a-1", "b", "c")},
			left: &config.NamedToken{Name: "shop", Scopes: both, Accounts: []string{"a-1", "b-1"}}},
		"all the accounts that are left": {own: []change{accounts("a")}, theirs: []change{accounts("z")}, left: &config.NamedToken{Name: "shop", Accounts: []string{"a"}}},
		"a rate":                         {theirs: []change{rights(func(t *config.TokenSpec) { t.Rate = new(5) })}, left: &config.NamedToken{Name: "shop", Scopes: both, Rate: 5}},
		"some time":                      {theirs: []change{rights(func(t *config.TokenSpec) { t.Expires = ends })}, left: &config.NamedToken{Name: "shop", Scopes: both, Expires: ends}},
		"under a lesser name":            {theirs: []change{renamed}, left: &config.NamedToken{}},
		"a scope that it was given":      {theirs: []change{scopes("read"), scopes("pay", "read")}},
		"a scope that both have taken":   {own: []change{scopes("read")}, theirs: []change{scopes("read")}},
		"the fork only lacks a new one":  {shared: []change{scopes("read")}, own: []change{scopes("pay", "read")}},
		"the fork lacks the narrowing":   {own: []change{scopes("read")}},
	} {
		t.Run(name, func(t *testing.T) {
			x := newTheft(t)
			for _, do := range test.shared {
				do(x, x.folder)
			}
			token, err := x.init(x.folder, config.Changes{}).Token("shop")
			must(t, err)
			shared, machine := x.spec.Tokens[0], copyOf(t, x.folder)
			fork := func(dir string, changes []change) *config.Cluster {
				x.spec.Tokens[0] = shared
				for _, do := range changes {
					do(x, dir)
				}
				return x.init(dir, config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
			}
			want := cmp.Or(test.left, &fork(machine, test.own).NamedTokens[0])
			n, err := Start(t.Context(), fileIn(machine), "a-gateway-1", cell.RoleGateway, Options{Log: io.Discard})
			must(t, err)
			expect := func(when string) {
				_, got := n.Config().Find([]byte(token))
				if got = cmp.Or(got, &config.NamedToken{}); rightsOf(got) != rightsOf(want) || (n.ReloadFailure() != "") != (test.left != nil) {
					t.Errorf("%s the token is %s, and should be %s; the node reports %q", when, rightsOf(got), rightsOf(want), n.ReloadFailure())
				}
			}
			if err := n.LearnRoster(x.roster(fork(x.folder, test.theirs))); !errors.Is(err, config.ErrForked) {
				t.Errorf("got %v", err)
			}
			expect("at once")
			_ = n.Reload() // The next start has its error.
			must(t, n.Close())
			n = start(t, fileIn(machine), "a-gateway-1", cell.RoleGateway, Options{})
			expect("after a restart")
		})
	}
}

func TestAStoreClaimsNoRevisionThatItCouldNotSave(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	path := filepath.Join(n.Self.DataDir, FollowedFile)
	must(t, errors.Join(os.Remove(path), os.MkdirAll(filepath.Join(path, "in the way"), 0o700)))
	if err := x.learn(n, x.withdraw(config.Changes{})); err == nil || n.Config().Topology().Revision != 1 || !n.Config().Topology().Superseded {
		t.Errorf("it runs on %+v, and reports %v", n.Config().Topology(), err)
	}
	x.expectRefused("though it is not saved", n)
	must(t, errors.Join(os.RemoveAll(path), n.Reload()))
	if topology := n.Config().Topology(); topology.Revision != 2 || topology.Superseded {
		t.Errorf("once it is saved, it runs on %+v", topology)
	}
}

func TestAGatewayWithNoCacheFollowsAndSaysSo(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{CacheDir: fileIn(x.old)})
	if err := x.learn(n, x.addStore("new-store")); err == nil || n.Config().Revision != 2 {
		t.Errorf("it runs on revision %d, and reports %v", n.Config().Revision, err)
	}
	x.put(x.folder, x.old, config.FileName)
	must(t, n.Reload())
}

// The units of b12e7723 let a gateway write nowhere, and a failure would fail --safe-to-restart for good.
func TestAGatewayNeedsNoCacheForARevisionThatIsOnlySigned(t *testing.T) {
	x := newTheft(t)
	for _, dir := range []string{x.folder, x.old} {
		unsigned, err := config.Load(fileIn(dir))
		must(t, err)
		unsigned.Signature = ""
		must(t, unsigned.Save(fileIn(dir)))
	}
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{CacheDir: fileIn(x.old)})
	if err := x.learn(n, x.init(x.folder, config.Changes{Sign: true})); err != nil || n.Config().Revision != 2 || n.tend() {
		t.Errorf("it runs on revision %d, and reports %v", n.Config().Revision, err)
	}
	if x.learn(n, x.withdraw(config.Changes{})) == nil {
		t.Error("it does not say that a restart would forget a withdrawal")
	}
}

func TestAForkThatWasMetKeepsNoLaterRevisionOut(t *testing.T) {
	x := newTheft(t)
	tried := x.init(copyOf(t, x.folder), config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
	x.spec.Tokens[0].Scopes = []string{"read"}
	x.init(x.folder, config.Changes{})
	n := start(t, fileIn(copyOf(t, x.folder)), "a-gateway-1", cell.RoleGateway, Options{})
	if err := n.LearnRoster(x.roster(tried)); !errors.Is(err, config.ErrForked) {
		t.Errorf("got %v", err)
	}
	must(t, n.Reload())
	must(t, x.learn(n, x.withdraw(config.Changes{})))
	x.expectRefused("after the later revision", n)
}

func TestAMachineKeepsItsOwnFolderAndDetours(t *testing.T) {
	x := newTheft(t)
	view, err := config.Load(fileIn(x.old))
	must(t, err)
	at := slices.IndexFunc(view.Nodes, func(n config.Node) bool { return n.Name == "b-store-1" })
	view.Nodes[at].Address = "127.0.0.1:9"
	must(t, view.Save(fileIn(x.old)))
	n := start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	if n.Roster() != nil {
		t.Error("it would pass an edited file on")
	}
	x.spec.DataDir = "elsewhere"
	must(t, x.learn(n, x.addStore("new-store")))
	self, _ := n.Config().Named(n.Self.Name)
	if peer, _ := n.Config().Named("b-store-1"); peer.Address != "127.0.0.1:9" || self.DataDir != n.Self.DataDir {
		t.Errorf("it dials %s, and would start on %s", peer.Address, self.DataDir)
	}
	x.spec.Sites[1].Stores = []config.Host{{Host: "moved", Name: "b-store-1"}, {Host: "127.0.0.1", Name: "b-store-2"}}
	must(t, x.learn(n, x.init(x.folder, config.Changes{})))
	if peer, _ := n.Config().Named("b-store-1"); peer.Host() != "moved" {
		t.Errorf("it dials %s for a store that has moved", peer.Address)
	}
}

func TestASecretThatPassesToALesserNameLosesItsRights(t *testing.T) {
	for _, kind := range []config.TokenKind{config.WalletToken, "shop", config.AdminToken} {
		x := newTheft(t)
		n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
		token, err := n.Config().Token(kind)
		must(t, err)
		kinds := []config.TokenKind{kind}
		must(t, os.WriteFile(x.init(x.folder, config.Changes{RotateTokens: kinds}).TokenFile("reports"), []byte(token), 0o600))
		x.spec.Tokens = append(x.spec.Tokens, config.TokenSpec{Name: "reports", Scopes: []string{"read"}})
		must(t, n.LearnRoster(x.roster(x.init(x.folder, config.Changes{RetireTokens: kinds}))))
		if now, scopes := n.Config().Identify([]byte(token)); now != "reports" || !slices.Equal(scopes, []string{"read"}) {
			t.Errorf("the %s token is of kind %q, with scopes %q", kind, now, scopes)
		}
	}
}

func TestARevokedRouterStaysOutWhenItIsRemoved(t *testing.T) {
	x := newTheft(t)
	x.spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.2"}, {Host: "127.0.0.3"}}
	cfg := x.init(x.folder, config.Changes{})
	n := start(t, fileIn(copyOf(t, x.folder)), "a-store-1", cell.RoleStore, Options{})
	router, _ := cfg.Named("a-router-1")
	stolen, err := cfg.Credentials(router)
	must(t, err)
	renewed, err := x.init(x.folder, config.Changes{Revoke: []string{router.Name}}).Credentials(router)
	must(t, err)
	x.spec.Sites[0].Routers = x.spec.Sites[0].Routers[1:]
	must(t, n.LearnRoster(x.roster(x.init(x.folder, config.Changes{}))))
	if n.Credentials().Recheck(stolen.Certificate.Leaf) == nil || n.Config().Drains(stolen.Certificate.Leaf) {
		t.Error("the revoked key is let in")
	}
	if !n.Config().Drains(renewed.Certificate.Leaf) {
		t.Error("the router may not finish its work")
	}
}
