package client

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

// script is a transport that gives one answer for each attempt, and then the
// last one for ever. An answer is a status with a code, or a kind of failure.
type script struct {
	mu      sync.Mutex
	answers []string
	seen    []*http.Request
	times   []time.Time
}

func (s *script) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	answer := s.answers[min(len(s.seen), len(s.answers)-1)]
	s.seen, s.times = append(s.seen, r), append(s.times, time.Now())
	s.mu.Unlock()
	status, code, _ := strings.Cut(answer, " ")
	body := fmt.Sprintf(`{"code":%q,"version":7}`, code)
	switch answer {
	case "refused":
		return nil, &net.OpError{Op: "dial", Err: errors.New("refused")}
	case "reset":
		return nil, &net.OpError{Op: "read", Err: errors.New("reset")}
	case "silent":
		<-r.Context().Done()
		return nil, r.Context().Err()
	case "200 cut", "503 proxy":
		body = "<"
	}
	w := httptest.NewRecorder()
	if status == "429" || status == "503" {
		w.Header().Set("Retry-After", "1")
	}
	w.Code, _ = strconv.Atoi(status)
	w.Body.WriteString(body)
	return w.Result(), nil
}

func newClient(t *testing.T, transport http.RoundTripper, gateways ...string) *Client {
	t.Helper()
	c, err := New(Config{Gateways: gateways, Token: "secret", Transport: transport})
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(c.Close)
	return c
}

func scripted(t *testing.T, answers ...string) (*Client, *script) {
	s := &script{answers: answers}
	return newClient(t, s, "http://a.test", "http://b.test/"), s
}

// checkMatches checks that err matches the wanted errors, and no others.
func checkMatches(t *testing.T, err error, want ...error) {
	t.Helper()
	if (err == nil) != (len(want) == 0) {
		t.Fatalf("got %v, want %v", err, want)
	}
	for _, target := range append([]error{ErrNotApplied, ErrOutcomeUnknown, ErrOverloaded, ErrCellUnavailable, ErrAccountNotFound, ErrUnauthorized}, want...) {
		if errors.Is(err, target) != slices.Contains(want, target) {
			t.Errorf("got %v, want just %v", err, want)
		}
	}
}

func TestOutcomeOfAWrite(t *testing.T) {
	for answers, want := range map[string][]error{
		"504 outcome_unknown, reset, silent, 200 cut, 502, 429 overloaded, refused, 200": nil,
		"404 account_not_found":                       {ErrNotApplied, ErrAccountNotFound},
		"refused":                                     {ErrNotApplied},
		"refused, 429 overloaded":                     {ErrNotApplied, ErrOverloaded},
		"503 history_unavailable":                     {ErrNotApplied, ErrHistoryUnavailable},
		"503 cell_unavailable":                        {ErrNotApplied, ErrCellUnavailable},
		"504 outcome_unknown, 422 insufficient_funds": {ErrNotApplied, ErrInsufficientFunds},
		"502, 412 precondition_failed":                {ErrNotApplied, ErrPreconditionFailed},
		"504 outcome_unknown, 422 key_cancelled":      {ErrNotApplied, ErrKeyCancelled},
		"reset, 422 key_reused":                       {ErrNotApplied, ErrKeyReused},
		"504 outcome_unknown, 503 cell_unavailable":   {ErrOutcomeUnknown},
		"504 outcome_unknown, 404 account_not_found":  {ErrOutcomeUnknown},
		"reset, 401 unauthorized":                     {ErrOutcomeUnknown},
		"silent, refused":                             {ErrOutcomeUnknown},
		"503 proxy, 429 overloaded":                   {ErrOutcomeUnknown},
		"200 cut, refused":                            {ErrOutcomeUnknown},
		"500 internal":                                {ErrOutcomeUnknown},
	} {
		t.Run(answers, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, s := scripted(t, strings.Split(answers, ", ")...)
				_, err := c.Deposit(t.Context(), "ann", 5)
				checkMatches(t, err, want...)
				key := s.seen[0].Header.Get("Idempotency-Key")
				if e, ok := errors.AsType[*Error](err); key == "" || ok && (e.Key != key || e.Attempts != len(s.seen)) {
					t.Errorf("sent key %q %d times, and got %#v", key, len(s.seen), err)
				}
				for i, r := range s.seen {
					if r.Header.Get("Idempotency-Key") != key || s.times[i].Sub(s.times[0]) > defaultRetryFor {
						t.Errorf("attempt %d has another key, or is too late", i+1)
					}
				}
				if len(s.seen) < len(s.answers) {
					t.Errorf("gave up after %d attempts", len(s.seen))
				}
			})
		})
	}
}

func TestRetryWaitsWithJitterAndTakesTheNextGateway(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		waits := map[time.Duration]bool{}
		for range 10 {
			c, s := scripted(t, "429 overloaded", "200")
			for range 3 {
				_, err := c.Withdraw(t.Context(), "ann", 5)
				checkMatches(t, err)
			}
			wait := s.times[1].Sub(s.times[0])
			if waits[wait] = true; wait < time.Second || wait > 2*time.Second {
				t.Errorf("waited %v after Retry-After: 1", wait)
			}
			if s.seen[1].Host == s.seen[0].Host {
				t.Error("went back to the gateway that had just failed")
			}
			if s.seen[2].Header.Get("Idempotency-Key") == s.seen[3].Header.Get("Idempotency-Key") {
				t.Error("two calls share a key")
			}
		}
		if len(waits) == 1 {
			t.Error("every wait was the same")
		}
	})
}

func TestContextEndsACall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := &script{answers: []string{"silent"}}
		c := newClient(t, s, "http://a.test")
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err := c.Deposit(ctx, "ann", 5)
		checkMatches(t, err, ErrOutcomeUnknown, context.DeadlineExceeded)
		_, err = c.Deposit(ctx, "ann", 5)
		checkMatches(t, err, ErrNotApplied, context.DeadlineExceeded)
		if hold := s.seen[0].Header.Get("Cellgate-Timeout-Ms"); len(s.seen) != 1 || hold != "800" {
			t.Errorf("made %d attempts, the first to be held for %q ms", len(s.seen), hold)
		}
		_, err = c.Account(t.Context(), "ann")
		checkMatches(t, err, ErrNotApplied)
	})
}

// net/http resends a keyed POST when a kept connection breaks, and returns only
// the second answer.
func TestHiddenResendIsUnknown(t *testing.T) {
	var n atomic.Int32
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, _ *http.Request) {
		switch n.Add(1) {
		case 1:
			fmt.Fprint(w, "{}")
		case 2:
			panic(http.ErrAbortHandler)
		default:
			http.Error(w, `{"code":"account_not_found"}`, http.StatusNotFound)
		}
	}))
	defer server.Close()
	c := newClient(t, nil, server.URL)
	_, err := c.Open(t.Context(), "ann")
	checkMatches(t, err)
	_, err = c.Deposit(t.Context(), "ann", 5)
	checkMatches(t, err, ErrOutcomeUnknown)
}

func TestRequestsOnTheWire(t *testing.T) {
	seen := make(chan string, 1)
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		body, _ := io.ReadAll(r.Body)
		seen <- strings.Join(strings.Fields(fmt.Sprintln(r.Method, r.RequestURI, r.Header.Get("Idempotency-Key"), string(body))), " ")
		if r.Header.Get("Authorization") == "Bearer secret" {
			fmt.Fprint(w, "{}")
		}
	}))
	defer server.Close()
	c, ctx := newClient(t, nil, server.URL), t.Context()
	errOf := func(_ any, err error) error { return err }
	check := func(err error, want string) {
		t.Helper()
		checkMatches(t, err)
		if got := <-seen; got != want {
			t.Errorf("sent %s, want %s", got, want)
		}
	}
	check(errOf(c.Open(ctx, "..")), "PUT /v1/accounts/%2E%2E")
	check(errOf(c.Account(ctx, "a/b c?#%é")), "GET /v1/accounts/a%2Fb%20c%3F%23%25%C3%A9")
	check(errOf(c.Entries(ctx, ".", Page{})), "GET /v1/accounts/%2E/entries")
	check(errOf(c.Entries(ctx, "a", Page{Limit: 5, Before: 9})), "GET /v1/accounts/a/entries?before=9&limit=5")
	check(errOf(c.Withdraw(ctx, "a", 5, WithKey("clé"))), `POST /v1/accounts/a/withdrawals clé {"amount":5}`)
	check(errOf(c.Transfer(ctx, "a", "<b>", 5, WithKey("k"))), `POST /v1/accounts/a/transfers k {"to":"<b>","amount":5}`)
	check(errOf(c.TransferStatus(ctx, "a", "..")), "GET /v1/accounts/a/transfers/%2E%2E")
}

func TestNamesThatWouldChangeOnTheWayAreNotSent(t *testing.T) {
	c, s := scripted(t, "200")
	for _, names := range [][3]string{{"", "b", "k"}, {"a", "\xff", "k"}, {"a", "b", ""}, {"a", "b", "k\n"}} {
		_, err := c.Transfer(t.Context(), names[0], names[1], 1, WithKey(names[2]))
		checkMatches(t, err, ErrNotApplied, ErrInvalidRequest)
	}
	if len(s.seen) != 0 {
		t.Errorf("sent %d requests", len(s.seen))
	}
}

func TestUntrustedGatewayFailsAtOnce(t *testing.T) {
	server := httptest.NewTLSServer(http.NotFoundHandler())
	defer server.Close()
	_, err := newClient(t, nil, server.URL).Deposit(t.Context(), "ann", 5)
	checkMatches(t, err, ErrNotApplied)
	if e, _ := errors.AsType[*Error](err); e.Attempts != 1 {
		t.Errorf("made %d attempts", e.Attempts)
	}
}

func TestHistoryFollowsPages(t *testing.T) {
	server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
		pages := map[string]string{"": `{"version":3},{"version":2}`, "2": `{"version":1}`}
		fmt.Fprintf(w, `{"entries":[%s]}`, pages[r.FormValue("before")])
	}))
	defer server.Close()
	var versions []uint64
	for e, err := range newClient(t, nil, server.URL).History(t.Context(), "ann") {
		checkMatches(t, err)
		versions = append(versions, e.Version)
	}
	if !slices.Equal(versions, []uint64{3, 2, 1}) {
		t.Errorf("got versions %v", versions)
	}
}

func TestNewRefusesABadConfig(t *testing.T) {
	for _, config := range []Config{
		{Token: "t"}, {Gateways: []string{"http://a.test"}}, {Gateways: []string{"http://a.test"}, Token: "t\n"}, {Gateways: []string{"a.test:80"}, Token: "t"},
	} {
		if _, err := New(config); err == nil {
			t.Errorf("accepted %+v", config)
		}
	}
}
