package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// withRoom returns a client that has so many places of each kind, and gateways that answer so.
func withRoom(t *testing.T, n int, answer func(string) (int, string)) (*Client, *sites) {
	c, s := knownSites(t)
	c.room = room{make(places, n), make(places, n)}
	s.set(answer)
	return c, s
}

// The attempts share one core, on which all of them together would take twice the AttemptTimeout.
func TestACallerThatHasFallenBehindCatchesUp(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const calls, cost = 1400, 10 * time.Millisecond
		var inFlight atomic.Int64
		c, s := withRoom(t, 20, func(string) (int, string) {
			inFlight.Add(1)
			defer inFlight.Add(-1)
			time.Sleep(cost)
			takes := time.Duration(inFlight.Load()) * cost
			if takes > defaultAttemptTimeout {
				time.Sleep(defaultAttemptTimeout)
				return 0, ""
			}
			time.Sleep(takes - cost)
			return 200, ""
		})
		var group sync.WaitGroup
		for range calls {
			group.Go(func() {
				if _, err := c.Deposit(t.Context(), "ann", 1); err != nil {
					t.Error(err)
				}
			})
		}
		group.Wait()
		if attempts := len(s.set(nil)); attempts != calls {
			t.Errorf("%d calls took %d attempts", calls, attempts)
		}
	})
}

func TestRetriesLeaveRoomForNewCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var down atomic.Bool
		down.Store(true)
		c, _ := withRoom(t, 2, func(string) (int, string) {
			if down.Load() {
				time.Sleep(gatewayHold)
				return 503, "cell_unavailable"
			}
			return 200, ""
		})
		var group sync.WaitGroup
		for range 2 {
			group.Go(func() {
				_, err := c.Deposit(t.Context(), "ann", 1)
				checkMatches(t, err)
			})
		}
		time.Sleep(2 * gatewayHold)
		down.Store(false)
		began := time.Now()
		_, err := c.Deposit(t.Context(), "bob", 1)
		if err != nil || time.Since(began) > 0 {
			t.Errorf("a call to a sound cell took %v, and ended with %v", time.Since(began), err)
		}
		group.Wait()
		time.Sleep(gatewayHold) // For the attempts that were outrun.
		if taken := len(c.room.first) + len(c.room.again); taken > 0 {
			t.Errorf("%d places are still taken", taken)
		}
	})
}

func TestACallThatFindsNoRoomKeepsItsOutcome(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, s := withRoom(t, 1, func(string) (int, string) { return 504, "outcome_unknown" })
		c.room.again <- struct{}{}
		_, err := c.Deposit(t.Context(), "ann", 1)
		checkMatches(t, err, ErrOutcomeUnknown)

		c.room.first <- struct{}{}
		began := time.Now()
		_, err = c.Deposit(t.Context(), "ann", 1)
		checkMatches(t, err, ErrNotApplied, ErrOverloaded)
		if waited := time.Since(began); waited != defaultRetryFor {
			t.Errorf("it waited for %v", waited)
		}
		ctx, cancel := context.WithTimeout(t.Context(), time.Second)
		defer cancel()
		_, err = c.Deposit(ctx, "ann", 1)
		checkMatches(t, err, ErrNotApplied, context.DeadlineExceeded)
		if called := s.set(nil); len(called) != 1 {
			t.Errorf("it called %v", called)
		}
	})
}

// slowPayee is gateways at which no transfer is settled, and a request that waits for that is held.
type slowPayee struct{}

func (slowPayee) RoundTrip(r *http.Request) (*http.Response, error) {
	if r.Header.Get("Cellgate-Wait") != "" {
		time.Sleep(gatewayHold)
	}
	header := http.Header{"Cellgate-Transfer": {string(Pending)}}
	return &http.Response{StatusCode: http.StatusOK, Header: header, Body: io.NopCloser(strings.NewReader("{}"))}, nil
}

func TestTransfersThatStayPendingLeaveRoomForOtherCalls(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Gateways: []string{"http://a"}, Token: "x", Transport: slowPayee{}})
		if err != nil {
			t.Fatal(err)
		}
		c.room = room{make(places, 2), make(places, 2)}
		var group sync.WaitGroup
		for range 4 {
			group.Go(func() {
				if _, status, err := c.TransferAndWait(t.Context(), "ann", "shop", 1); err != nil || status != Pending {
					t.Errorf("the transfer is %q, with %v", status, err)
				}
			})
		}
		time.Sleep(3 * gatewayHold)
		began := time.Now()
		if _, err := c.Deposit(t.Context(), "bob", 1); err != nil || time.Since(began) > 0 {
			t.Errorf("a call to a sound cell took %v, and ended with %v", time.Since(began), err)
		}
		if taken := len(c.room.again); taken > 0 {
			t.Errorf("%d places for retries are taken", taken)
		}
		group.Wait()
	})
}

// transportFunc is gateways that answer by a function.
type transportFunc func(*http.Request) (*http.Response, error)

func (f transportFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }

// besideSlowCalls begins ten times as many as the room could hold for a gatewayHold each, and fails if a deposit to a sound cell has to wait.
func besideSlowCalls(t *testing.T, gateways http.RoundTripper, slow func(*Client)) {
	synctest.Test(t, func(t *testing.T) {
		c, err := New(Config{Gateways: []string{"http://a"}, Token: "x", Transport: gateways})
		if err != nil {
			t.Fatal(err)
		}
		c.room = room{make(places, 4), make(places, 4)}
		var group sync.WaitGroup
		defer group.Wait()
		for range 40 {
			group.Go(func() { slow(c) })
			time.Sleep(gatewayHold / 40)
			began := time.Now()
			if _, err := c.Deposit(t.Context(), "bob", 1); err != nil || time.Since(began) > 0 {
				t.Errorf("a call to a sound cell took %v, and ended with %v", time.Since(began), err)
				return
			}
		}
	})
}

func TestAStreamOfWaitsForOneCellLeavesRoomForOtherCalls(t *testing.T) {
	besideSlowCalls(t, slowPayee{}, func(c *Client) {
		if _, status, err := c.TransferAndWait(context.Background(), "ann", "shop", 1); err != nil || status != Pending {
			t.Errorf("the transfer is %q, with %v", status, err)
		}
	})
}

func TestAStreamOfCallsToAClosedCellLeavesRoomForOtherCalls(t *testing.T) {
	if knownbug.Shows(t, "a call to a sound cell took") {
		return
	}
	besideSlowCalls(t, transportFunc(func(r *http.Request) (*http.Response, error) {
		if !strings.Contains(r.URL.Path, "/shop/") {
			return slowPayee{}.RoundTrip(r)
		}
		time.Sleep(gatewayHold)
		return &http.Response{StatusCode: http.StatusServiceUnavailable, Body: io.NopCloser(strings.NewReader(`{"code":"cell_unavailable"}`))}, nil
	}), func(c *Client) { _, _ = c.Deposit(context.Background(), "shop", 1) })
}

func TestATransferWaitsThoughPlacesAreScarceAndNothingIsRetried(t *testing.T) {
	c, err := New(Config{Gateways: []string{"http://a"}, Token: "x", RetryFor: -1, Transport: transportFunc(func(r *http.Request) (*http.Response, error) {
		answer := &http.Response{StatusCode: http.StatusOK, Header: http.Header{}, Body: io.NopCloser(strings.NewReader("{}"))}
		if r.Header.Get("Cellgate-Wait") != "" {
			answer.Header.Set("Cellgate-Transfer", string(Completed))
		}
		return answer, nil
	})})
	if err != nil {
		t.Fatal(err)
	}
	c.room.first = make(places, 2)
	c.room.first <- struct{}{}
	if _, status, err := c.TransferAndWait(t.Context(), "ann", "shop", 1); err != nil || status != Completed {
		t.Errorf("the transfer is %q, with %v", status, err)
	}
}

func TestAConsumerThatCannotWaitPausesAfterAnEmptyPage(t *testing.T) {
	for _, tc := range []struct{ timeout, wait time.Duration }{{time.Second, 0}, {0, time.Second / 2}} {
		synctest.Test(t, func(t *testing.T) {
			c, err := New(Config{Gateways: []string{"http://a"}, Token: "x", AttemptTimeout: tc.timeout, Transport: transportFunc(func(*http.Request) (*http.Response, error) {
				time.Sleep(time.Millisecond)
				return &http.Response{StatusCode: http.StatusOK, Body: io.NopCloser(strings.NewReader(`{"events":[],"cursor":"c"}`))}, nil
			})})
			if err != nil {
				t.Fatal(err)
			}
			ctx, cancel := context.WithTimeout(t.Context(), 10*time.Second)
			defer cancel()
			pages := 0
			err = c.Consume(ctx, EventQuery{After: Start, Wait: tc.wait}, func(EventPage[Event]) error { pages++; return nil })
			if !errors.Is(err, context.DeadlineExceeded) || pages < 10 || pages > 50 {
				t.Errorf("with %+v it got %d empty pages in 10 s, and %v", tc, pages, err)
			}
		})
	}
}
