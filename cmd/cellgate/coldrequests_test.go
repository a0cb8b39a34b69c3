package main

import (
	"errors"
	"fmt"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// distantBucket starts a real server behind a proxy, which adds 30 ms to each call, or answers none while hangs is set.
func distantBucket(t *testing.T, hangs *atomic.Bool) string {
	direct := s3test.Start(t)("history")
	u, err := url.Parse(direct)
	noError(t, err)
	endpoint, err := url.Parse(u.Query().Get("endpoint"))
	noError(t, err)
	proxy := &httputil.ReverseProxy{
		Rewrite:      func(r *httputil.ProxyRequest) { r.Out.URL.Scheme, r.Out.URL.Host = endpoint.Scheme, endpoint.Host },
		ErrorHandler: func(w http.ResponseWriter, _ *http.Request, _ error) { w.WriteHeader(http.StatusBadGateway) },
	}
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		for waits := true; waits && t.Context().Err() == nil; waits = hangs.Load() {
			time.Sleep(30 * time.Millisecond)
		}
		proxy.ServeHTTP(w, r)
	}))
	t.Cleanup(server.Close)
	return strings.Replace(direct, endpoint.String(), server.URL, 1)
}

func TestEveryKindOfRequestReachesColdHistoryInABucket(t *testing.T) {
	long.Test(t)
	var hangs atomic.Bool
	bucket, ctx := distantBucket(t, &hangs), t.Context()
	l := labtest.Up(t, lab.Options{})
	info, err := l.Info()
	noError(t, err)
	wallet, err := client.New(client.Config{Gateways: []string{info.Gateways()[0].URL}, Token: info.Token, RetryFor: -1})
	noError(t, err)
	defer wallet.Close()
	show := func(answer any, err error) (string, error) { return fmt.Sprintf("%+v", answer), err }
	done := func(answer string, err error) string {
		t.Helper()
		noError(t, err)
		return answer
	}

	done(show(wallet.Open(ctx, "ann")))
	done(show(wallet.Open(ctx, "shop")))
	var paying sync.WaitGroup
	for i := range 60 {
		paying.Go(func() { _, _ = wallet.Deposit(ctx, "ann", 10, client.WithKey(fmt.Sprint("in-", i))) }) // A replay below would show a failure.
	}
	paying.Wait()
	middle := time.Now()
	_, _, err = wallet.TransferAndWait(ctx, "ann", "shop", 100, client.WithKey("order"))
	noError(t, err)
	done(show(wallet.PlaceHold(ctx, "ann", 5, time.Hour, client.WithKey("hold"))))
	done(show(wallet.Release(ctx, "ann", "hold")))
	requests := map[string]func() (string, error){
		"a page":      func() (string, error) { return show(wallet.Entries(ctx, "ann", client.Page{Limit: 50, Before: 60})) },
		"a statement": func() (string, error) { return show(wallet.Statement(ctx, "ann", time.Unix(1, 0), middle)) },
		"a replay":    func() (string, error) { return show(wallet.Deposit(ctx, "ann", 10, client.WithKey("in-7"))) },
		"a lookup":    func() (string, error) { return show(wallet.LookUp(ctx, "ann", "in-8")) },
		"a cancel":    func() (string, error) { return show(wallet.Cancel(ctx, "ann", "in-9")) },
		"a status":    func() (string, error) { return show(wallet.TransferStatus(ctx, "ann", "order")) },
		"a hold":      func() (string, error) { return show(wallet.Hold(ctx, "ann", "hold")) },
	}
	whileLocal := map[string]string{}
	for name, send := range requests {
		whileLocal[name] = done(send())
	}
	refund := func() (string, error) {
		return show(wallet.Transfer(ctx, "shop", "ann", 40, client.RefundOf(1), client.WithKey("refund")))
	}

	o := operator{t, l.Dir()}
	_, err = lab.Up(ctx, l.Dir(), lab.Options{HistoryLocal: time.Second, HistoryAt: []string{bucket}, Binary: labtest.Binary(t), Tethered: true})
	noError(t, err)
	o.retypes("status --json", 0, `"cold_bytes": *[1-9]`)
	time.Sleep(11 * time.Second) // Until then a home may answer a replay from its memory of recent writes.

	hangs.Store(true)
	var asking sync.WaitGroup
	requests["a refund"] = refund
	for name, send := range requests {
		asking.Go(func() {
			if got, err := send(); !errors.Is(err, client.ErrHistoryUnavailable) || !errors.Is(err, client.ErrNotApplied) {
				t.Errorf("with no place, %s gets %s, %v", name, got, err)
			}
		})
	}
	done(show(wallet.Deposit(ctx, "ann", 1)))
	_, _, err = wallet.TransferAndWait(ctx, "ann", "shop", 1)
	noError(t, err)
	done(show(wallet.Account(ctx, "shop")))
	asking.Wait()
	delete(requests, "a refund")
	o.retypes("status --check", 0, "")
	o.retypes("status", 0, "history_place_down")

	hangs.Store(false)
	for deadline := time.Now().Add(time.Minute); time.Now().Before(deadline); time.Sleep(100 * time.Millisecond) {
		if _, refused := refund(); !errors.Is(refused, client.ErrHistoryUnavailable) {
			break
		}
	}
	done(refund())
	for name, send := range requests {
		got, err := send()
		for deadline := time.Now().Add(time.Minute); errors.Is(err, client.ErrHistoryUnavailable) && time.Now().Before(deadline); got, err = send() {
			time.Sleep(100 * time.Millisecond)
		}
		if err != nil || got != whileLocal[name] {
			t.Errorf("%s gets %s, %v, and got %s", name, got, err, whileLocal[name])
		}
	}
	if shop, err := wallet.Account(ctx, "shop"); err != nil || shop.Balance != 61 {
		t.Errorf("the shop has %+v, %v", shop, err)
	}
}
