package load_test

import (
	"net/http"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/loadtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestWithHTTP2AHangUpKeepsTheConnection(t *testing.T) {
	long.Test(t)
	var peers sync.Map
	var conns, resets atomic.Int64
	options := load.Options{HTTP2: true, Rate: 500, Workload: load.Peers, Storm: 2, HangUp: 100 * time.Millisecond}
	run, finish := start(t, options, func(_ http.ResponseWriter, r *http.Request) {
		if _, known := peers.Swap(r.RemoteAddr, true); !known {
			conns.Add(1)
		}
		<-r.Context().Done()
		resets.Add(1)
	})
	for resets.Load() < 100 {
		time.Sleep(time.Millisecond)
	}
	run.Stop()
	for _, a := range finish() {
		if a.Op.Writes() && a.Code != history.NoAnswer || a.Code == history.Garbled {
			t.Errorf("got %+v", a)
		}
	}
	if conns.Load() > 2 || run.Stats().Answered == 0 {
		t.Errorf("two gateways took %d connections, for %s", conns.Load(), run.Stats())
	}
}

// The server sends GOAWAY with every answer to a write, while other requests are on their way.
func TestOnlyARequestThatGoAwayTurnedDownIsRecordedAsUnsent(t *testing.T) {
	long.Test(t)
	var seen atomic.Int64
	run, finish := start(t, load.Options{HTTP2: true, Rate: 2000, Workload: load.Peers}, func(out http.ResponseWriter, _ *http.Request) {
		seen.Add(1)
		out.Header().Set("Connection", "close")
		loadtest.Refuse(out, http.StatusConflict, "stale_epoch")
	})
	for seen.Load() < 200 {
		time.Sleep(time.Millisecond)
	}
	run.Stop()
	var codes [history.Codes]int64
	for _, a := range finish() {
		if a.Op.Writes() {
			codes[a.Code]++
		}
	}
	if unanswered := seen.Load() - codes[history.StaleEpoch]; unanswered < 0 || unanswered > codes[history.NoAnswer] || unanswered > 100 {
		t.Errorf("the server saw %d writes, and the codes are %v", seen.Load(), codes)
	}
}
