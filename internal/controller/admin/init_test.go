package admin

import (
	"encoding/json"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/node/config/configtest"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
)

func refuseTokensAt(t *testing.T, address string) {
	answerAt(t, address, http.StatusUnauthorized, Problem{Status: http.StatusUnauthorized, Code: CodeUnauthorized})
}

func answerAt(t *testing.T, address string, status int, body any) {
	listener, err := new(net.ListenConfig).Listen(t.Context(), "tcp", address)
	if err != nil {
		t.Fatal(err)
	}
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		w.WriteHeader(status)
		_ = json.NewEncoder(w).Encode(body)
	}))
	_ = server.Listener.Close()
	server.Listener = listener
	server.Start()
	t.Cleanup(server.Close)
}

func TestInitRefusesAStepThatNoMemberVouchesFor(t *testing.T) {
	for name, test := range map[string]struct {
		edit    func(*config.Spec)
		guarded bool
	}{
		"a new site":  {func(s *config.Spec) { s.Sites = append(s.Sites, config.SiteSpec{Name: "f", Stores: s.Sites[0].Stores}) }, true},
		"a move":      {func(s *config.Spec) { s.Sites[0].Controller.Host = "127.0.0.2" }, true},
		"no backup":   {func(s *config.Spec) { s.Backup = config.NoBackup }, true},
		"a new token": {func(s *config.Spec) { s.Tokens = []config.TokenSpec{{Name: "shop", Scopes: []string{"read"}}} }, false},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			spec := configtest.Spec(1, 1)
			spec.PlainHTTP = true
			cfg, _ := configtest.From(t, spec)
			test.edit(spec)
			expect := func(when string, unchecked, refused bool) {
				t.Helper()
				_, err := PlanInit(t.Context(), spec, cfg.KeyDir, config.Changes{Unchecked: unchecked})
				if refused && !errors.Is(err, ErrTooSoon) || !refused && err != nil {
					t.Errorf("%s: %v", when, err)
				}
			}
			expect("with no member up", false, test.guarded)
			expect("on the operator's word", true, false)
			refuseTokensAt(t, cfg.Members()[2].HTTP)
			expect("beside a member that lacks the token", true, test.guarded)
		})
	}
}

func TestInitRemovesNoStoreThatNoMemberVouchesFor(t *testing.T) {
	t.Parallel()
	spec := configtest.Spec(2, 1)
	spec.PlainHTTP = true
	cfg, _ := configtest.From(t, spec)
	spec.Sites[0].Stores[0].Count = new(1)
	leaver := []string{cfg.Stores()[1].Name}
	expect := func(when string, changes config.Changes, want error) {
		t.Helper()
		changes.RemoveStores = leaver
		if _, err := PlanInit(t.Context(), spec, cfg.KeyDir, changes); !errors.Is(err, want) {
			t.Errorf("%s: %v", when, err)
		}
	}
	expect("with no member up", config.Changes{}, ErrTooSoon)
	expect("on the operator's word", config.Changes{Unchecked: true}, nil)
	refuseTokensAt(t, cfg.Members()[2].HTTP)
	expect("beside a member that lacks the token", config.Changes{Unchecked: true}, ErrTooSoon)
	expect("after a break-in", config.Changes{Revoke: leaver}, nil)
}

func TestInitWritesNoNewKeyUntilTheUpgradeIsFinalized(t *testing.T) {
	for at, want := range map[version.Version]error{0: ErrTooSoon, version.V1: ErrTooSoon, version.V2: nil} {
		spec := configtest.Spec(1, 1)
		spec.PlainHTTP = true
		cfg, _ := configtest.From(t, spec)
		member := cfg.Members()[0]
		answerAt(t, member.HTTP, http.StatusOK, Status{Member: member.Name, Leader: member.Name, Version: at, Cells: make([]Cell, cell.Count)})
		spec.Backup = config.NoBackup
		if _, err := PlanInit(t.Context(), spec, cfg.KeyDir, config.Changes{}); !errors.Is(err, want) {
			t.Errorf("at version %d: %v", at, err)
		}
		spec.Backup = ""
		for _, token := range []config.TokenSpec{{Tenant: "shop", Accounts: []string{"*"}}, {Accounts: []string{"shop-"}}, {Expires: time.Unix(4e9, 0)}, {Rate: new(100)}, {Tenant: "main"}} {
			if token.Tenant == "main" { // The file does not name that one.
				want = nil
			}
			token.Name, token.Scopes = "shop", []string{"read"}
			spec.Tokens = []config.TokenSpec{token}
			if _, err := PlanInit(t.Context(), spec, cfg.KeyDir, config.Changes{}); !errors.Is(err, want) {
				t.Errorf("at version %d, with %+v: %v", at, token, err)
			}
		}
	}
}
