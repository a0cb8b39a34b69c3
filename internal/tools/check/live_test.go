package check_test

import (
	"net/http"
	"net/http/httptest"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/load/loadtest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// checkLive loads a wallet whose every tenth write goes to mishap, and checks the record.
func checkLive(t *testing.T, http2 bool, mishap func(wallet http.Handler, out http.ResponseWriter, r *http.Request)) *check.Report {
	t.Parallel()
	const users = 50
	var writes atomic.Int64
	wallet := loadtest.NewWallet(users, 25)
	target := loadtest.Serve(t, http.HandlerFunc(func(out http.ResponseWriter, r *http.Request) {
		if http2 {
			out.Header()["Connection"] = r.Header["Connection"] // That is how a gateway offers it.
		}
		if r.Method == http.MethodPost && writes.Add(1)%10 == 0 {
			mishap(wallet, out, r)
		} else {
			wallet.ServeHTTP(out, r)
		}
	}))
	dir := t.TempDir()
	run, err := load.Start(t.Context(), load.Options{
		Target: target, Dir: dir, Users: users, Rate: 2000, Duration: time.Second, ProbeEvery: time.Second, Connections: 200, Seed: 1, HTTP2: http2,
	})
	must(t, err)
	_, err = run.Wait()
	must(t, err)
	report, err := check.Run(t.Context(), check.Options{Dir: dir, Ledgers: check.API(target)})
	must(t, err)
	return report
}

func checkBoth(t *testing.T, mishap func(http.Handler, http.ResponseWriter, *http.Request), judge func(*testing.T, *check.Report)) {
	t.Parallel()
	for name, http2 := range map[string]bool{"HTTP1": false, "HTTP2": true} {
		t.Run(name, func(t *testing.T) { judge(t, checkLive(t, http2, mishap)) })
	}
}

func TestLostAnswersBreakNothing(t *testing.T) {
	long.Test(t)
	checkBoth(t, func(wallet http.Handler, _ http.ResponseWriter, r *http.Request) {
		wallet.ServeHTTP(httptest.NewRecorder(), r)
		panic(http.ErrAbortHandler)
	}, func(t *testing.T, r *check.Report) {
		if !r.Passed() || r.Failed == 0 || r.Books.Transfers == 0 {
			t.Errorf("%s with %d failed: %v", r.Verdict(), r.Failed, r.Violations)
		}
	})
}

func TestServerThatAppliesWhatItRefusesIsCaught(t *testing.T) {
	long.Test(t)
	checkBoth(t, func(wallet http.Handler, out http.ResponseWriter, r *http.Request) {
		wallet.ServeHTTP(httptest.NewRecorder(), r)
		loadtest.Refuse(out, http.StatusServiceUnavailable, "cell_unavailable")
	}, func(t *testing.T, r *check.Report) {
		if r.Broken[check.RefusalFinal] == 0 {
			t.Error(r.Verdict())
		}
	})
}
