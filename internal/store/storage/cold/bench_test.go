package cold

import (
	"fmt"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"
)

// BenchmarkWallet sends a cell's payments cold step by step, encrypted, and then has the wallet answer from them. Use -benchtime=1x.
// It reports, for each payment, the bytes on the local disk and in a place, and the time of building and adopting.
// For each kind of query it gives the reads of a place, and the time with 30 ms for each. No block is cached beforehand.
func BenchmarkWallet(b *testing.B) {
	for _, shape := range []struct {
		accounts, days, stepDays int
		carries                  bool
	}{
		{1000, 1800, 30, true}, {4000, 1800, 30, true}, {16000, 1800, 30, true},
		{4000, 180, 30, true}, {4000, 600, 30, true},
		{4000, 1800, 7, true}, {4000, 1800, 1, true}, {4000, 1800, 90, true},
		{4000, 1800, 30, false}, {4000, 1800, 7, false}, {4000, 1800, 1, false},
	} {
		b.Run(fmt.Sprintf("accounts=%d,days=%d,step=%d,carries=%t", shape.accounts, shape.days, shape.stepDays, shape.carries), func(b *testing.B) {
			m := newMarket(b, shape.accounts)
			r := newRig(b, 1, func(c *Config) { c.Keys, c.Dir.FS, c.Dir.Path = keysOf(b, "a"), vfs.Default, b.TempDir() })
			r.sizes = usualSizes
			var ageing time.Duration
			for range shape.days / shape.stepDays {
				rows := m.pass(shape.stepDays).rows()
				began := time.Now()
				r.age(rows, shape.carries)
				ageing += time.Since(began)
			}
			local, index := r.localBytes()
			var stored int64
			for _, v := range r.volumes {
				stored += v.Bytes
			}
			b.ReportMetric(float64(m.payments), "payments")
			for unit, total := range map[string]int64{"local-B": local, "index-B": index, "stored-B": stored, "ageing-ns": int64(ageing), "fetched-B": r.places[0].bytesRead.Load()} {
				b.ReportMetric(float64(total)/float64(m.payments), unit)
			}
			measureQuestions(b, m, r)
		})
	}
}

func measureQuestions(b *testing.B, m *market, r *rig) {
	afresh := func(q question) time.Duration {
		h, own := *r.History, *r
		h.Cache, own.History = NewCache(8<<20), &h
		took, _ := m.answer(&own, q)
		return took
	}
	all := m.questions(500)
	for _, kind := range slices.Sorted(maps.Keys(all)) {
		var reads []int64
		var total int64
		var work time.Duration
		r.places[0].delay = 0
		for _, q := range all[kind] {
			reads = append(reads, r.readsOf(func() { work += afresh(q) }))
			total += reads[len(reads)-1]
		}
		r.places[0].delay = 30 * time.Millisecond
		times := make([]time.Duration, len(reads))
		var callers errgroup.Group
		callers.SetLimit(16)
		for i, q := range all[kind] {
			callers.Go(func() error { times[i] = afresh(q); return nil })
		}
		must(b, callers.Wait())
		slices.Sort(times)
		b.ReportMetric(float64(total)/float64(len(reads)), kind+"-reads")
		b.ReportMetric(float64(slices.Max(reads)), kind+"-most-reads")
		b.ReportMetric(float64(work.Microseconds())/float64(len(reads)), kind+"-µs")
		b.ReportMetric(float64(times[len(times)*99/100].Milliseconds()), kind+"-p99-ms")
	}
}
