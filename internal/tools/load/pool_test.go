package load_test

import (
	"crypto/tls"
	"io"
	"log"
	"math"
	"net"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/loadtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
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
	long.Test(t)
	server := httptest.NewUnstartedServer(loadtest.NewWallet(10, 1))
	server.Config.SetKeepAlivesEnabled(false)
	run, finish := startOn(t, server, load.Options{Rate: 500, Duration: 500 * time.Millisecond})
	if finish(); run.Stats().Answered < 200 || run.Stats().Failed > 0 {
		t.Error(run.Stats())
	}
}

func TestRequestsToADeadGatewayAreUnsent(t *testing.T) {
	long.Test(t)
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

// Traffic is stuck on every connection that it has, and no handshake ends.
func TestOnlyAStormFloodsAGatewayWithDialsAndNoneTakesTheProbesConnections(t *testing.T) {
	long.Test(t)
	// Some 600 requests will have waited. Each pool of polite callers has had 32 dials
	// at most, and may have begun to replace them.
	t.Run("polite", func(t *testing.T) { stickTraffic(t, 0, 32, 4*32) })
	t.Run("storm", func(t *testing.T) { stickTraffic(t, 5, 4*32, math.MaxInt64) })
}

func stickTraffic(t *testing.T, storm float64, leastHellos, mostHellos int64) {
	t.Parallel()
	var (
		stuck  atomic.Bool
		hellos atomic.Int64
	)
	wallet, unstick := loadtest.NewWallet(10, 1), make(chan struct{})
	server := httptest.NewUnstartedServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if stuck.Load() && strings.Contains(r.URL.Path, "user-") {
			<-unstick
		}
		wallet.ServeHTTP(out, r)
	}))
	server.Config.ErrorLog = log.New(io.Discard, "", 0)
	server.TLS = &tls.Config{GetConfigForClient: func(*tls.ClientHelloInfo) (*tls.Config, error) {
		if stuck.Load() {
			hellos.Add(1)
			<-unstick
		}
		return nil, nil //nolint:nilnil // That keeps the server's own.
	}}
	server.StartTLS()
	t.Cleanup(server.Close)
	target := load.Target{
		Gateways: []load.Gateway{{URL: server.URL, Site: "a"}}, Token: "token",
		TLS: server.Client().Transport.(*http.Transport).TLSClientConfig,
	}
	run, finish := begin(t, load.Options{Target: target, Rate: 200, Storm: storm, HangUp: 3 * time.Second, ProbeEvery: 2 * time.Second})
	stuck.Store(true)
	for run.Stats().Failed == 0 {
		time.Sleep(time.Millisecond)
	}
	if n := hellos.Load(); n < leastHellos || n > mostHellos {
		t.Errorf("%d handshakes were begun", n)
	}
	run.Stop()
	close(unstick)
	probes := 0
	for _, a := range finish() {
		if a.Purpose == history.Probe && a.Code == history.OK {
			probes++
		} else if a.Code.Failed() && (a.Purpose == history.Probe || a.Code != history.Unsent && storm == 0) {
			t.Errorf("got %+v", a)
		}
	}
	if probes < cell.Count {
		t.Errorf("%d probes were acknowledged", probes)
	}
}
