package gateway

import (
	"runtime"
	"runtime/metrics"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// bloat writes some 60 KB that stand for 60 MB of headers, with no token.
func (c *framed) bloat(end bool) {
	fields := append([]string{":method: POST", ":scheme: https", ":path: /"}, slices.Repeat([]string{"baggage: " + strings.Repeat("x", 3800)}, 4)...)
	for range 3800 {
		c.last = (c.last + 1) | 1
		c.fields(c.last, end, fields...)
	}
}

// peakMiB is by how much the live heap grows while f runs.
func peakMiB(f func()) (peak int) {
	live := func() int {
		runtime.GC()
		sample := []metrics.Sample{{Name: "/gc/heap/live:bytes"}}
		metrics.Read(sample)
		return int(sample[0].Value.Uint64() >> 20)
	}
	var done atomic.Bool
	var watcher sync.WaitGroup
	before := live()
	watcher.Go(func() {
		for ; !done.Load(); time.Sleep(10 * time.Millisecond) {
			peak = max(peak, live()-before)
		}
	})
	func() {
		defer done.Store(true)
		f()
	}()
	watcher.Wait()
	return peak
}

func TestConnectionsInOneTurnCannotEachTakeTheMemoryOfAll(t *testing.T) {
	long.Test(t)
	for name, test := range map[string]struct {
		conns int
		write func(*framed)
	}{
		"unfinished": {20, func(c *framed) { c.bloat(false) }},
		"finished":   {20, func(c *framed) { c.bloat(true) }},
		"unread": {120, func(c *framed) {
			for range 450 {
				c.open("GET /v1/cells", true)
			}
		}},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, Options{})
			payer := r.dialHTTP2(t)
			payment := payer.open(deposit, false, "idempotency-key: k")
			payer.sync()
			var all []*framed
			for range test.conns {
				c := r.dialHTTP2(t).sync()
				test.write(c)
				all = append(all, c)
			}
			peak := peakMiB(func() {
				r.shards.First.Step(func(*dispatcher, time.Duration) {
					for _, c := range all {
						c.flush()
					}
				})
				payer.sync().sync()
			})
			if peak > 400 {
				t.Errorf("the gateway grew by %d MiB", peak)
			}
			t.Log(peak)
			payer.wants(payer.body(payment, true, five), "4")
		})
	}
}
