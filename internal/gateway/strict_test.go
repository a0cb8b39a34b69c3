package gateway

import (
	"io"
	"maps"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const period = "?from=2027-01-01T00:00:00Z&until=2027-02-01T00:00:00Z"

// withQuery adds to the query of a sample.
func withQuery(line, query string) string {
	if strings.Contains(line, "?") {
		return line + "&" + query
	}
	return line + "?" + query
}

// sample is a valid request to an endpoint.
func (r *rig) sample(e *endpoint) (line, body string, headers []string) {
	line = e.Method + " " + strings.NewReplacer("{id}", "ada", "{key}", "k", "{name}", "p").Replace(e.Path)
	switch strings.TrimPrefix(e.Name, "pocket_") {
	case "deposit", "withdrawal", "adjust":
		body = five
	case "transfer":
		body = `{"to":"bob","amount":5}`
	case "payment":
		body = `{"legs":[{"to":"bob","amount":5}]}`
	case "import":
		body = `{"accounts":[{"id":"ada","balance":5}]}`
	case "hold":
		body = `{"amount":5,"seconds":5}`
	case "policy":
		body = `{"daily_limit":5}`
	case "move":
		body = `{"from":"","to":"p","amount":5}`
	case "status":
		body = `{"status":"open"}`
	case "name_currency":
		body = `{"currency":"KES"}`
	case "events":
		line += "?after=now"
	case "statement":
		line += period
	}
	if e.Admin {
		return line, body, []string{"Authorization: Bearer " + r.admin}
	}
	return line, body, []string{key}
}

func TestNoPartOfARequestIsIgnored(t *testing.T) {
	r := newRig(t, Options{})
	for _, e := range walletAPI.endpoints {
		line, body, headers := r.sample(&e)
		refused := []string{
			`If-None-Match: *`, "If-Unmodified-Since: Tue, 05 Jan 2027 13:04:05 GMT", "If-Modified-Since: Tue, 05 Jan 2027 13:04:05 GMT",
			`If-Range: "1"`, `If: (["1"])`, "Range: items=0-4", "Content-Range: bytes 0-11/24", "Content-Encoding: gzip", "Expect: 202-accepted",
			"X-Http-Method-Override: GET", "Cellgate-Epoc: 4", "Cellgate-Site: b", "Cellgate_epoch: 4", `If-Match: W/"1"`, `If-Match: "1", "2"`,
			"If-Match: ", "Cellgate-Account: bob", "Cellgate-Account: ", "Cellgate-Key: other",
		}
		if e.Kind != cellgate.KeyedWrite {
			refused = append(refused, `If-Match: "0"`)
		}
		if !e.needsCell() {
			refused = append(refused, "Cellgate-Epoch: 5")
		}
		for _, header := range refused {
			name, _, _ := strings.Cut(header, ":")
			r.do(t, line, body, append(headers, header)...).is(400, "invalid_request", name)
		}
		if e.token == "" {
			continue
		}
		for _, query := range []string{"dry_run=true", "dry_run", "since=2027-01-01&to=2027-02-01", "befor=2", "Limit=2", "limit[]=2"} {
			name, _, _ := strings.Cut(query, "=")
			r.do(t, withQuery(line, query), body, headers...).is(400, name+" is not a parameter")
		}
		if body == "" {
			r.do(t, line, `{"limit":5}`, headers...).is(400, "limit is not a field")
		}
	}
	r.do(t, "GET /v1/accounts/ada/entries?limit=2&kind=deposit", "").is(400, "kind")
	r.do(t, "GET /v1/accounts/ada?limit=2", "").is(400, "limit")
	r.do(t, "PUT /v1/accounts/ada#2", "").is(400, "%23")
	r.do(t, deposit, five, key, "Authorization: Bearer "+r.wallet, "Authorization: Bearer x").is(400, "Authorization")
	r.dial(t, strings.Replace(r.head(len(five)), "Host:", "if-none-MATCH: *\r\nHost:", 1)+five).answer().is(400, "If-None-Match")
	if n := r.attempts(); n != 0 {
		t.Errorf("%d such requests reached a store", n)
	}
}

func TestWhatClientsAndProxiesAddIsAccepted(t *testing.T) {
	r := newRig(t, Options{})
	for _, e := range walletAPI.endpoints {
		line, body, headers := r.sample(&e)
		headers = append(headers, "X-Forwarded-For: 192.0.2.1", "Via: 1.1 proxy", "Traceparent: 00-1-2-01", "Cookie: a=b", "Cache-Control: no-cache",
			"Accept: */*", "Content-Type: application/x-www-form-urlencoded", "Content-Encoding: identity", "Cellgate-Timeout-Ms: 9000")
		if got := r.do(t, withQuery(line, ""), body, headers...); got.StatusCode == http.StatusBadRequest {
			t.Errorf("%s got %s", line, got.body)
		}
	}
	r.do(t, "GET /readyz?nocache=1", "").is(200)
}

func TestDoubtfulFramingIsRefusedAndCloses(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	payment := r.head(len(five)) + five
	chunks := "c\r\n" + five + "\r\n0\r\n"
	for request, detail := range map[string]string{
		strings.Replace(r.chunked(), key+"\r\n", "", 1) + chunks + key + "\r\n\r\n":                   "Idempotency-Key",
		r.chunked() + chunks + "If-Match: \"9\"\r\n\r\n":                                              "If-Match",
		r.chunked() + chunks + "Cellgate-Epoch: 4\r\n\r\n":                                            "Cellgate-Epoch",
		strings.Replace(r.chunked(), "chunked", "identity", 1):                                        "Transfer-Encoding",
		strings.Replace(payment, "Host:", "Transfer-Encoding: identity\r\nHost:", 1):                  "Transfer-Encoding",
		"GET /healthz HTTP/1.1\r\nHost: x\r\ntransfer-encoding:IDENTITY\r\n\r\n":                      "Transfer-Encoding",
		"POST /nowhere HTTP/1.1\r\nHost: x\r\nTransfer-Encoding:\r\n identity\r\nAccept: */*\r\n\r\n": "",
	} {
		c := r.dial(t, request+payment)
		if !c.answer().is(400, detail).Close {
			t.Errorf("%q leaves the connection open", request)
		} else if rest := must(io.ReadAll(c.reader)); len(rest) > 0 {
			t.Errorf("after %q came %q", request, rest)
		}
	}
	r.do(t, "GET /v1/accounts/ada", "").is(200, `"version":0`)
}

func TestRepeatedNamesCatchARewrittenPath(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, "PUT /v1/accounts/ada", "", "Cellgate-Account: ada").is(201)
	r.do(t, "PUT /v1/accounts/x%2F..%2F%C3%A9", "", "Cellgate-Account: x/../%c3%a9").is(201)
	r.do(t, deposit, five, key, "Cellgate-Account: x%2F..%2Fada").is(400, "Cellgate-Account")
	r.do(t, "POST /v1/accounts/ada/keys/k/cancel", "", "Cellgate-Account: ada", "Cellgate-Key: x%2F..%2Fk").is(400, "Cellgate-Key")
	r.do(t, deposit, five, key, "Cellgate-Account: ada").is(200, `"version":1`)
}

func TestIfMatch(t *testing.T) {
	r := newRig(t, Options{})
	r.do(t, deposit, five, key, "If-Match: *").is(404)
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.do(t, deposit, five, key, `If-Match: "0"`).is(200).has("Idempotent-Replayed", "")
	r.do(t, deposit, five, key, `If-Match: "0"`).is(200, `"version":1`).has("Idempotent-Replayed", "true")
	r.do(t, deposit, five, "Idempotency-Key: stale", `If-Match: "0"`).is(412, "precondition_failed").has("Idempotent-Replayed", "")
	r.do(t, deposit, five, "Idempotency-Key: stale", `If-Match: "1"`).is(412).has("Idempotent-Replayed", "true")
	r.do(t, "GET /v1/accounts/ada/keys/stale", "").is(200, `{"key":"stale","status":"declined","code":"precondition_failed"}`)
	r.do(t, deposit, five, "Idempotency-Key: bare", "If-Match: 1").is(200, `"version":2`)
	r.do(t, deposit, five, "Idempotency-Key: any", "If-Match: *").is(200, `"version":3`)
}

func TestKeyLookupAndCancel(t *testing.T) {
	r := newRig(t, Options{})
	const lookUp, cancel = "GET /v1/accounts/ada/keys/", "POST /v1/accounts/ada/keys/"
	r.do(t, lookUp+"a%2Fb", "").is(404, "key_not_found", "so far")
	r.do(t, cancel+"a%2Fb/cancel", "").is(200, `{"key":"a/b","status":"cancelled"}`).has("Cellgate-Epoch", "5")
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.do(t, deposit, five, "Idempotency-Key: a/b").is(422, "key_cancelled")
	r.do(t, lookUp+"a%2Fb", "").is(200, `{"key":"a/b","status":"cancelled"}`)
	r.do(t, "GET /v1/accounts/ada/transfers/t", "").is(404, "transfer_not_found", "so far")

	r.spoil(func(*msg.Reply) bool { return false })
	r.do(t, deposit, five, key, "Cellgate-Timeout-Ms: 30").is(504)
	r.do(t, cancel+"other/cancel", "", "Cellgate-Timeout-Ms: 30").is(504)
	r.spoil(nil)
	entry := r.do(t, deposit, five, key).is(200).body
	r.do(t, "POST /v1/accounts/ada/transfers", `{"to":"bob","amount":6}`, "Idempotency-Key: t").is(422)
	for key, want := range map[string]string{
		"k": `{"key":"k","status":"applied","entry":` + entry + "}",
		"t": `{"key":"t","status":"declined","code":"insufficient_funds"}`,
	} {
		r.do(t, lookUp+key, "").is(200, want)
		r.do(t, cancel+key+"/cancel", "{}", "Idempotency-Key: added by a library").is(200, want)
	}
	r.do(t, cancel+"%FF/cancel", "").is(400, `"detail":"key `)
	r.do(t, cancel+"k/cancel/x", "").is(404, `"not_found"`)
}

// Code generators make one type of each component's name, whatever its section.
func TestSpecNamesEachComponentOnce(t *testing.T) {
	c, seen := spec().Components, map[string]bool{}
	for _, names := range [][]string{namesOf(c.Schemas), namesOf(c.Parameters), namesOf(c.Headers), namesOf(c.RequestBodies), namesOf(c.Responses)} {
		for _, name := range names {
			if seen[name] {
				t.Errorf("two components are named %s", name)
			}
			seen[name] = true
		}
	}
}

func namesOf[T any](components map[string]T) []string { return slices.Collect(maps.Keys(components)) }
