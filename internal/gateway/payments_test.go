package gateway

import (
	"strings"
	"testing"
)

func TestHoldsStatusesAndStatements(t *testing.T) {
	const ada = " /v1/accounts/ada"
	r := newRig(t, Options{})
	r.do(t, "PUT"+ada, `{"currency":"KES"}`).is(201, `"currency":"KES"`)
	r.do(t, "PUT"+ada, `{"currency":"USD"}`).is(409, "currency_mismatch")
	r.do(t, "PUT"+ada, `{}`).is(200, `"currency":"KES"`)
	r.do(t, deposit, `{"amount":100,"reference":"a \"b\""}`, key).is(200, `Z","reference":"a \"b\"","caller":"wallet"}`)

	const hold = `{"key":"h","amount":80,"captured":0,"status":"open","seconds_left":60}`
	r.do(t, "POST"+ada+"/holds", `{"amount":80,"seconds":60}`, "Idempotency-Key: h").is(200, hold)
	r.do(t, "GET"+ada+"/holds", "").is(200, `{"holds":[`+hold+`]}`)
	const frozen = `{"id":"ada","balance":100,"version":1,"currency":"KES","status":"frozen","held":80,"available":20,"spendable":20}`
	r.do(t, "POST"+ada+"/status", `{"status":"frozen"}`, "Idempotency-Key: s").is(200, frozen)
	r.do(t, "POST"+ada+"/withdrawals", `{"amount":1,"override":false}`, "Idempotency-Key: w").is(422, "account_frozen")
	r.do(t, "POST"+ada+"/withdrawals", `{"amount":1}`, "Idempotency-Key: w").is(422, "account_frozen").has("Idempotent-Replayed", "true")
	r.do(t, "POST"+ada+"/transfers", `{"to":"bob","amount":1,"override":true,"refund_of":9}`, "Idempotency-Key: c").is(404, "entry_not_found")
	r.do(t, "POST"+ada+"/transfers", `{"to":"bob","amount":70,"hold":"h ","override":true,"fee":{"to":"cy","amount":2}}`, "Idempotency-Key: c").
		is(200, `"hold":"h","override":true,"fee":{"to":"cy","amount":2},"caller":"wallet"}`)
	r.do(t, "POST"+ada+"/holds/h/release", "").is(200, `{"key":"h","amount":80,"captured":70,"status":"captured","seconds_left":0}`)
	r.do(t, "GET"+ada+"/holds/k", "").is(404, "hold_not_found")
	r.do(t, "GET"+ada+"/holds", "").is(200, `{"holds":[]}`)
	r.do(t, "GET"+ada+"/keys/h", "").is(200, `{"key":"h","status":"applied","hold":`+hold+`}`)
	r.do(t, "POST"+ada+"/keys/s/cancel", "").is(200, `{"key":"s","status":"applied","account":`+frozen+`}`)

	// Both entries are dated 08:00:00.5.
	r.do(t, "GET"+ada+"/statement?from=2027-01-15T11:00:00.5%2B03:00&until=2027-01-15t08:00:00.500000001z", "").
		is(200, `{"opening":{"version":0,"balance":0},"closing":{"version":2,"balance":30}}`)
	r.do(t, "GET"+ada+"/entries?after=0", "").is(200, `{"entries":[{"version":1,`)
}

func TestInvalidTermsNameTheirField(t *testing.T) {
	r := newRig(t, Options{})
	for detail, fields := range map[string][]string{
		"reference":  {`""`, `null`, `7`, `"a\u0000"`, `"` + strings.Repeat("x", 129) + `"`, `"a","reference":"a"`},
		"hold":       {`""`, `" "`, `null`, `7`, `{}`},
		"override":   {`null`, `1`, `"true"`},
		"refund_of":  {`0`, `-1`, `null`, `1.0`, `"1"`, `99999999999999999999`},
		"fee":        {`null`, `{}`, `3`, `[]`},
		"fee/to":     {`{"amount":1}`, `{"to":"bob","amount":1}`, `{"to":7,"amount":1}`},
		"fee/amount": {`{"to":"cy"}`, `{"to":"cy","amount":6}`, `{"to":"cy","amount":-1}`, `{"to":"cy","amount":1.0}`},
		"fee/rate":   {`{"to":"cy","amount":1,"rate":1}`},
	} {
		name, _, _ := strings.Cut(detail, "/")
		for _, value := range fields {
			r.do(t, "POST /v1/accounts/ada/transfers", `{"to":"bob","amount":5,"`+name+`":`+value+`}`, key).is(400, `"detail":"`+detail+" ")
		}
	}
	const day = "2027-01-02T00:00:00Z"
	for _, c := range []struct{ line, body, detail string }{
		{"PUT ", `{"currency":"kes"}`, "currency"}, {"PUT ", `{"currency":""}`, "currency"},
		{"PUT ", `{"currency":"KE"}`, "currency"}, {"PUT ", `{"currency":"ABCDEFGHIJKLM"}`, "currency"},
		{"POST /deposits", `{"amount":5,"hold":"h"}`, "hold"}, {"POST /withdrawals", `{"amount":5,"refund_of":1}`, "refund_of"},
		{"POST /holds", five, "seconds"}, {"POST /holds", `{"amount":5,"seconds":2678401}`, "seconds"}, {"POST /holds", `{"seconds":1}`, "amount"},
		{"POST /status", `{}`, "status"}, {"POST /status", `{"status":"unknown"}`, "status"},
		{"GET /entries?after=-1", "", "after"}, {"GET /statement?until=" + day, "", "from"},
		{"GET /statement?from=" + day + "&until=2027-02-30T00:00:00Z", "", "until"},
		{"GET /statement?from=" + day + "&until=2027-01-01T00:00:00Z", "", "until"},
	} {
		r.do(t, strings.Replace(c.line, " ", " /v1/accounts/ada", 1), c.body, key).is(400, `"detail":"`+c.detail+" ")
	}
	r.do(t, "POST /v1/accounts/ada/transfers", `{"to":"bob","amount":5}`, key, "Cellgate-Wait: true").is(400, "Cellgate-Wait")
	r.do(t, deposit, five, key, "Cellgate-Wait: settled").is(400, "Cellgate-Wait")
	if n := r.attempts(); n != 0 {
		t.Errorf("%d invalid requests reached a store", n)
	}
}
