package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// BenchmarkPayees times payments that wait, at random gateways of a lab: checkouts of five legs, one of which pays
// the same platform, and payrolls of 5,000 in five requests at once. It checks every balance afterwards. Give it -benchtime 1x.
func BenchmarkPayees(b *testing.B) {
	t := openTills(b, labtest.Up(b, lab.Options{}))
	for _, run := range []struct {
		name           string
		mode           client.Mode
		payments, legs int
		every          time.Duration
	}{
		{"checkout/rate=20", client.All, 1, 5, 50 * time.Millisecond},
		{"checkout/rate=200", client.All, 1, 5, 5 * time.Millisecond},
		{"payroll", client.Each, 5, 1000, time.Second},
	} {
		b.Run(run.name, func(b *testing.B) {
			took := make([]time.Duration, 10*time.Second/run.every)
			var calls sync.WaitGroup
			began := time.Now()
			for n := range took {
				from, due := 1+rand.N(len(t.ids)-1), began.Add(time.Duration(n)*run.every)
				var payments [][]client.Leg
				for range run.payments {
					payments = append(payments, t.drawLegs(from, run.legs))
				}
				time.Sleep(time.Until(due))
				calls.Go(func() {
					t.payAll(b, t.ids[from], run.mode, payments)
					took[n] = time.Since(due)
				})
			}
			calls.Wait()
			t.checkBalances(b)
			slices.Sort(took)
			b.ReportMetric(float64(took[len(took)/2].Milliseconds()), "p50-ms")
			b.ReportMetric(float64(took[len(took)*99/100].Milliseconds()), "p99-ms")
		})
	}
}

func (t *tills) drawLegs(from, n int) (legs []client.Leg) {
	for to := 0; len(legs) < n; to = rand.N(len(t.ids)) {
		if to != from {
			legs = append(legs, client.Leg{To: t.ids[to], Amount: 1})
			t.balances[from], t.balances[to] = t.balances[from]-1, t.balances[to]+1
		}
	}
	return legs
}

func (t *tills) payAll(b *testing.B, from string, mode client.Mode, payments [][]client.Leg) {
	var calls sync.WaitGroup
	for _, legs := range payments {
		calls.Go(func() {
			p, err := t.PayAndWait(b.Context(), from, mode, legs, client.WithReference(fmt.Sprint("order ", rand.Uint64())))
			if p.Status != client.Completed {
				b.Errorf("a payment is %q: %v", p.Status, err)
			}
		})
	}
	calls.Wait()
}
