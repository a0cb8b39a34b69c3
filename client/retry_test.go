package client

import (
	"context"
	"fmt"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"
	"testing/synctest"
	"time"
)

// sites is a transport to the gateways a1, a2, b1 and b2, whose sites are their first letters.
type sites struct {
	mu sync.Mutex
	// answer gives a status and a code, after any wait. Status zero is silence.
	answer func(gateway string) (int, string)
	hosts  []string
	keys   map[string]bool
}

func (s *sites) RoundTrip(r *http.Request) (*http.Response, error) {
	s.mu.Lock()
	s.hosts, s.keys[r.Header.Get("Idempotency-Key")] = append(s.hosts, r.Host), true
	answer := s.answer
	s.mu.Unlock()
	status, code := answer(r.Host)
	if status == 0 {
		<-r.Context().Done()
		return nil, r.Context().Err()
	}
	w := httptest.NewRecorder()
	w.Header().Set("Cellgate-Gateway-Site", r.Host[:1])
	w.Header().Set("Retry-After", "1")
	code, unready := strings.CutSuffix(code, " unready")
	if unready {
		w.Header().Set("Cellgate-Ready", "false")
	}
	w.WriteHeader(status)
	fmt.Fprintf(w, `{"code":%q}`, code)
	return w.Result(), nil
}

// set returns the gateways that have been called since the last.
func (s *sites) set(answer func(gateway string) (int, string)) (called []string) {
	s.mu.Lock()
	defer s.mu.Unlock()
	called, s.answer, s.hosts, s.keys = s.hosts, answer, nil, map[string]bool{}
	return called
}

// knownSites returns a client that has heard from every gateway, and will next use a1.
func knownSites(t *testing.T) (*Client, *sites) {
	s := new(sites)
	s.set(func(string) (int, string) { return 200, "" })
	c := newClient(t, s, "http://b2", "http://a1", "http://a2", "http://b1")
	for range 4 {
		_, err := c.Account(t.Context(), "ann")
		checkMatches(t, err)
	}
	return c, s
}

func TestAWriteMovesToAnotherSite(t *testing.T) {
	type answer struct {
		after  time.Duration
		status int
		code   string
	}
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		a, b answer
		took time.Duration
		want []error
	}{
		"cut off":                      {answer{0, 503, "cell_unavailable unready"}, answer{0, 200, ""}, 0, nil},
		"let go in doubt":              {answer{250 * ms, 504, "outcome_unknown unready"}, answer{0, 200, ""}, 250 * ms, nil},
		"let go after the hedge":       {answer{500 * ms, 504, "outcome_unknown unready"}, answer{250 * ms, 200, ""}, hedgeSoonest + 250*ms, nil},
		"frozen":                       {answer{}, answer{0, 200, ""}, hedgeSoonest, nil},
		"held, and the other frozen":   {answer{800 * ms, 200, ""}, answer{}, 800 * ms, nil},
		"frozen, and declined":         {answer{}, answer{0, 422, "insufficient_funds"}, hedgeSoonest, []error{ErrNotApplied, ErrInsufficientFunds}},
		"a refusal is not the last":    {answer{time.Second, 200, ""}, answer{0, 404, "account_not_found"}, time.Second, nil},
		"a refusal leaves the doubt":   {answer{}, answer{0, 404, "account_not_found"}, defaultAttemptTimeout, []error{ErrOutcomeUnknown}},
		"two refusals leave no doubts": {answer{time.Second, 429, "overloaded"}, answer{0, 404, "account_not_found"}, time.Second, []error{ErrNotApplied, ErrAccountNotFound}},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				c, s := knownSites(t)
				s.set(func(gateway string) (int, string) {
					a := map[byte]answer{'a': test.a, 'b': test.b}[gateway[0]]
					time.Sleep(a.after)
					return a.status, a.code
				})
				began := time.Now()
				_, err := c.Deposit(t.Context(), "ann", 5)
				checkMatches(t, err, test.want...)
				synctest.Wait()
				if took := time.Since(began); took != test.took || len(s.hosts) != 2 || s.hosts[0] != "a1" || s.hosts[1][0] != 'b' || len(s.keys) != 1 {
					t.Errorf("took %v, through %v, with the keys %v", took, s.hosts, s.keys)
				}
			})
		})
	}
}

func TestOnlyAGatewayThatAnswersNobodyIsHedgedEarly(t *testing.T) {
	const ms = time.Millisecond
	for name, test := range map[string]struct {
		// answersUntil is for how long the gateway answers other calls.
		answersUntil time.Duration
		waits        bool
		took         time.Duration
	}{
		"busy": {time.Second, false, hedgeAfter}, "lost meanwhile": {200 * ms, false, 450 * ms}, "lost": {0, false, hedgeSoonest}, "a wait": {0, true, hedgeAfter},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, s := knownSites(t)
			s.set(func(gateway string) (int, string) { return map[byte]int{'b': 200}[gateway[0]], "" })
			began := time.Now()
			for at := 10 * ms; at < test.answersUntil; at += 20 * ms {
				defer time.AfterFunc(at, func() { c.gateways[1].answers.Add(1) }).Stop()
			}
			w := transferCall("ann", "bob", 5, nil)
			w.wait = test.waits
			if _, err := do[Entry](t.Context(), c, w); err != nil || time.Since(began) != test.took {
				t.Errorf("%s: %v after %v", name, err, time.Since(began))
			}
		})
	}
}

func TestOnlyAGatewaysOwnFailureIsHeldAgainstIt(t *testing.T) {
	for _, test := range []struct {
		status  int
		code    string
		avoided bool
	}{
		{503, "cell_unavailable", false}, {429, "overloaded", false}, {504, "outcome_unknown", false},
		{503, "cell_unavailable unready", true}, {502, "", true}, {0, "", true},
	} {
		synctest.Test(t, func(t *testing.T) {
			c, s := knownSites(t)
			s.set(func(gateway string) (int, string) {
				if gateway == "a1" {
					return test.status, test.code
				}
				return 200, ""
			})
			for range 8 {
				_, err := c.Deposit(t.Context(), "ann", 5)
				checkMatches(t, err)
			}
			if avoided := strings.Count(fmt.Sprint(s.hosts), "a1") == 1; avoided != test.avoided {
				t.Errorf("after %d %q, the calls went to %v", test.status, test.code, s.hosts)
			}
		})
	}
}

func TestSilenceEverywhereIsNotMultiplied(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := knownSites(t)
		s.set(func(string) (int, string) { return 0, "" })
		ctx, cancel := context.WithTimeout(t.Context(), 5*time.Second)
		defer cancel()
		_, err := c.Deposit(ctx, "ann", 5)
		checkMatches(t, err, ErrOutcomeUnknown, context.DeadlineExceeded)
		if len(s.hosts) > maxInFlight {
			t.Errorf("it went to %v", s.hosts)
		}
	})
}

func TestASlowClusterIsNotSentEachCallThreeTimes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls = 1000
		c, s := knownSites(t)
		s.set(func(string) (int, string) { time.Sleep(3 * time.Second); return 200, "" })
		var all sync.WaitGroup
		for i := range 2 * calls {
			if i == calls {
				s.set(s.answer) // By now the gateways answer, however late, and the count begins.
			}
			all.Go(func() { _, _ = c.Account(t.Context(), "ann") })
			time.Sleep(4 * time.Millisecond)
		}
		if sent := len(s.set(func(gateway string) (int, string) { return map[byte]int{'b': 200}[gateway[0]], "" })); sent > calls+calls/callsPerHedge+mostHedges {
			t.Errorf("%d calls made %d attempts", calls, sent)
		}
		// The budget is spent, and a site that is lost is still left.
		time.Sleep(3 * time.Second)
		c.hedges.debt.Store(2 * mostHedges * callsPerHedge)
		for range 4 {
			began := time.Now()
			if _, err := c.Account(t.Context(), "ann"); err != nil || time.Since(began) > 3*hedgeAfter {
				t.Errorf("%v after %v", err, time.Since(began))
			}
		}
		all.Wait()
		time.Sleep(3 * time.Second)
	})
}
