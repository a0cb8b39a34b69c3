package sim_test

import (
	"flag"
	"fmt"
	"maps"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

var (
	seed     = flag.Uint64("seed", 0, "run only this seed, and print its trace")
	messages = flag.Bool("messages", false, "with -seed, also print each message about a cell")
	first    = flag.Uint64("first", 1, "the first seed")
	seeds    = flag.Uint64("seeds", long.Pick[uint64](12, 300), "the number of seeds")
	failures = flag.Int("failures", 10, "stop after this many failed seeds")
)

func TestSeeds(t *testing.T) {
	if *seed != 0 {
		if v := sim.Run(*seed, sim.Trace{To: os.Stdout, Messages: *messages}).Violation; v != nil {
			t.Fatal(v)
		}
		return
	}
	runSeeds(t, *first, *seeds)
}

func TestLargeSites(t *testing.T) { runSeeds(t, sim.LargeSites+*first, *seeds/5) }

func TestAggregatedSites(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.AggregatedSites+*first, *seeds/10)
}

func TestRouters(t *testing.T) { runSeeds(t, sim.WithRouters+*first, *seeds/2) }

func TestConcentrators(t *testing.T) { runSeeds(t, sim.WithConcentrators+*first, *seeds/5) }

func TestCuts(t *testing.T) { runSeeds(t, sim.WithCuts+*first, *seeds/5) }

func TestUnfinishedPlans(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.UnfinishedPlans+*first, *seeds/3)
}

func TestDamagedFills(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.DamagedFills+*first, *seeds/3)
}

func TestWrongRows(t *testing.T) { runSeeds(t, sim.WrongRows+*first, *seeds/3) }

func TestRunaways(t *testing.T) { runSeeds(t, sim.Runaways+*first, *seeds/5) }

func runSeeds(t *testing.T, first, seeds uint64) {
	t.Helper()
	runSeedsOf(t, sim.Run, first, seeds)
}

func runSeedsOf(t *testing.T, run func(uint64, sim.Trace) sim.Result, first, seeds uint64) {
	t.Helper()
	defer debug.SetGCPercent(debug.SetGCPercent(800)) // the live heap is tiny
	s := summary{counts: map[string]int{}}
	var taken atomic.Uint64
	var wg sync.WaitGroup
	for range runtime.GOMAXPROCS(0) {
		wg.Go(func() {
			for n := taken.Add(1); n <= seeds; n = taken.Add(1) {
				seed := first + n - 1
				r := run(seed, sim.Trace{})
				if r.Violation != nil {
					t.Errorf("replay with -seed=%d: %v", seed, r.Violation)
				}
				if s.add(seed, r) >= *failures {
					return
				}
			}
		})
	}
	wg.Wait()
	t.Log(&s)
}

// summary adds up many runs.
type summary struct {
	mu      sync.Mutex
	failed  int
	elapsed time.Duration
	reopens []time.Duration
	slowest uint64
	worst   time.Duration
	counts  map[string]int
}

func (s *summary) add(seed uint64, r sim.Result) (failed int) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if r.Violation != nil {
		s.failed++
	}
	if r.Reopen > s.worst {
		s.slowest, s.worst = seed, r.Reopen
	}
	s.elapsed, s.reopens = s.elapsed+r.Elapsed, append(s.reopens, r.Reopen)
	for what, n := range r.Counts {
		s.counts[what] += n
	}
	return s.failed
}

func (s *summary) String() string {
	var b strings.Builder
	slices.Sort(s.reopens)
	n := len(s.reopens)
	fmt.Fprintf(&b, "%d seeds, %d failed, %v simulated\n", n, s.failed, s.elapsed.Round(time.Second))
	fmt.Fprintf(&b, "reopened after: median %v, p99 %v, worst %v (seed %d)\n", s.reopens[n/2], s.reopens[n*99/100], s.worst, s.slowest)
	for _, what := range slices.Sorted(maps.Keys(s.counts)) {
		fmt.Fprintf(&b, "%10d  %s\n", s.counts[what], what)
	}
	return b.String()
}

func TestSameSeedSameRun(t *testing.T) {
	long.Test(t)
	digests := map[uint64]bool{}
	for seed := range uint64(8) {
		var first, second strings.Builder
		a := sim.Run(seed, sim.Trace{To: &first, Messages: true})
		b := sim.Run(seed, sim.Trace{To: &second, Messages: true})
		silent := sim.Run(seed, sim.Trace{})
		if first.String() != second.String() || a.Digest != b.Digest || a.Digest != silent.Digest {
			t.Errorf("seed %d gives different runs", seed)
		}
		if digests[a.Digest] {
			t.Errorf("seed %d repeats the run of another", seed)
		}
		digests[a.Digest] = true
	}
}
