// Package loadtest is a wallet in memory, written from the API's description
// alone, against which the load generator and the checker are tested.
package loadtest

import (
	"crypto/tls"
	"encoding/json"
	"fmt"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

const epoch = "5"

type entry struct {
	Version      int    `json:"version"`
	Kind         string `json:"kind"`
	Amount       int64  `json:"amount"`
	Balance      int64  `json:"balance"`
	Key          string `json:"key"`
	Counterparty string `json:"counterparty"`
	Time         string `json:"time"`
}

type order struct {
	To     string `json:"to"`
	Amount int64  `json:"amount"`
}

type answer struct {
	status int
	body   any
}

type result struct {
	order
	answer
}

// Wallet is an http.Handler that keeps every promise.
type Wallet struct {
	*http.ServeMux

	mu      sync.Mutex
	ledgers map[string][]entry
	results map[[2]string]result
}

// NewWallet returns a wallet whose users each have a history of so many deposits.
func NewWallet(users, entries int) *Wallet {
	w := &Wallet{ServeMux: http.NewServeMux(), ledgers: map[string][]entry{}, results: map[[2]string]result{}}
	for i := range users * entries {
		w.post(fmt.Sprint("user-", i%users), "deposit", 500, fmt.Sprint("old \"", i), "")
	}
	w.HandleFunc("GET /readyz", func(http.ResponseWriter, *http.Request) {})
	w.route("PUT /v1/accounts/{id}", w.read)
	w.route("GET /v1/accounts/{id}", w.read)
	w.route("GET /v1/accounts/{id}/entries", w.page)
	w.route("POST /v1/accounts/{id}/{op}", w.write)
	w.route("GET /v1/accounts/{id}/keys/{key}", w.key)
	w.route("POST /v1/accounts/{id}/keys/{key}/cancel", w.key)
	return w
}

// Serve gives a handler a gateway in site a over HTTP, and one in site b over HTTPS.
func Serve(t testing.TB, handler http.Handler) load.Target {
	plain, secure := httptest.NewUnstartedServer(handler), httptest.NewUnstartedServer(handler)
	plain.Config.Protocols, secure.TLS = new(http.Protocols), &tls.Config{NextProtos: []string{"h2", "http/1.1"}}
	plain.Config.Protocols.SetHTTP1(true)
	plain.Config.Protocols.SetUnencryptedHTTP2(true)
	plain.Start()
	secure.StartTLS()
	t.Cleanup(plain.Close)
	t.Cleanup(secure.Close)
	transport, _ := secure.Client().Transport.(*http.Transport)
	return load.Target{
		Gateways: []load.Gateway{{URL: plain.URL, Site: "a"}, {URL: secure.URL, Site: "b"}},
		Token:    "token", TLS: transport.TLSClientConfig,
	}
}

// Refuse writes an error answer.
func Refuse(out http.ResponseWriter, status int, code string) { problem(status, code).send(out) }

func problem(status int, code string) answer { return answer{status, map[string]string{"code": code}} }

func (a answer) send(out http.ResponseWriter) {
	out.WriteHeader(a.status)
	_ = json.NewEncoder(out).Encode(a.body) // The caller may have gone.
}

func (w *Wallet) route(pattern string, handle func(id string, r *http.Request, h http.Header) answer) {
	w.HandleFunc(pattern, func(out http.ResponseWriter, r *http.Request) {
		w.mu.Lock()
		defer w.mu.Unlock()
		id, h := r.PathValue("id"), out.Header()
		h.Set("Cellgate-Cell", fmt.Sprint(cell.Of(id)))
		h.Set("Cellgate-Epoch", epoch)
		h.Set("Cellgate-Site", "a")
		if r.Method == http.MethodPut && w.ledgers[id] == nil {
			w.ledgers[id] = []entry{}
		}
		switch stamp := r.Header.Get("Cellgate-Epoch"); {
		case r.Header.Get("Authorization") != "Bearer token":
			Refuse(out, http.StatusUnauthorized, "unauthorized")
		case len(stamp) > len(epoch):
			Refuse(out, http.StatusConflict, "unknown_epoch")
		case stamp != "" && stamp != epoch:
			Refuse(out, http.StatusConflict, "stale_epoch")
		case w.ledgers[id] == nil:
			Refuse(out, http.StatusNotFound, "account_not_found")
		default:
			handle(id, r, h).send(out)
		}
	})
}

func (w *Wallet) last(id string) entry {
	if ledger := w.ledgers[id]; len(ledger) > 0 {
		return ledger[len(ledger)-1]
	}
	return entry{}
}

func (w *Wallet) post(id, kind string, amount int64, key, counterparty string) entry {
	last := w.last(id)
	e := entry{last.Version + 1, kind, amount, last.Balance + amount, key, counterparty, time.Now().Format(time.RFC3339Nano)}
	w.ledgers[id] = append(w.ledgers[id], e)
	return e
}

func (w *Wallet) read(id string, _ *http.Request, _ http.Header) answer {
	return answer{http.StatusOK, map[string]any{"id": id, "balance": w.last(id).Balance, "version": w.last(id).Version}}
}

func (w *Wallet) page(id string, r *http.Request, _ http.Header) answer {
	ledger := w.ledgers[id]
	if before, err := strconv.Atoi(r.FormValue("before")); err == nil {
		ledger = ledger[:min(before-1, len(ledger))]
	}
	limit, _ := strconv.Atoi(r.FormValue("limit"))
	page := slices.Clone(ledger[max(0, len(ledger)-limit):])
	slices.Reverse(page)
	return answer{http.StatusOK, map[string]any{"entries": page}}
}

func (w *Wallet) write(id string, r *http.Request, h http.Header) answer {
	var o order
	if json.NewDecoder(r.Body).Decode(&o) != nil || o.To == id {
		return problem(http.StatusBadRequest, "invalid_request")
	}
	key := r.Header.Get("Idempotency-Key")
	first, used := w.results[[2]string{id, key}]
	switch {
	case !used:
		first = result{o, w.apply(id, r.PathValue("op"), key, o)}
		w.results[[2]string{id, key}] = first
	case first.order == order{}:
		// It was cancelled.
	case first.order != o:
		return problem(http.StatusUnprocessableEntity, "key_reused")
	default:
		h.Set("Idempotent-Replayed", "true")
	}
	return first.answer
}

func (w *Wallet) key(id string, r *http.Request, _ http.Header) answer {
	key := r.PathValue("key")
	first, used := w.results[[2]string{id, key}]
	switch {
	case !used && r.Method == http.MethodGet:
		return problem(http.StatusNotFound, "key_not_found")
	case first.order == order{}:
		w.results[[2]string{id, key}] = result{answer: problem(http.StatusUnprocessableEntity, "key_cancelled")}
		return answer{http.StatusOK, map[string]any{"key": key, "status": "cancelled"}}
	case first.status == http.StatusOK:
		return answer{http.StatusOK, map[string]any{"key": key, "status": "applied", "entry": first.body}}
	}
	return answer{http.StatusOK, map[string]any{"key": key, "status": "declined", "code": "insufficient_funds"}}
}

func (w *Wallet) apply(id, op, key string, o order) answer {
	switch {
	case op == "deposits":
		return answer{http.StatusOK, w.post(id, "deposit", o.Amount, key, "")}
	case w.last(id).Balance < o.Amount:
		return problem(http.StatusUnprocessableEntity, "insufficient_funds")
	case op == "withdrawals":
		return answer{http.StatusOK, w.post(id, "withdrawal", -o.Amount, key, "")}
	}
	debit := w.post(id, "transfer_out", -o.Amount, key, o.To)
	if w.ledgers[o.To] == nil {
		w.post(id, "transfer_return", o.Amount, key, o.To)
	} else {
		w.post(o.To, "transfer_in", o.Amount, key, id)
	}
	return answer{http.StatusOK, debit}
}
