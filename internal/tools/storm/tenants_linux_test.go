package storm_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/node/config"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// BenchmarkTenants has one tenant offer three times the stores' capacity, beside another that offers a tenth of it.
func BenchmarkTenants(b *testing.B) {
	const quiet, lasts = "quiet", 12 * time.Second
	r := newRig(b, shape{workload: load.Transfers, slow: isStore})
	r.traffic.HTTP2 = true
	r.Lab.Tokens = []config.TokenSpec{{Name: quiet, Tenant: quiet, Scopes: []string{"read", "pay"}, Accounts: []string{"*"}}}
	r.must(r.Lab.UpdateKeys(config.Changes{}))
	cluster, err := r.Lab.Config()
	r.must(err)
	capacity := r.capacity()
	for b.Loop() {
		flood, other := r.traffic, r.traffic
		flood.Rate, flood.Duration, flood.Storm = 3*capacity, lasts, 1 // With no retries.
		other.Rate, other.Duration, other.Users, other.Dir = capacity/10, lasts, users, b.TempDir()
		other.Token, err = cluster.Token(quiet)
		r.must(err)
		run, err := load.Start(b.Context(), other)
		r.must(err)
		served := r.run(flood, func(time.Duration) {}).served(lasts/4, lasts)
		stats, err := run.Wait()
		r.must(err)
		b.ReportMetric(capacity, "capacity/s")
		b.ReportMetric(served, "flood-served/s")
		b.ReportMetric(100*float64(stats.Failed)/float64(stats.Failed+stats.Answered), "quiet-failed-%")
	}
}
