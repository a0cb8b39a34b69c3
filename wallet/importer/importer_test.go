package importer

import (
	"cmp"
	"encoding/json"
	"errors"
	"net/http"
	"net/http/httptest"
	"reflect"
	"sync"
	"testing"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/wallet"
)

// gateway runs import requests on real wallets, held in memory.
type gateway struct {
	t  *testing.T
	mu sync.Mutex
	// state holds every cell's accounts.
	state kv.Memory
	// loseEvery, if set, loses the answer to every so many requests.
	requests, loseEvery int
}

func startGateway(t *testing.T, loseEvery int) (*gateway, Target) {
	g := &gateway{t: t, state: kv.Memory{}, loseEvery: loseEvery}
	server := httptest.NewServer(g)
	t.Cleanup(server.Close)
	return g, Target{Gateways: []string{server.URL}, Token: "admin"}
}

func (g *gateway) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	if r.Header.Get("Authorization") != "Bearer admin" {
		http.Error(w, `{"code":"unauthorized"}`, http.StatusUnauthorized)
		return
	}
	c := wallet.Command{Op: wallet.OpImport}
	readErr := json.NewDecoder(r.Body).Decode(&c)
	g.mu.Lock()
	defer g.mu.Unlock()
	m, _ := wallet.Open(c.Cell(), kv.Memory{})
	answer, err := m.Execute(g.state, replica.Stamp{}, c.Encode(nil))
	var result wallet.Result
	if err = cmp.Or(readErr, err, result.Decode(answer)); err != nil || result.Code != wallet.OK {
		g.t.Errorf("import gave %v, %+v", err, result)
	}
	if g.requests++; g.loseEvery > 0 && g.requests%g.loseEvery == 0 {
		http.Error(w, `{"code":"outcome_unknown"}`, http.StatusGatewayTimeout)
		return
	}
	_ = json.NewEncoder(w).Encode(result.Imported)
}

func TestImportIsSafeToRunAgain(t *testing.T) {
	_, target := startGateway(t, 0)
	for _, run := range []struct {
		text string
		want Summary
	}{
		{plain, Summary{Opened: 2}},
		{plain, Summary{Existing: 2}},
		{"id,balance\nnew,1\nzoë,5\n", Summary{Opened: 1, Conflicts: Problems{1, []Problem{{3, `account "zoë" was opened earlier with balance 1234567, not 5`}}}}},
	} {
		got, err := read(t, run.text, Options{}).Send(t.Context(), target, nil)
		if err != nil || !reflect.DeepEqual(got, run.want) {
			t.Errorf("got %+v, %v; want %+v", got, err, run.want)
		}
	}
}

func TestOneBadRowStopsEverything(t *testing.T) {
	g, target := startGateway(t, 0)
	if _, err := read(t, manyRows(5000)+"user-1,2\n", Options{}).Send(t.Context(), target, nil); err == nil || g.requests > 0 {
		t.Errorf("got %v after %d requests", err, g.requests)
	}
}

func TestLostAnswersOpenNothingTwice(t *testing.T) {
	// Most rows are in one cell, so that it takes several batches.
	const rows = 3500
	g, target := startGateway(t, 5)
	var done int64
	got, err := Accounts(t.Context(), target, func(yield func(string, int64) bool) {
		for i, n := 0, 0; n < rows; i++ {
			if id := wallet.SeedAccount(i); i < 200 || cell.Of(id) == 0 {
				if n++; !yield(id, 7) {
					return
				}
			}
		}
	}, func(n int64) { done = n })
	if err != nil || got.Opened+got.Existing != rows || got.Existing == 0 || done != rows {
		t.Fatalf("got %+v, %v, with progress at %d", got, err, done)
	}
	totals, err := wallet.Audit(0, g.state)
	if err != nil || totals.Entries != rows || totals.Balances != wallet.MoneyOf(7*rows) {
		t.Errorf("the wallets hold %d entries and %v: %v", totals.Entries, totals.Balances, err)
	}
}

func TestRefusalEndsTheImport(t *testing.T) {
	_, target := startGateway(t, 0)
	target.Token = "wrong"
	if _, err := read(t, manyRows(1000), Options{}).Send(t.Context(), target, nil); !errors.Is(err, client.ErrUnauthorized) {
		t.Errorf("got %v", err)
	}
}
