package node

import (
	"errors"
	"fmt"
	"io"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func rightsOf(t *config.NamedToken) string {
	return fmt.Sprintf("%q with %q on %q at %d until %d", t.Name, t.Scopes, t.Accounts, t.Rate, t.Expires.Unix())
}

// strayed starts a store on a revision from the old copy of the folder.
func (x *theft) strayed() *Node {
	x.init(x.old, config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
	return start(x.T, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
}

func (x *theft) meetFork(n *Node, fork *config.Cluster) {
	x.Helper()
	if err := n.LearnRoster(x.roster(fork)); !errors.Is(err, config.ErrForked) {
		x.Errorf("got %v", err)
	}
}

func TestANodeThatLacksTheFileNarrowsATokenAllTheSame(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(x.old), "a-gateway-1", cell.RoleGateway, Options{})
	n.reloads.mu.Lock() // It cannot follow meanwhile.
	defer n.reloads.mu.Unlock()
	shop := &x.spec.Tokens[0]
	for _, narrow := range []func(){
		func() { shop.Accounts = []string{"a", "b-1"} },
		func() { shop.Rate = new(5) },
		func() { shop.Expires = time.Date(2030, 1, 1, 7, 0, 0, 0, time.UTC) },
		func() { shop.Scopes = []string{"read"} },
	} {
		narrow()
		next := x.init(x.folder, config.Changes{})
		must(t, n.LearnRoster(x.roster(next)))
		if got, want := rightsOf(&n.Config().NamedTokens[0]), rightsOf(&next.NamedTokens[0]); got != want {
			t.Errorf("the token is %s, and should be %s", got, want)
		}
	}
}

func TestAStoreOnAForkedFileHeedsWhatTheMembersHaveWithdrawn(t *testing.T) {
	x := newTheft(t)
	n := x.strayed()
	x.meetFork(n, x.withdraw(config.Changes{}))
	x.expectRefused("once it has been told", n)

	x.spec.Tokens[0].Accounts = []string{"eu:"}
	next := x.init(x.folder, config.Changes{})
	x.meetFork(n, next)
	if got, want := rightsOf(&n.Config().NamedTokens[0]), rightsOf(&next.NamedTokens[0]); got != want {
		t.Errorf("after a second narrowing the token is %s, and should be %s", got, want)
	}
}

func TestWhatAForkWithdrewStaysSoAndIsReported(t *testing.T) {
	x := newTheft(t)
	x.init(x.old, config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}})
	n, err := Start(t.Context(), fileIn(x.old), "a-store-1", cell.RoleStore, Options{Log: io.Discard})
	must(t, err)
	x.meetFork(n, x.withdraw(config.Changes{}))
	x.spec.Tokens[0].Scopes = []string{"pay", "read"}
	x.init(x.old, config.Changes{RenewCerts: true})
	_ = n.Reload() // The next start has its error.
	must(t, n.Close())
	n = start(t, fileIn(x.old), "a-store-1", cell.RoleStore, Options{})
	x.expectRefused("further along the fork, after a restart", n)
	if why := n.ReloadFailure(); !strings.Contains(why, "copy of") {
		t.Errorf("it reports %q", why)
	}
}

func TestATokenThatAForkHasNarrowedGetsItsRightsBackOnceItIsReplaced(t *testing.T) {
	x := newTheft(t)
	n := x.strayed()
	x.spec.Tokens[0].Scopes = []string{"read"}
	x.meetFork(n, x.init(x.folder, config.Changes{}))
	x.spec.Tokens[0].Scopes = []string{"pay", "read"}
	shop := []config.TokenKind{"shop"}
	next := x.init(x.old, config.Changes{RotateTokens: shop, RetireTokens: shop})
	must(t, n.Reload())
	if got, want := rightsOf(&n.Config().NamedTokens[0]), rightsOf(&next.NamedTokens[0]); got != want {
		t.Errorf("the token is %s, and should be %s", got, want)
	}
}
