package backup

import (
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/backup/archive/s3test"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// For 12 s the storage throttles all but the stores' uploads, so no cut comes though they report no fault.
func TestAStorageThatThrottlesFailsNothingAndMovesNoLead(t *testing.T) {
	long.Test(t)
	onStorage(t, busyCells, func(w *world, storage *s3test.Mock) {
		var refused atomic.Int64
		storage.SetProxy(func(out http.ResponseWriter, r *http.Request, next http.Handler) {
			if r.Method == http.MethodPut {
				next.ServeHTTP(out, r)
				return
			}
			refused.Add(1)
			http.Error(out, "<Error><Code>SlowDown</Code></Error>", http.StatusServiceUnavailable)
		})
		for end := time.Now().Add(2 * shutOutAfter); time.Now().Before(end); {
			w.run(200 * time.Millisecond)
			if s := w.status(); len(s.Failures) > 0 || slices.ContainsFunc(w.members[:], (*Coordinator).ShutOut) {
				w.Fatalf("a member is shut out, or the status has a failure: %+v", s)
			}
		}
		stalled := w.status()
		if !stalled.Throttled {
			w.Errorf("after %d refusals the status is %+v", refused.Load(), stalled)
		}
		storage.SetProxy(nil)
		for w.status().Cut < stalled.Cut+5 {
			w.run(200 * time.Millisecond)
		}
		must(0, w.restore(w.status().Cut))
	})
}

// That release reads only format 1. It would restore a later cut, and then serve none of its cells.
func TestB12e7723ReadsTheCutsFromBeforeAFinalizeAndNoLaterOne(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		for _, at := range []version.Version{version.V1, version.V2} {
			w.change(func() { w.version = at })
			w.run(3 * time.Second)
			newest := must(os.ReadFile(w.objects("cuts/*/*")[0]))
			if line, _, _ := strings.Cut(string(newest), "\n"); line != fmt.Sprint("cellgate-archive ", at) {
				w.Errorf("at version %d, a manifest begins with %q", at, line)
			}
			must(0, w.restore(w.status().Cut))
		}
	})
}

func TestOnlyAFinalizedClusterLeavesThePointerBehind(t *testing.T) {
	inWorld(t, time.Hour, func(w *world) {
		for _, at := range []version.Version{version.V1, version.V2} {
			w.change(func() { w.version = at })
			w.run(3 * time.Second)
			links, pointer := len(w.objects("announced-after/*")), must(os.ReadFile(w.objects("announced")[0]))
			w.run(5 * time.Second)
			moved := !slices.Equal(pointer, must(os.ReadFile(w.objects("announced")[0])))
			if linked := len(w.objects("announced-after/*")) > links; moved != (at == version.V1) || linked == moved {
				w.Errorf("at version %d, the pointer moves: %t, and cuts have links: %t", at, moved, linked)
			}
			if cut := must(w.archive.Announced(w.Context())); cut < w.status().Cut {
				w.Errorf("at version %d, cut %d is announced, and the status has %d", at, cut, w.status().Cut)
			}
		}
	})
}
