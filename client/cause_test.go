package client

import (
	"context"
	"errors"
	"io"
	"net/http"
	"net/http/httptest"
	"testing"
)

// errgroup cancels its context with the first call's error as the cause, which net/http then returns for the others.
func TestACallDoesNotTakeTheOutcomeOfTheOneThatCancelledIt(t *testing.T) {
	for _, answerBegun := range []bool{false, true} {
		ctx, cancel := context.WithCancelCause(t.Context())
		server := httptest.NewServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			_, _ = io.Copy(io.Discard, r.Body)
			if !answerBegun {
				cancel(&Error{Code: ErrInsufficientFunds})
			} else {
				_ = http.NewResponseController(w).Flush()
			}
			<-r.Context().Done()
		}))
		transport := roundTripFunc(func(r *http.Request) (*http.Response, error) {
			defer cancel(&Error{Code: ErrInsufficientFunds})
			return server.Client().Transport.RoundTrip(r)
		})
		_, err := newClient(t, transport, server.URL).Transfer(ctx, "a", "b", 1)
		if !errors.Is(err, ErrOutcomeUnknown) || !errors.Is(err, context.Canceled) || errors.Is(err, ErrNotApplied) || errors.Is(err, ErrInsufficientFunds) {
			t.Errorf("with the answer begun %t, got %v", answerBegun, err)
		}
		server.Close()
	}
}

type roundTripFunc func(*http.Request) (*http.Response, error)

func (f roundTripFunc) RoundTrip(r *http.Request) (*http.Response, error) { return f(r) }
