package load_test

import (
	"net"
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/history"
	"github.com/ferrowise/cellgate/internal/load"
	"github.com/ferrowise/cellgate/internal/load/loadtest"
)

// startOn begins a load on one gateway, whose server the test controls.
func startOn(t *testing.T, server *httptest.Server, opts load.Options) (*load.Run, func() []history.Attempt) {
	t.Helper()
	server.Start()
	t.Cleanup(server.Close)
	opts.Target = load.Target{Gateways: []load.Gateway{{URL: server.URL, Site: "a"}}, Token: "token"}
	return begin(t, opts)
}

func TestConnectionsAreOpenBeforeTheyAreNeeded(t *testing.T) {
	var opened atomic.Int64
	server := httptest.NewUnstartedServer(loadtest.NewWallet(10, 1))
	server.Config.ConnState = func(_ net.Conn, state http.ConnState) {
		if state == http.StateNew {
			opened.Add(1)
		}
	}
	run, finish := startOn(t, server, load.Options{Rate: 200, Start: time.Now().Add(time.Hour)})
	for opened.Load() < 100 {
		time.Sleep(time.Millisecond)
	}
	run.Stop()
	if attempts := finish(); len(attempts) > 0 {
		t.Errorf("%d requests were sent before the start", len(attempts))
	}
}

func TestAnAnswerMayCloseItsConnection(t *testing.T) {
	server := httptest.NewUnstartedServer(loadtest.NewWallet(10, 1))
	server.Config.SetKeepAlivesEnabled(false)
	run, finish := startOn(t, server, load.Options{Rate: 500, Duration: 500 * time.Millisecond})
	if finish(); run.Stats().Answered < 200 || run.Stats().Failed > 0 {
		t.Error(run.Stats())
	}
}

func TestRequestsToADeadGatewayAreUnsent(t *testing.T) {
	server := httptest.NewUnstartedServer(loadtest.NewWallet(10, 1))
	run, finish := startOn(t, server, load.Options{Rate: 200})
	server.Close()
	for run.Stats().Failed < 200 {
		time.Sleep(time.Millisecond)
	}
	run.Stop()
	codes := map[history.Code]int{}
	for _, a := range finish() {
		codes[a.Code]++
	}
	// Only a request on one of the 100 warm connections can have been sent in vain.
	if codes[history.Unsent] < 100 || codes[history.Dropped] > 0 {
		t.Error(codes)
	}
}
