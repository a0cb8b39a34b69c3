package node

import (
	"bytes"
	"errors"
	"io"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/transport/pki"
)

// newTheftBeforeFinalize is newTheft on a folder that b12e7723 could have made.
func newTheftBeforeFinalize(t *testing.T) *theft {
	x := newTheft(t)
	configtest.SignOnlyList(t, x.folder)
	x.put(x.folder, x.old, config.FileName)
	return x
}

func (x *theft) list(cfg *config.Cluster) []byte {
	x.Helper()
	trusted, err := pki.ReadBundle(cfg.CAFile())
	must(x.T, err)
	list := cfg.RevocationList(trusted)
	if list == nil {
		x.Fatalf("the list of revision %d is not signed", cfg.Revision)
	}
	return list.Bytes()
}

func TestOnlyTheCAsOwnListIsHeeded(t *testing.T) {
	x, stranger := newTheftBeforeFinalize(t), newTheftBeforeFinalize(t)
	// The units of b12e7723 let a gateway write nowhere.
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{CacheDir: fileIn(x.old)})
	own, before := n.RevocationList().Bytes(), n.Config()
	x.init(x.folder, config.Changes{NewCA: true})
	next := x.withdraw(config.Changes{})
	sound := x.list(next)
	for name, bad := range map[string][]byte{
		"nothing": nil, "half": sound[:len(sound)/2], "an altered one": bytes.Replace(sound, []byte(`"read"`), []byte(`"pay"`), 1),
		"another cluster's": stranger.list(stranger.withdraw(config.Changes{})),
	} {
		if n.LearnRevocations(bad) == nil || n.Config() != before {
			t.Errorf("it took %s", name)
		}
	}
	if err := n.LearnRevocations(own); err != nil || n.Config() != before {
		t.Errorf("its own list is news, which would end the requests that it holds: %v", err)
	}
	must(t, errors.Join(n.LearnRevocations(sound), n.LearnRevocations(own), n.Reload()))
	x.expectRefused("once it was told", n)
	present, err := next.Token(config.WalletToken)
	must(t, err)
	if !n.Config().Accepts(config.WalletToken, []byte(present)) || !bytes.Equal(n.RevocationList().Bytes(), sound) {
		t.Error("it refuses the present token, or does not pass the list on")
	}
}

func TestAStoreKeepsAListUntilTheFirstRoster(t *testing.T) {
	x := newTheftBeforeFinalize(t)
	n, err := Start(t.Context(), fileIn(x.old), "a-store-1", cell.RoleStore, Options{Log: io.Discard})
	must(t, err)
	list := x.list(x.withdraw(config.Changes{}))
	must(t, errors.Join(n.LearnRevocations(list), n.Reload(), n.Close()))

	n = start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	x.expectRefused("after a restart", n)
	if topology := n.Config().Topology(); topology.Revision != 1 || !topology.Superseded || n.ReloadFailure() != "" || !bytes.Equal(n.RevocationList().Bytes(), list) {
		t.Errorf("it runs on %+v, and reports %q", topology, n.ReloadFailure())
	}
	must(t, x.learn(n, x.init(x.folder, config.Changes{Sign: true})))
	x.expectRefused("on the roster", n)
	if topology := n.Config().Topology(); topology.Revision != 3 || topology.Superseded || n.RevocationList() != nil {
		t.Errorf("it runs on %+v, and passes on %v", topology, n.RevocationList())
	}
	must(t, x.learn(n, x.init(x.folder, config.Changes{RenewCerts: true}))) // From now on init signs rosters.
}

func TestWhatAForkedListWithdrawsIsRefusedInEitherOrder(t *testing.T) {
	for _, listFirst := range []bool{true, false} {
		x := newTheftBeforeFinalize(t)
		n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
		list := x.list(x.withdraw(config.Changes{}))
		if listFirst {
			must(t, n.LearnRevocations(list))
		}
		own := x.init(x.old, config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
		_ = n.Reload() // It reports a fork that it has met.
		if err := n.LearnRevocations(list); !listFirst && !errors.Is(err, config.ErrForked) {
			t.Errorf("got %v", err)
		}
		x.expectRefused("on a fork", n)
		if !bytes.Equal(n.RevocationList().Bytes(), x.list(own)) || !slices.Equal(n.Config().AdminTokens, own.AdminTokens) {
			t.Error("it has left its own line")
		}
	}
}

func TestAListDoesNotCutAGatewayOffFromARouterThatHasLeft(t *testing.T) {
	x := newTheftBeforeFinalize(t)
	x.spec.Sites[0].Routers = []config.Host{{Host: "127.0.0.2"}, {Host: "127.0.0.3"}}
	cfg := x.init(x.folder, config.Changes{})
	n := start(t, fileIn(copyOf(t, x.folder)), "a-gateway-1", cell.RoleGateway, Options{})
	router, _ := cfg.Named("a-router-1")
	stolen, err := cfg.Credentials(router)
	must(t, err)
	renewed, err := x.init(x.folder, config.Changes{Revoke: []string{router.Name}}).Credentials(router)
	must(t, err)
	x.spec.Sites[0].Routers = x.spec.Sites[0].Routers[1:]
	must(t, n.LearnRevocations(x.list(x.init(x.folder, config.Changes{}))))
	if n.Credentials().Recheck(stolen.Certificate.Leaf) == nil {
		t.Error("the revoked key is let in")
	}
	must(t, n.Credentials().Recheck(renewed.Certificate.Leaf))
}
