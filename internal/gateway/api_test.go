package gateway

import (
	"fmt"
	"net/url"
	"strconv"
	"strings"
	"sync"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/wallet"
)

const (
	deposit = "POST /v1/accounts/ada/deposits"
	five    = `{"amount":5}`
	key     = "Idempotency-Key: k"
)

func TestSpecListsExactlyTheEndpoints(t *testing.T) {
	if err := spec().Validate(t.Context()); err != nil {
		t.Fatal(err)
	}
	operations := 0
	for _, item := range spec().Paths.Map() {
		operations += len(item.Operations())
	}
	if operations != len(walletAPI.endpoints) {
		t.Errorf("openapi.yaml has %d operations, and the gateway %d", operations, len(walletAPI.endpoints))
	}
	for _, e := range walletAPI.endpoints {
		if item := spec().Paths.Value(e.Path); item == nil || item.GetOperation(e.Method) == nil {
			t.Errorf("openapi.yaml lacks %s %s", e.Method, e.Path)
		}
	}
}

// A request is read, and may be refused, before its path is looked at.
func TestSpecListsTheRefusalsThatAnyRequestMayGet(t *testing.T) {
	for path, item := range spec().Paths.Map() {
		for method, operation := range item.Operations() {
			for _, p := range []*problem{invalid(""), errUnauthorized, errSlow, errTooLarge, errOverloaded, errLongHeader} {
				if operation.Responses.Status(p.Status) == nil {
					t.Errorf("openapi.yaml lacks %d for %s %s", p.Status, method, path)
				}
			}
		}
	}
	r := newRig(t, Options{})
	for _, line := range []string{"GET /v1/cells", "GET /healthz", "GET /readyz"} {
		r.do(t, line, "", "Filler: "+strings.Repeat("x", maxHeaderBytes)).is(431, "too_large")
	}
}

func TestWallet(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, deposit, five, key).is(404, "account_not_found")
	r.do(t, "PUT /v1/accounts/ada", "").is(201, `{"id":"ada","balance":0,"version":0,"currency":"","status":"open","held":0,"available":0,"spendable":0}`).
		has("Cellgate-Cell", strconv.Itoa(int(cell.Of("ada")))).has("Cellgate-Epoch", "5").has("Cellgate-Site", "b")
	r.do(t, "PUT /v1/accounts/ada", "").is(200)
	r.do(t, "GET /v1/accounts/ada/entries", "").is(200, `{"entries":[]}`)

	const entry = `{"version":1,"kind":"deposit","amount":5,"balance":5,"key":"k","counterparty":"","time":"2027-01-15T08:00:00.5Z","caller":"wallet"}`
	r.do(t, deposit, five, key).is(200, entry).has("Idempotent-Replayed", "")
	r.do(t, deposit, " {\n\"\\u0061mount\" : 5 } ", key).is(200, entry).has("Idempotent-Replayed", "true")
	r.do(t, deposit, `{"amount":6}`, key).is(422, "key_reused")

	const withdraw = "POST /v1/accounts/ada/withdrawals"
	r.do(t, withdraw, `{"amount":6}`, "Idempotency-Key: w").is(422, "insufficient_funds").has("Idempotent-Replayed", "")
	r.do(t, withdraw, `{"amount":6}`, "Idempotency-Key: w").is(422, "insufficient_funds").has("Idempotent-Replayed", "true")
	r.do(t, withdraw, `{"amount":1}`, "Idempotency-Key: x").is(200, `"amount":-1`)
	r.do(t, "POST /v1/accounts/ada/transfers", `{"to":"bob","amount":3}`, "Idempotency-Key: t/é").is(200, `"counterparty":"bob"`)
	r.do(t, "GET /v1/accounts/ada/transfers/t%2F%C3%A9", "").is(200, `{"key":"t/é","to":"bob","amount":3,"status":"pending"}`)
	r.do(t, "GET /v1/accounts/ada/transfers/k", "").is(404, "transfer_not_found")
	r.do(t, "GET /v1/accounts/ada", "").is(200, `{"id":"ada","balance":1,"version":3,"currency":"","status":"open","held":0,"available":1,"spendable":1}`)

	for query, want := range map[string]int{"": 3, "limit=2": 2, "before=2": 1, "before=1": 0, "before=0": 0, "before=18446744073709551615": 3} {
		if got := strings.Count(r.do(t, "GET /v1/accounts/ada/entries?"+query, "").is(200).body, "version"); got != want {
			t.Errorf("?%s gave %d entries, want %d", query, got, want)
		}
	}
}

func TestAwkwardIDsAreDistinct(t *testing.T) {
	r := newRig(t, Options{})
	for _, id := range []string{"/", ".", "..", "%2F", "a/../b", "b", "a b", "a+b", "?#", "http://x", `"\`, "é", "e\u0301", strings.Repeat("x", 128)} {
		path := "/v1/accounts/" + strings.ReplaceAll(url.PathEscape(id), ".", "%2E")
		r.do(t, "PUT "+path, "").is(201, `"id":`+strconv.Quote(id))
	}
	r.do(t, "GET /v1/accounts/..", "").is(200, `"id":".."`)
}

func TestInvalidRequestsNameTheirFault(t *testing.T) {
	r := newRig(t, Options{})
	for body, detail := range map[string]string{
		``: "amount", `null`: "amount", `[5]`: "amount", `{}`: "amount", `{"amount":null}`: "amount",
		`{"amount":0}`: "amount", `{"amount":-5}`: "amount", `{"amount":1000000000000001}`: "amount",
		`{"amount":99999999999999999999}`: "amount is out of range", `{"amount":05}`: "body",
		`{"amount":5.0}`: "amount must be a JSON integer", `{"amount":5e0}`: "amount", `{"amount":"5"}`: "amount",
		`{"Amount":5}`: "Amount", `{"amount":5,"to":"bob"}`: "to is not a field", `{"amount":5,"amount":5}`: "amount",
		`{"amount":5}{}`: "body", `{"amount":5`: "body",
	} {
		r.do(t, deposit, body, key).is(400, "invalid_request", detail)
	}
	for _, to := range []string{`"ada"`, `""`, `7`, "\"\xff\"", `"\ud800"`, `"a\u0000"`} {
		r.do(t, "POST /v1/accounts/ada/transfers", `{"amount":5,"to":`+to+`}`, key).is(400, `"detail":"to `)
	}
	for _, id := range []string{"", "%FF", "%0A", "%zz", strings.Repeat("x", 129)} {
		r.do(t, "GET /v1/accounts/"+id, "").is(400, `"detail":"id `)
	}
	for _, query := range []string{"limit=0", "limit=1001", "limit=x", "limit=", "limit=1&limit=1", "before=-1", "before=1.5"} {
		name, _, _ := strings.Cut(query, "=")
		r.do(t, "GET /v1/accounts/ada/entries?"+query, "").is(400, name)
	}
	for _, header := range []string{key, "Cellgate-Epoch: x", "Cellgate-Epoch: -1", "Cellgate-Timeout-Ms: 0", "Cellgate-Timeout-Ms: 1s"} {
		name, _, _ := strings.Cut(header, ":")
		r.do(t, deposit, five, key, header).is(400, name)
	}
	r.do(t, deposit, five).is(400, "Idempotency-Key")
	for _, bad := range []string{"", "a\tb", "\xff", strings.Repeat("k", 129)} {
		r.do(t, deposit, five, "Idempotency-Key: "+bad).is(400, "Idempotency-Key")
	}
	r.do(t, "PUT /v1/accounts/ada", `{"balance":5}`).is(400, "balance")
	if n := r.attempts(); n != 0 {
		t.Errorf("%d invalid requests reached a store", n)
	}
}

func TestUnknownRoutes(t *testing.T) {
	r := newRig(t, Options{})
	for _, path := range []string{"/", "/v1/accounts", "/v1/accounts/ada/", "/v1/accounts/a/transfers/b/c", "/v1/x/../accounts/ada"} {
		r.do(t, "GET "+path, "").is(404, `"not_found"`).has("Content-Type", "application/problem+json")
	}
	r.do(t, "DELETE /v1/accounts/ada", "").is(405, "method_not_allowed").has("Allow", "GET, PUT")
}

func TestTokens(t *testing.T) {
	r := newRig(t, Options{})
	admin := "Authorization: Bearer " + r.admin
	for _, bad := range []string{"", "Bearer", "Bearer x", "Basic " + r.wallet, r.wallet} {
		r.do(t, "GET /v1/accounts/ada", "", "Authorization: "+bad).is(401, "unauthorized").has("WWW-Authenticate", "Bearer")
	}
	r.do(t, "GET /v1/accounts/ada", "", admin).is(403, "forbidden")
	r.do(t, "POST /v1/admin/import", "{}").is(403, "forbidden")
	r.do(t, "GET /v1/cells", "", admin).is(200, `{"site":"a"`, `{"cell":255,"epoch":5,"state":"serving","home":"b","standby":"c"}`)
	r.do(t, "GET /v1/cells", "", "Authorization: bearer  "+r.wallet).is(200)
	r.do(t, "GET /v1/cells", "", "Authorization: ").is(401)
	r.do(t, "GET /healthz", "", "Authorization: ").is(200)
	r.do(t, "GET /readyz", "", "Authorization: ").is(200)

	retired := r.config().Clone()
	retired.WalletTokens = nil
	r.live.Store(retired)
	r.do(t, "GET /v1/accounts/ada", "").is(401)
}

func TestImport(t *testing.T) {
	r := newRig(t, Options{})
	load := func(rows string) response {
		t.Helper()
		return r.do(t, "POST /v1/admin/import", `{"accounts":[`+rows+`]}`, "Authorization: Bearer "+r.admin)
	}
	full := fmt.Sprintf(`{"id":"ada","balance":%d}`, wallet.MaxBalance)
	load(full).is(200, `{"opened":1,"existing":0,"conflicts":[]}`)
	load(full).is(200, `{"opened":0,"existing":1,"conflicts":[]}`)
	load(`{"id":"ada","balance":0}`).is(200, `"conflicts":[`+full+`]`)
	r.do(t, "GET /v1/accounts/ada/entries", "").is(200, `"kind":"opening"`)
	r.do(t, deposit, five, key).is(422, "balance_limit")

	load(``).is(400, "accounts")
	load(`{"id":"bob"}`).is(400, "accounts/0/balance")
	load(`{"id":"bob","balance":1.5}`).is(400, "accounts/0/balance")
	load(full+`,{"id":"bob","balance":1}`).is(400, "cell")
	load(strings.Repeat(full+",", wallet.MaxImportBatch)+full).is(400, "accounts")
}

func TestRefusals(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "", "Cellgate-Epoch: 5").is(201)
	r.do(t, deposit, five, key, "Cellgate-Epoch: 4").is(409, "stale_epoch").has("Cellgate-Epoch", "5")
	r.do(t, deposit, five, key, "Cellgate-Epoch: 6").is(409, "unknown_epoch")

	r.spoil(func(*msg.Reply) bool { return false })
	r.do(t, deposit, five, key, "Cellgate-Timeout-Ms: 30").is(504, "outcome_unknown")
	r.spoil(func(m *msg.Reply) bool { m.Body = []byte{0xff}; return true })
	r.do(t, deposit, five, key).is(504, "outcome_unknown")
	r.spoil(func(m *msg.Reply) bool { m.Status = msg.Overloaded; return true })
	r.do(t, "GET /v1/accounts/ada", "").is(429, "overloaded")
	r.spoil(nil)
	r.do(t, deposit, five, key).is(200, `"balance":5`).has("Idempotent-Replayed", "true")

	r.move(6, cell.Isolated, false)
	r.do(t, deposit, five, key, "Cellgate-Timeout-Ms: 30").is(503, "cell_unavailable").has("Cellgate-Site", "")
	r.move(7, cell.Isolated, true)
	r.do(t, deposit, five, key, "Cellgate-Timeout-Ms: 99999999999999999").is(503, "cell_unavailable")
}

func TestEqualHeldWritesGiveOneResultAndReplays(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.move(6, cell.Isolated, false)
	var wg sync.WaitGroup
	for i, replayed := range []string{"", "true", "true"} {
		wg.Go(func() {
			r.do(t, deposit, five, key, "Cellgate-Timeout-Ms: 60000").is(200, `"version":1`).
				has("Cellgate-Epoch", "9").has("Idempotent-Replayed", replayed)
		})
		r.awaitWaiting(t, i+1)
	}
	r.move(9, cell.Open, false)
	wg.Wait()
}

func TestAnAnswerNamesTheSiteOfAHomeThatTheGatewaysFileLacks(t *testing.T) {
	r := newRig(t, Options{})
	stores := r.live.Load().Topology().Stores()
	r.cluster.mu.Lock()
	r.cluster.routeMu.Lock()
	r.cluster.route.Home = stores[len(stores)-1].ID + 1
	r.cluster.routeMu.Unlock()
	r.cluster.spoil = func(m *msg.Reply) bool { m.SiteNumber = 2; return true }
	r.cluster.mu.Unlock()
	r.move(9, cell.Serving, false)
	answer := r.do(t, "PUT /v1/accounts/ada", "").is(201)
	if got := answer.Header.Get(headerSite); got != "b" {
		t.Errorf("Cellgate-Site is %q", got)
	}
}
