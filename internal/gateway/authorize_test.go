package gateway

import (
	"crypto/sha256"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/wallet/service"
)

func TestANamedTokenDoesOnlyWhatItsScopesAllow(t *testing.T) {
	r := newRig(t, Options{})
	cfg := r.config().Clone()
	for _, scope := range append(service.App.Scopes(), "pay+manage") {
		cfg.NamedTokens = append(cfg.NamedTokens, config.NamedToken{
			Name: config.TokenKind(scope), Scopes: strings.Split(scope, "+"), Hashes: []config.Hash{sha256.Sum256([]byte("token-" + scope))},
		})
	}
	r.live.Store(cfg)
	r.do(t, "PUT /v1/accounts/cy", "").is(201)
	r.do(t, "PUT /v1/accounts/cy/pockets/q", "").is(201)
	const inPocket = "/v1/accounts/cy/pockets/p"
	for _, path := range []string{"/v1/accounts/ada", inPocket} {
		r.do(t, "PUT "+path, "").is(201)
		r.do(t, "POST "+path+"/deposits", `{"amount":100}`, "Idempotency-Key: first").is(200)
		r.do(t, "POST "+path+"/transfers", `{"to":"bob","amount":10}`, "Idempotency-Key: sent").is(200)
		r.do(t, "POST "+path+"/holds", `{"amount":10,"seconds":900}`, "Idempotency-Key: held").is(200)
		r.do(t, "POST "+path+"/payments", `{"legs":[{"to":"bob","amount":1}]}`, "Idempotency-Key: paid").is(200)
	}

	requests := []struct{ line, body, scopes string }{
		{"GET /v1/accounts/ada", "", "read"},
		{"GET /v1/accounts/ada/entries", "", "read"},
		{"GET /v1/accounts/ada/transfers/sent", "", "read pay"},
		{"GET /v1/accounts/ada/keys/first", "", "read pay create-money manage"},
		{"PUT /v1/accounts/ada", "", "pay create-money"},
		{"POST /v1/accounts/ada/keys/unused/cancel", "", "pay create-money manage"},
		{"POST /v1/accounts/ada/transfers", `{"to":"bob","amount":1}`, "pay"},
		{"POST /v1/accounts/ada/withdrawals", `{"amount":2}`, "pay"},
		{"POST /v1/accounts/ada/deposits", `{"amount":1000}`, "create-money"},
		{"POST /v1/accounts/ada/holds", `{"amount":1,"seconds":9}`, "pay"},
		{"POST /v1/accounts/ada/payments", `{"legs":[{"to":"bob","amount":1}]}`, "pay"},
		{"GET /v1/accounts/ada/payments/paid", "", "read pay"},
		{"GET /v1/accounts/ada/holds", "", "read pay"},
		{"GET /v1/accounts/ada/holds/held", "", "read pay"},
		{"POST /v1/accounts/ada/holds/held/adjust", `{"amount":9}`, "pay"},
		{"POST /v1/accounts/ada/policy", `{"daily_limit":9999}`, "manage"},
		{"GET /v1/accounts/cy/pockets", "", "read"},
		{"POST /v1/accounts/cy/moves", `{"from":"p","to":"q","amount":1}`, "pay"},
		{"POST /v1/accounts/ada/holds/held/release", "", "pay"},
		{"POST /v1/accounts/ada/status", `{"status":"open"}`, "manage"},
		{"GET /v1/accounts/ada/statement" + period, "", "read"},
		{"PUT /v1/admin/currency", `{"currency":"KES"}`, ""},
		{"GET /v1/admin/currency", "", ""},
		{"POST /v1/admin/import", `{"accounts":[{"id":"eve","balance":5}]}`, ""},
	}
	for _, req := range requests {
		if line := strings.Replace(req.line, "/v1/accounts/ada", inPocket, 1); line != req.line {
			req.line = line
			requests = append(requests, req)
		}
	}
	if len(requests) != len(service.App.Endpoints) {
		t.Errorf("%d of the wallet's %d endpoints are tried", len(requests), len(service.App.Endpoints))
	}
	for i, req := range requests {
		method, target, _ := strings.Cut(req.line, " ")
		path := splitPath([]byte(strings.TrimSuffix(target, period)))
		documented, _ := spec().Paths.Value(walletAPI.find(&path, []byte(method)).Path).GetOperation(method).Extensions["x-scopes"].([]any)
		if fmt.Sprint(documented) != "["+req.scopes+"]" {
			t.Errorf("openapi.yaml gives %s the scopes %v, want %s", req.line, documented, req.scopes)
		}
		for _, scope := range []string{"read", "pay", "create-money", "manage"} {
			answer := r.do(t, req.line, req.body, "Authorization: Bearer token-"+scope, fmt.Sprint("Idempotency-Key: ", scope, i))
			if slices.Contains(strings.Fields(req.scopes), scope) {
				answer.is(200)
			} else {
				answer.is(403, `"forbidden"`, strings.ReplaceAll(req.scopes, " ", " or "))
			}
		}
	}
	r.do(t, "GET /v1/accounts/ada", "").is(200, `"balance":1087`)
	for scopes, status := range map[string]int{"pay": 403, "manage": 403, "pay+manage": 200} {
		r.do(t, "POST /v1/accounts/ada/withdrawals", `{"amount":1,"override":true}`, "Authorization: Bearer token-"+scopes, key).is(status)
	}
	r.do(t, "GET /v1/cells", "", "Authorization: Bearer token-pay").is(200)
}
