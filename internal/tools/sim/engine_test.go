package sim_test

import (
	"flag"
	"fmt"
	"os"
	"runtime"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

var engineSeeds = flag.Uint64("engine-seeds", 100, "the number of seeds on the real storage engine")

// traceTail is how much of a failed run's trace is shown, since a replay may differ.
const traceTail = 16 << 10

// runInBubble also fails a run that leaves a goroutine behind.
func runInBubble(t *testing.T, seed uint64, trace sim.Trace) (r sim.Result) {
	defer func() {
		if cause := recover(); cause != nil && r.Violation == nil {
			r.Violation = &sim.Violation{Promise: "engine", At: r.Elapsed, Detail: fmt.Sprint(cause)}
		}
	}()
	synctest.Test(t, func(*testing.T) { r = sim.Run(seed, trace) })
	return r
}

func TestRealEngine(t *testing.T) {
	long.Test(t)
	if *seed != 0 {
		if v := runInBubble(t, *seed, sim.Trace{To: os.Stdout, Messages: *messages}).Violation; v != nil {
			t.Fatal(v)
		}
		return
	}
	s := summary{counts: map[string]int{}}
	var taken atomic.Uint64
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for n := taken.Add(1); n <= *engineSeeds; n = taken.Add(1) {
				seed := sim.RealEngine + *first + n - 1
				var trace strings.Builder
				r := runInBubble(t, seed, sim.Trace{To: &trace})
				if text := trace.String(); r.Violation != nil {
					t.Errorf("%s\nreplay with -run RealEngine -seed=%d: %v", text[max(0, len(text)-traceTail):], seed, r.Violation)
				}
				if s.add(seed, r) >= *failures {
					return
				}
			}
		})
	}
	wg.Wait()
	t.Log(&s)
	for _, what := range []string{"engine: flushes", "engine: trims", "engine: differences", "engine: merges of segments", "engine: rows missing on disk", "engine: rows missing in memory", "snapshots installed"} {
		if s.counts[what] == 0 {
			t.Errorf("no run had %q", what)
		}
	}
}
