package gateway

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/wallet/service"
)

const ada = "/v1/accounts/ada"

func TestPoliciesPocketsAndAdjustmentsWaitForTheNextVersion(t *testing.T) {
	r := newRig(t, Options{})
	r.finalized.Store(uint32(cellgate.V1))
	r.do(t, "PUT "+ada, "").is(201)
	before := r.writesRun()
	for _, e := range walletAPI.endpoints {
		if strings.HasPrefix(e.Name, "pocket") || slices.Contains([]string{"policy", "adjust", "move", "payment", "payment_status"}, e.Name) {
			line, body, headers := r.sample(&e)
			r.do(t, line, body, headers...).is(409, "not_finalized")
		}
	}
	for _, terms := range []string{`"force":true`, `"hold":"h","final":false`, `"pocket":"p"`} {
		r.do(t, "POST "+ada+"/transfers", `{"to":"bob","amount":1,`+terms+`}`, key).is(409, "not_finalized")
	}
	if r.writesRun() != before {
		t.Error("a refused write has run")
	}
	r.do(t, "POST "+ada+"/transfers", `{"to":"bob","amount":1,"force":false,"final":true}`, key).is(422, "insufficient_funds")

	const status = "POST " + ada + "/status"
	first := r.do(t, status, `{"status":"frozen"}`, "Idempotency-Key: s").is(200, `"available":0}`).body
	r.finalized.Store(uint32(cellgate.V2))
	r.do(t, status, `{"status":"frozen"}`, "Idempotency-Key: s").is(200, first)
}

func TestCreditForceAndExchangeNeedTheirOwnScopes(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT "+ada, "").is(201)
	r.do(t, "PUT "+ada+"/pockets/usd", `{"currency":"USD"}`).is(201, `"pocket":"usd"`)
	r.do(t, deposit, `{"amount":100}`, key).is(200)
	for i, c := range []struct{ path, body, scopes string }{
		{"/moves", `{"from":"","to":"usd","amount":1,"to_amount":2}`, "pay exchange"},
		{"/withdrawals", `{"amount":1,"force":true}`, "pay overdraw"},
		{"/pockets/usd/transfers", `{"to":"bob","amount":9,"force":true,"override":true}`, "pay overdraw manage"},
		{"/policy", `{"credit_limit":1}`, "manage overdraw"},
		{"/policy", `{"credit_limit":0,"daily_limit":null}`, "manage"},
	} {
		send := func(name string, scopes []string) response {
			token := r.grant(config.NamedToken{Name: config.TokenKind(fmt.Sprint(name, i)), Scopes: scopes})
			return r.do(t, "POST "+ada+c.path, c.body, token, fmt.Sprint("Idempotency-Key: k", i))
		}
		for _, lacking := range strings.Fields(c.scopes) {
			send("no-"+lacking, slices.DeleteFunc(service.App.Scopes(), func(s string) bool { return s == lacking })).is(403, lacking)
		}
		send("all", strings.Fields(c.scopes)).is(200)
	}
}

func TestBadPoliciesPocketsAndAdjustmentsNameTheirFault(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT "+ada, "").is(201)
	r.do(t, "PUT "+ada+"/pockets/p", "").is(201)
	r.do(t, "PUT "+ada+"/pockets/usd", `{"currency":"USD"}`).is(201)
	r.do(t, deposit, five, "Idempotency-Key: d").is(200)
	for _, c := range [][3]string{
		{"/policy", `{}`, "credit_limit or daily_limit is required"}, {"/policy", `{"credit_limit":-1}`, "credit_limit"},
		{"/policy", `{"daily_limit":1000000000000001}`, "daily_limit"}, {"/policy", `{"daily_limit":"5"}`, "daily_limit"},
		{"/holds/h/adjust", `{}`, "amount or seconds"}, {"/holds/h/adjust", `{"amount":0}`, "amount"}, {"/holds/h/adjust", `{"seconds":2678401}`, "seconds"},
		{"/holds//adjust", five, ""}, {"/withdrawals", `{"amount":1,"final":false}`, "final"}, {"/withdrawals", `{"amount":1,"force":null}`, "force"},
		{"/deposits", `{"amount":1,"force":true}`, "force"}, {"/transfers", `{"to":"bob","amount":1,"pocket":null}`, "pocket"},
		{"/transfers", `{"to":"bob\u001ep","amount":1}`, "to"}, {"%1Ep/deposits", five, "id"},
		{"/pockets//deposits", five, "pocket"}, {"/pockets/%2E%2E/deposits", five, "pocket"}, {"/pockets/a%2Fb/deposits", five, "pocket"},
		{"/moves", `{"to":"p","amount":1}`, "from"}, {"/moves", `{"from":"p","to":"p","amount":1}`, "differ"},
		{"/moves", `{"from":"","to":"p","amount":1,"to_amount":1}`, "to_amount is only"}, {"/moves", `{"from":"","to":"usd","amount":1}`, "to_amount is required"},
	} {
		r.do(t, "POST "+ada+c[0], c[1], key).is(400, c[2])
	}
	r.do(t, "GET "+ada+"/keys/k", "").is(404)
	r.do(t, "POST "+ada+"/moves", `{"from":"","to":"none","amount":1}`, key).is(404, "account_not_found")
	r.do(t, "POST "+ada+"/moves", `{"from":"","to":"p","amount":2}`, key).is(200, `"kind":"move_out","amount":-2`, `"counterparty":"ada","counterparty_pocket":"p"`)
	r.do(t, "GET "+ada+"/pockets", "").is(200, `[{"id":"ada","balance":3,`, `{"id":"ada","pocket":"p","balance":2,`)
}
