package node

import (
	"errors"
	"slices"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestAStoreTurnsBackOnlyWhatWasCheckedBeforeTheTokensChanged(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(copyOf(t, x.folder)), "a-store-1", cell.RoleStore, Options{})
	tags := map[string]cell.RosterTag{"no": 0, "the first": n.Config().Tag()}
	expect := func(when string, refused ...string) {
		t.Helper()
		for name, tag := range tags {
			if got := n.AccessChangedSince(tag); got != slices.Contains(refused, name) {
				t.Errorf("%s, a request with %s revision is refused: %v", when, name, got)
			}
		}
	}
	change := func(name string, cfg *config.Cluster) {
		tags[name] = cfg.Tag()
		must(t, x.learn(n, cfg))
	}
	tags["a fork's"] = x.init(x.old, config.Changes{RotateTokens: []config.TokenKind{config.AdminToken}}).Tag()
	change("the second", x.addStore("10.0.0.91"))
	change("the third", x.withdraw(config.Changes{}))
	expect("before version 3")
	must(t, errors.Join(n.Join(7), n.Advance(version.V3)))
	expect("after a withdrawal", "no", "the first", "the second")
	change("the fourth", x.addStore("10.0.0.92"))
	expect("after a change of something else", "no", "the first", "the second")
	change("a revoking", x.init(x.folder, config.Changes{Revoke: []string{"c-gateway-1"}}))
	expect("after a revocation", "no", "the first", "the second", "the third", "the fourth")

	// It misses the revision that gives a right back, which the next takes away again.
	x.spec.Tokens[0].Scopes = []string{"pay", "read"}
	tags["the fifth"] = x.init(x.folder, config.Changes{}).Tag()
	x.spec.Tokens[0].Scopes = []string{"read"}
	change("the sixth", x.init(x.folder, config.Changes{}))
	expect("after a right has come and gone", "no", "the first", "the second", "the third", "the fourth", "a revoking", "the fifth")
}

func TestAStoreTurnsBackAnOldCheckBeforeTheUpgradeIsFinalized(t *testing.T) {
	if knownbug.Shows(t, `lets it in`) {
		return
	}
	x := newTheft(t)
	n := start(t, fileIn(copyOf(t, x.folder)), "a-store-1", cell.RoleStore, Options{})
	must(t, errors.Join(n.Join(7), n.Advance(version.V2), x.learn(n, x.withdraw(config.Changes{}))))
	if !n.AccessChangedSince(0) { // That is all that a gateway may say at version 2.
		t.Error("a gateway on the old roster has checked a request, and the store lets it in")
	}
}

func TestAGatewayNamesTheRosterWhoseTokensItHeedsBeforeItRunsOnIt(t *testing.T) {
	x := newTheft(t)
	n := start(t, fileIn(copyOf(t, x.folder)), "a-gateway-1", cell.RoleGateway, Options{})
	next := x.withdraw(config.Changes{})
	n.reloads.mu.Lock() // It cannot follow meanwhile.
	defer n.reloads.mu.Unlock()
	must(t, n.LearnRoster(x.roster(next)))
	if cfg := n.Config(); cfg.Revision == next.Revision || cfg.Tag() != next.Tag() {
		t.Errorf("it runs on revision %d, and names %d", cfg.Revision, cfg.Tag().Revision())
	}
}
