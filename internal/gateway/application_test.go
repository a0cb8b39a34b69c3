package gateway

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/prometheus/client_golang/prometheus/testutil"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/appkit"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/service"
)

// oddApp answers /odd/NAME with the response of that name, and with a problem of the code NAME if there is none.
func oddApp(responses map[string]cellgate.Response) cellgate.App {
	app := service.App
	app.Final = func(result []byte) bool { panic("a bug") }
	app.Endpoints = append(app.Endpoints[:len(app.Endpoints):len(app.Endpoints)], cellgate.Endpoint{
		Name: "odd", Method: "GET", Path: "/odd/{name}", Kind: cellgate.Read,
		Parse: func(r cellgate.Request) cellgate.Command {
			switch name := r.Path("name"); name {
			case "vast":
				return cellgate.Command{Body: make([]byte, 3<<20)}
			case "endless":
				return cellgate.Command{Body: []byte(name), Items: math.MaxInt, Cost: math.MaxUint32}
			default:
				return cellgate.Command{Body: []byte(name)}
			}
		},
		Render: func(_ []byte, reply cellgate.Reply) (cellgate.Response, error) {
			if r, ok := responses[string(reply.Command)]; ok {
				return r, nil
			} else if string(reply.Command) == "error" {
				return r, (*cellgate.Problem)(nil)
			}
			return cellgate.Response{Problem: &cellgate.Problem{Status: 422, Code: string(reply.Command)}}, nil
		},
	})
	return app
}

func TestNothingThatAnApplicationReturnsStopsTheGateway(t *testing.T) {
	long.Test(t)
	r := newRigFor(t, oddApp(map[string]cellgate.Response{
		"no-status": {Problem: &cellgate.Problem{Code: "x"}},
		"fine":      {Problem: &cellgate.Problem{Status: 200, Code: "x"}},
		"continue":  {Status: 100, Body: []byte("1")},
		"negative":  {Status: -1},
		"long":      {Status: 20000},
		"result":    {Problem: &cellgate.Problem{Status: 409, Code: "x"}, Result: []byte("[1]")},
		"empty":     {Status: 204, Body: []byte("1")},
	}), Options{}, nil)
	r.do(t, "GET /odd/a%FFb", "").is(422, "a\uFFFDb")
	r.do(t, "GET /odd/"+strings.Repeat("x", 3000), "").is(422)
	for _, name := range []string{"no-status", "fine", "continue", "negative", "long", "error"} {
		r.do(t, "GET /odd/"+name, "").is(500, "internal_error")
	}
	r.do(t, "GET /odd/result", "").is(409, `"detail":"","result":[1]}`)
	r.do(t, "GET /odd/empty", "").is(204)
	r.do(t, "GET /odd/vast", "").is(413, "too_large")
	r.do(t, "GET /odd/endless", "").is(422)
	for i := range 3 * maxCodes {
		r.do(t, fmt.Sprint("GET /odd/code", i), "").is(422, fmt.Sprint("code", i))
	}
	if series := testutil.CollectAndCount(r.meters.problems); series > maxCodes+10 {
		t.Errorf("the metric has %d series", series)
	}

	// A panic in Final is no reason to give up the other requests, or the routes.
	r.do(t, "PUT /v1/accounts/ada", "").is(201)
	r.spoil(func(m *msg.Reply) bool { m.Status, m.TooLarge = msg.Overloaded, true; return true })
	r.do(t, deposit, five, key).is(413, "too_large")
	r.spoil(func(m *msg.Reply) bool { m.Status, m.DiskFull = msg.Overloaded, true; return true })
	r.do(t, deposit, five, key).is(503, "cell_unavailable")
	r.spoil(func(m *msg.Reply) bool { m.Status = msg.NoHistory; return true })
	r.do(t, deposit, five, key).is(503, "history_unavailable").has("Retry-After", "1")
}

func TestEveryApplicationIsGuardedAgainstARewrittenPath(t *testing.T) {
	app := appkit.New("cards", appkit.Read("card", "/cards/{id}", func(*appkit.Tx) (int, error) { return 0, nil }))
	a := newAPI(app)
	for header, want := range map[string]bool{"bob": true, "x%2F..%2Fbob": false} {
		r := newRequest(a, []byte("/cards/bob"), nil)
		r.headers.keep([]byte("Cellgate-Account"), []byte(header))
		if _, _, p := r.parse(&a.endpoints[0], nil); (p == nil) != want {
			t.Errorf("with the header %s, got %v", header, p)
		}
	}
}

// A store of another release may refuse a command without looking for its key.
func TestAWriteThatAStoreCannotReadIsLeftInDoubt(t *testing.T) {
	r := newRig(t, Options{})
	r.spoil(func(m *msg.Reply) bool { m.Body = (&wallet.Result{Code: wallet.Invalid}).Encode(nil); return true })
	r.do(t, deposit, five, key).is(504, "outcome_unknown")
}
