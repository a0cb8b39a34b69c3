package gateway

import (
	"crypto/sha256"
	"slices"
	"strconv"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/wallet/service"
)

// grant adds a token, which has every scope unless it lists some, and returns its header.
func (r *rig) grant(t config.NamedToken) string {
	cfg, secret := r.config().Clone(), "token-"+string(t.Name)
	if t.Hashes = []config.Hash{sha256.Sum256([]byte(secret))}; t.Scopes == nil {
		t.Scopes = service.App.Scopes()
	}
	cfg.NamedTokens = append(cfg.NamedTokens, t)
	r.live.Store(cfg)
	return "Authorization: Bearer " + secret
}

func TestATokenFromBeforeTenantsIsRefusedAnothersKey(t *testing.T) {
	if knownbug.Shows(t, `the second service got 200`) {
		return
	}
	r := newRig(t, Options{})
	r.finalized.Store(uint32(version.Newest))
	cards, bank := r.grant(config.NamedToken{Name: "cards"}), r.grant(config.NamedToken{Name: "bank"})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.do(t, deposit, `{"amount":500}`, "Idempotency-Key: 1001", cards).is(200)
	if a := r.do(t, deposit, `{"amount":500}`, "Idempotency-Key: 1001", bank); !strings.Contains(a.body, "key_reused") {
		t.Errorf("the second service got %d: %s", a.StatusCode, a.body)
	}
	r.do(t, deposit, `{"amount":500}`, "Idempotency-Key: 1001", cards).is(200).has(headerReplayed, "true")
	r.do(t, "GET /v1/accounts/ada", "").is(200, `"balance":500`)
}

func TestTwoTenantsHeldWritesUnderOneKeyAreBothApplied(t *testing.T) {
	r := newRig(t, Options{})
	shop, bank := r.grant(config.NamedToken{Name: "shop", Tenant: "shop"}), r.grant(config.NamedToken{Name: "bank", Tenant: "bank"})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.move(6, cell.Isolated, false)
	var wg sync.WaitGroup
	for token, shown := range map[string]string{shop: `"tenant":"shop","caller":"shop"}`, bank: `"tenant":"bank","caller":"bank"}`, "Authorization: Bearer " + r.wallet: `Z","caller":"wallet"}`} {
		wg.Go(func() {
			r.do(t, deposit, `{"amount":500}`, "Idempotency-Key: 1001", token, "Cellgate-Timeout-Ms: 60000").is(200, `"key":"1001"`, shown).has(headerReplayed, "")
		})
	}
	r.awaitWaiting(t, 3)
	r.move(7, cell.Serving, false)
	wg.Wait()
	successor := r.grant(config.NamedToken{Name: "shop-2", Tenant: "shop"})
	r.do(t, deposit, `{"amount":500}`, "Idempotency-Key: 1001", successor).is(200, `"caller":"shop"`).has(headerReplayed, "true")
	r.do(t, "GET /v1/accounts/ada", "", shop).is(200, `"balance":1500`)

	r.do(t, "POST /v1/accounts/ada/holds", `{"amount":5,"seconds":60}`, "Idempotency-Key: auth", shop).is(200, `{"key":"auth"`, `"tenant":"shop"`)
	r.do(t, "GET /v1/accounts/ada/holds", "").is(200, `{"key":"auth"`, `"tenant":"shop"`)
	r.do(t, "POST /v1/accounts/ada/holds/auth/release", "", bank).is(404)
	r.do(t, "POST /v1/accounts/ada/holds/shop%1Fauth/release", "").is(400)
	// The payee is in the same cell and does not exist, so the transfer is returned at once.
	var payee string
	for i := 0; payee == "" || cell.Of(payee) != cell.Of("ada"); i++ {
		payee = strconv.Itoa(i)
	}
	r.do(t, "POST /v1/accounts/ada/transfers", `{"to":"`+payee+`","amount":5,"hold":"auth"}`, "Idempotency-Key: pay", "Cellgate-Wait: settled", shop).
		is(200, `"hold":"auth"`).has("Cellgate-Transfer", "returned")
	r.do(t, "GET /v1/accounts/ada/transfers/pay", "", shop).is(200, `{"key":"pay"`)
	r.do(t, "GET /v1/accounts/ada/transfers/pay", "", bank).is(404)
}

func TestNoCallerReachesAStoreBeforeTheClusterIsFinalized(t *testing.T) {
	r := newRig(t, Options{})
	r.finalized.Store(uint32(cellgate.V1))
	old, shop := r.grant(config.NamedToken{Name: "old"}), r.grant(config.NamedToken{Name: "shop", Tenant: "shop"})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.do(t, deposit, five, key, old).is(200, `Z"}`)
	r.do(t, deposit, five, key, shop).is(409, "not_finalized", "upgrade finalize")
	r.do(t, "GET /v1/accounts/ada/keys/k", "", shop).is(409, "not_finalized")

	// A gateway that can reach no home, as behind a router that has heard nobody, may have missed the version.
	r.move(6, cell.Isolated, true)
	r.do(t, deposit, five, key, shop).is(503, "yet to hear").has(headerReady, "false")
	r.do(t, "POST /v1/accounts/ada/payments", `{"legs":[{"to":"bob","amount":1}]}`, key).is(503, "yet to hear")
	r.do(t, "GET /v1/events?after=now", "").is(503, "yet to hear")
	if r.writesRun() != 2 {
		t.Errorf("%d writes have run, want 2", r.writesRun())
	}
}

func TestAWriteThatComesBeforeTheClustersFirstWordHasItsCallerIfTheVersionAllows(t *testing.T) {
	for heard, ending := range map[cellgate.Version][2]string{cellgate.V1: {`Z"}`, `Z"}`}, cellgate.V2: {`"caller":"wallet"}`, `"caller":"old"}`}} {
		r := newRig(t, Options{})
		r.do(t, "PUT /v1/accounts/ada", "").is(201)
		r.move(6, cell.Isolated, false)
		r.finalized.Store(uint32(cellgate.V1))
		tokens := []string{"Authorization: Bearer " + r.wallet, r.grant(config.NamedToken{Name: "old"})}
		var wg sync.WaitGroup
		for i, token := range tokens {
			wg.Go(func() {
				r.do(t, deposit, five, "Idempotency-Key: "+strconv.Itoa(i), token, "Cellgate-Timeout-Ms: 60000").is(200, ending[i])
			})
		}
		r.awaitWaiting(t, 2)
		r.finalized.Store(uint32(heard))
		r.move(7, cell.Serving, false)
		wg.Wait()
	}
}

func TestAnApplicationThatIgnoresTenantsTakesOnlyTheMainOne(t *testing.T) {
	app := service.App
	app.Endpoints = slices.Clone(app.Endpoints)
	for i, e := range app.Endpoints {
		app.Endpoints[i].Parse = func(r cellgate.Request) cellgate.Command { return e.Parse(anonymous{r}) }
	}
	r := newRigFor(t, app, Options{}, nil)
	shop := r.grant(config.NamedToken{Name: "shop", Tenant: "shop"})
	r.do(t, "PUT /v1/accounts/ada", "", shop).is(201)
	r.do(t, deposit, five, key, shop).is(403, "tenant main")
	r.do(t, deposit, five, key, r.grant(config.NamedToken{Name: "old"})).is(200)
}

type anonymous struct{ cellgate.Request }

func (anonymous) Caller() cellgate.Caller { return cellgate.Caller{} }

func TestATokenReachesOnlyItsAccountsAndMayPayAny(t *testing.T) {
	r := newRig(t, Options{})
	partner := r.grant(config.NamedToken{Name: "partner", Accounts: []string{"p/", "q-"}})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.do(t, "PUT /v1/accounts/p%2F1", "", partner).is(201)
	r.do(t, "POST /v1/accounts/p%2F1/deposits", five, key, partner).is(200)
	r.do(t, "POST /v1/accounts/p%2F1/transfers", `{"to":"ada","amount":1}`, "Idempotency-Key: pay", partner).is(200)
	bodies := map[string]string{"transfer": `{"to":"p/1","amount":1}`, "deposit": five, "withdrawal": five, "hold": `{"amount":1,"seconds":1}`, "status": `{"status":"frozen"}`,
		"adjust": five, "policy": `{"daily_limit":5}`, "move": `{"from":"","to":"p","amount":5}`}
	bodies["payment"] = `{"legs":[{"to":"p/1","amount":1}]}`
	before := r.writesRun()
	for _, e := range service.App.Endpoints {
		for _, id := range []string{"ada", "p", "P%2F1", "xp%2F1"} {
			target := strings.NewReplacer("{id}", id, "{key}", "k", "statement", "statement"+period).Replace(e.Path)
			r.do(t, e.Method+" "+target, bodies[strings.TrimPrefix(e.Name, "pocket_")], key, partner).is(403, "forbidden")
		}
	}
	if r.writesRun() != before {
		t.Error("a refused write has run")
	}
}

func TestRefusedTokensAreLoggedAtABoundedRate(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "", r.grant(config.NamedToken{Name: "valid", Expires: time.Now().Add(time.Hour)})).is(201)
	const flood = 2 * burstLines
	began := time.Now()
	for range flood {
		r.do(t, "GET /v1/accounts/ada", "", "Authorization: Bearer a-wrong-secret").is(401)
	}
	logged := len(r.logged.with(`"unknown_token"`))
	if unlogged := int(testutil.ToFloat64(r.requests.unlogged[reasonUnknownToken])); logged+unlogged != flood || float64(logged) > burstLines+linesPerSecond*time.Since(began).Seconds() {
		t.Errorf("of %d refusals, %d were logged and %d counted", flood, logged, unlogged)
	}
	r.do(t, "GET /v1/accounts/ada", "", r.grant(config.NamedToken{Name: "lapsed", Expires: time.Now()})).is(401, "expired")
	r.logged.find(t, "lapsed", map[string]any{"reason": "denied", "status": 401, "from": "127.0.0.1", "endpoint": "account"})
	r.do(t, "GET /v1/accounts/ada", "", r.grant(config.NamedToken{Name: "nosy", Accounts: []string{"b"}})).is(403)
	r.logged.find(t, "nosy", map[string]any{"reason": "denied", "status": 403, "detail": errOtherAccount.Detail})
	if leaks := slices.Concat(r.logged.with("secret"), r.logged.with("token-"), r.logged.with("ada")); len(leaks) > 0 {
		t.Errorf("the log has a token or an account: %s", leaks[0])
	}
}
