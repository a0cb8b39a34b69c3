package wallet_test

import (
	"context"
	"encoding/json"
	"io"
	"net/http"
	"net/http/httptest"
	"strconv"
	"strings"
	"sync"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/codec/jsonbody"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/resend"
	"github.com/ferrowise/cellgate/wallet/service"
)

// tenantOf puts each named token in a tenant of the same name.
func tenantOf(token string) (string, error) {
	if token == "wallet" || token == "admin" {
		return "", nil
	}
	return token, nil
}

func init() {
	wallet.ResendAfter = func(restore, file string, cluster func(wallet.Command) *wallet.Result, ends map[cellgate.Cell]time.Time) (findings []wallet.Finding, writes int, _ error) {
		log := &resend.Log{TenantOf: tenantOf, Payer: func(tenant, _ string) string { return tenant }}
		if err := log.Read("requests", strings.NewReader(file)); err != nil {
			return nil, 0, err
		}
		var mu sync.Mutex
		inTurn := func(c wallet.Command) *wallet.Result {
			mu.Lock()
			defer mu.Unlock()
			return cluster(c)
		}
		g := gateway{http.NewServeMux()}
		for _, e := range service.App.Endpoints {
			g.HandleFunc(e.Method+" "+e.Path, func(w http.ResponseWriter, r *http.Request) { serve(w, r, e, inTurn) })
		}
		endedAt := func(_ context.Context, account string) (time.Time, error) { return ends[cellgate.CellOf(account)], nil }
		report, err := log.Send(context.Background(), resend.Target{Restore: restore, EndedAt: endedAt, Client: func(token string) *client.Client {
			c, _ := client.New(client.Config{Gateways: []string{"http://gateway"}, Token: token, Transport: g, RetryFor: -1}) // These are valid.
			return c
		}})
		for _, f := range report.Findings {
			findings = append(findings, wallet.Finding{Kind: string(f.Kind), Account: f.Account, Pocket: f.Pocket, Detail: f.Detail, Amount: f.Amount})
		}
		return findings, report.Sent + report.Cancelled, err
	}
}

// gateway serves the wallet's endpoints with no socket.
type gateway struct{ *http.ServeMux }

func (g gateway) RoundTrip(r *http.Request) (*http.Response, error) {
	w := httptest.NewRecorder()
	g.ServeHTTP(w, r)
	return w.Result(), nil
}

func serve(w http.ResponseWriter, r *http.Request, e cellgate.Endpoint, cluster func(wallet.Command) *wallet.Result) {
	var c wallet.Command
	text, _ := io.ReadAll(r.Body)
	body := e.Parse(request{r, text}).Body
	if err := c.Decode(body); err != nil {
		panic(err)
	}
	result := cluster(c)
	if result == nil {
		w.WriteHeader(http.StatusBadGateway)
		return
	}
	answer, err := e.Render(nil, cellgate.Reply{Command: body, Result: result.Encode(nil)})
	if err != nil {
		panic(err)
	}
	if p := answer.Problem; p != nil {
		w.WriteHeader(p.Status)
		answer.Body, _ = json.Marshal(p)
	}
	_, _ = w.Write(answer.Body)
}

type request struct {
	*http.Request
	body []byte
}

func (r request) Path(name string) string    { return r.PathValue(name) }
func (r request) HasBody() bool              { return len(r.body) > 0 }
func (request) Fail(format string, _ ...any) { panic(format) }

func (r request) Query(name string) ([]byte, bool) {
	return []byte(r.URL.Query().Get(name)), r.URL.Query().Has(name)
}

func (r request) QueryNumber(name string) (uint64, bool) {
	n, err := strconv.ParseUint(r.URL.Query().Get(name), 10, 64)
	return n, err == nil
}

func (r request) Header(name string) ([]byte, bool) {
	value := r.Request.Header.Get(name)
	return []byte(value), value != ""
}

func (r request) JSON(v any) {
	if err := jsonbody.Decode(r.body, v); err != nil {
		panic(err)
	}
}

func (r request) Caller() cellgate.Caller {
	name := strings.TrimPrefix(r.Request.Header.Get("Authorization"), "Bearer ")
	tenant, _ := tenantOf(name)
	return cellgate.Caller{Name: name, Tenant: tenant}
}
