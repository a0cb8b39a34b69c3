package storm_test

import (
	"fmt"
	"runtime"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/tools/load"
)

// setCoresAside returns a core for each of three stores.
func (r *rig) setCoresAside() []unix.CPUSet {
	return []unix.CPUSet{r.slow, r.takeCore(), r.takeCore()}
}

// BenchmarkOwnCores times the end of storms where each store has the least machine that the manual allows. Its callers
// hang up after 0.5 s, and do not say so beforehand.
func BenchmarkOwnCores(b *testing.B) {
	const cores = 16
	if runtime.NumCPU() < cores {
		b.Skipf("needs %d cores, or the gateways and callers fill theirs", cores)
	}
	for _, workload := range []load.Workload{load.Transfers, load.Reference} {
		b.Run(string(workload), func(b *testing.B) {
			r := newRig(b, shape{workload: workload, ownCores: true})
			r.traffic.HTTP2, r.traffic.Connections = true, 0
			r.clients, r.flood, r.callers = 8, 200_000, 8000
			capacity := r.capacity()
			for _, usual := range []float64{0.85, 0.7, 0.5} {
				got := r.send(storm{usual: usual, peak: 2, lasts: window, hangUp: second / 2}, capacity)
				var failed []int64
				for at := range time.Duration(8) {
					failed = append(failed, got.failedAfter(at*second)-got.failedAfter((at+1)*second))
				}
				fmt.Printf("%s at %.0f%% of %.0f/s: %.0f%% served; ended in %.1f s, %s; failed %d before, and by second after %v; sent late %d\n",
					workload, 100*usual, capacity, 100*got.share, got.recovery.Seconds(), got.verdict(aim{within: served.within}),
					got.at(lead).Failed, failed, got.last().Late)
			}
			b.ReportMetric(0, "ns/op")
		})
	}
}
