package node

import (
	"io"
	"os"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func (x *theft) expectScopes(n *Node, token []byte, want ...string) {
	x.Helper()
	if kind, scopes := n.Config().Identify(token); kind == config.WalletToken || !slices.Equal(scopes, want) {
		x.Errorf("the token is of kind %q with scopes %q, and should have %q", kind, scopes, want)
	}
}

func shopToken(t *testing.T, cfg *config.Cluster) []byte {
	token, err := cfg.Token("shop")
	must(t, err)
	return []byte(token)
}

func TestARevisionThatWasGivenUpKeepsNoLaterOneOut(t *testing.T) {
	for _, byFile := range []bool{true, false} {
		x := newTheft(t)
		n := start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
		tried := x.init(copyOf(t, x.folder), config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
		must(t, n.LearnRevocations(cell.Member(0), tried.RevocationList().Bytes()))
		next := x.withdraw(config.Changes{})
		if byFile {
			x.put(x.folder, x.old, config.FileName)
			must(t, n.Reload())
		} else {
			must(t, n.LearnRevocations(cell.Member(0), next.RevocationList().Bytes()))
		}
		x.expectRefused("after the later revision", n)
	}
}

func TestWhatAForkWithdrewStaysSoAndIsReported(t *testing.T) {
	x := newTheft(t)
	n, err := Start(t.Context(), fileIn(x.old), "a-store-1", cell.RoleStore, Options{Log: io.Discard})
	must(t, err)
	must(t, n.LearnRevocations(cell.Member(0), x.withdraw(config.Changes{}).RevocationList().Bytes()))
	x.spec.Tokens[0].Scopes = []string{"pay", "read"}
	x.init(x.old, config.Changes{RenewCerts: true})
	_ = n.Reload()
	must(t, n.Close())
	n = start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	x.expectRefused("on the fork, after a restart", n)
	if why := n.ReloadFailure(); !strings.Contains(why, "copy of") {
		t.Errorf("it reports %q", why)
	}
}

func TestAForkTakesNoScopeThatItOnlyLacks(t *testing.T) {
	x := newTheft(t)
	x.spec.Tokens[0].Scopes = []string{"read"}
	x.init(x.folder, config.Changes{})
	fork := x.init(copyOf(t, x.folder), config.Changes{RenewCerts: true})
	x.spec.Tokens[0].Scopes = []string{"pay", "read"}
	token := shopToken(t, x.init(x.folder, config.Changes{}))
	n := start(t, fileIn(x.folder), "a-gateway-1", cell.RoleGateway, Options{})
	must(t, n.LearnRevocations(cell.Member(0), fork.RevocationList().Bytes()))
	x.expectScopes(n, token, "pay", "read")
	must(t, n.Reload())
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
		must(t, n.LearnRevocations(cell.Member(0), x.init(x.folder, config.Changes{RetireTokens: kinds}).RevocationList().Bytes()))
		if kind != config.AdminToken {
			x.expectScopes(n, []byte(token), "read")
		} else if n.Config().Accepts(kind, []byte(token)) {
			t.Error("it is still an admin token")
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
	must(t, n.LearnRevocations(cell.Member(0), x.init(x.folder, config.Changes{}).RevocationList().Bytes()))
	if n.Credentials().Recheck(stolen.Certificate.Leaf) == nil {
		t.Error("the revoked key is let in")
	}
	must(t, n.Credentials().Recheck(renewed.Certificate.Leaf)) // Gateways without the file still need it.
}

func TestAStoreOnAForkedFileHeedsWhatMostMembersHaveWithdrawn(t *testing.T) {
	x := newTheft(t)
	x.init(x.old, config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
	n := start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	list := x.withdraw(config.Changes{}).RevocationList().Bytes()
	for _, from := range []cell.NodeID{cell.Member(0), cell.Member(0), cell.Member(1), cell.FirstStore + 1} {
		if n.LearnRevocations(from, list) == nil {
			t.Fatal("it took a fork that most members may lack")
		}
	}
	must(t, n.LearnRevocations(cell.Member(4), list))
	x.expectRefused("once three members have told it", n)
}
