package load_test

import (
	"net/http"
	"net/http/httptest"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/history"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/loadtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

func TestCallersLeaveAnUnreadyGatewayWithoutWaiting(t *testing.T) {
	long.Test(t)
	wallet := loadtest.NewWallet(10, 1)
	cutOff := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method != http.MethodPost {
			wallet.ServeHTTP(out, r)
			return
		}
		out.Header().Set("Retry-After", "5")
		out.Header().Set("Cellgate-Ready", "false")
		loadtest.Refuse(out, http.StatusServiceUnavailable, "cell_unavailable")
	}))
	t.Cleanup(cutOff.Close)
	target := loadtest.Serve(t, wallet)
	target.Gateways = append(target.Gateways, load.Gateway{URL: cutOff.URL, Site: "z"})
	_, finish := begin(t, load.Options{Target: target, Rate: 1000, Workload: load.Peers, Duration: 500 * time.Millisecond})
	var refused, retried int
	for _, a := range finish() {
		if a.Code.Failed() {
			refused++
		} else if a.Try == 1 && a.Code == history.OK {
			retried++
		}
	}
	// The run ends before Retry-After would.
	if refused == 0 || retried != refused {
		t.Errorf("%d writes were refused, and %d served at their next try", refused, retried)
	}
}

func TestBalancingSparesASlowGateway(t *testing.T) {
	long.Test(t)
	var writes atomic.Int64
	wallet, release := loadtest.NewWallet(10, 1), make(chan struct{})
	slow := httptest.NewServer(http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if r.Method == http.MethodPost {
			writes.Add(1)
			<-release
		}
		wallet.ServeHTTP(out, r)
	}))
	t.Cleanup(slow.Close)
	target := loadtest.Serve(t, wallet)
	target.Gateways = append(slices.Repeat(target.Gateways[:1], 3), load.Gateway{URL: slow.URL, Site: target.Gateways[0].Site})
	run, finish := begin(t, load.Options{Target: target, Rate: 1000, Workload: load.Peers, LeastBusy: true})
	for run.Stats().Answered < 2000 {
		time.Sleep(time.Millisecond)
	}
	run.Stop()
	close(release)
	// By chance alone it would get a quarter of some 650 writes, and not a sixteenth.
	if finish(); writes.Load() > 100 {
		t.Errorf("it got %d writes", writes.Load())
	}
}
