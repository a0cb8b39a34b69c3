package main

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/lab/labtest"
)

// BenchmarkSettled times transfers that wait, at random gateways of a lab, for 8 s at each rate. One in five pays the same
// merchant. Within regions a payer calls its own site, and pays anyone. It checks every balance afterwards. Give it -benchtime 1x.
func BenchmarkSettled(b *testing.B) {
	for _, regions := range []bool{false, true} {
		b.Run(fmt.Sprint("regions=", regions), func(b *testing.B) {
			tills := openTills(b, labtest.Up(b, lab.Options{Regions: regions}))
			for _, rate := range []int{500, 3000} {
				b.Run(fmt.Sprint("rate=", rate), func(b *testing.B) {
					took := tills.pay(b, rate, 8*time.Second)
					b.ReportMetric(float64(took[len(took)/2].Milliseconds()), "p50-ms")
					b.ReportMetric(float64(took[len(took)*99/100].Milliseconds()), "p99-ms")
				})
			}
		})
	}
}

type tills struct {
	*client.Client
	ids      []string
	balances []int64
}

func openTills(b *testing.B, l *lab.Lab) *tills {
	info, err := l.Info()
	if err != nil {
		b.Fatal(err)
	}
	config := client.Config{Token: info.Token}
	for _, g := range info.Gateways() {
		config.Gateways = append(config.Gateways, g.URL)
	}
	t := new(tills)
	t.Client, err = client.New(config)
	if err != nil {
		b.Fatal(err)
	}
	b.Cleanup(t.Close)
	for i := range 8 {
		ids := info.Regions.Accounts(fmt.Sprintf("till%d-", i))
		t.ids = append(t.ids, ids[:]...)
	}
	t.balances = slices.Repeat([]int64{1e6}, len(t.ids))
	t.each(b, func(i int) error {
		if _, err := t.Open(b.Context(), t.ids[i]); err != nil {
			return err
		}
		_, err := t.Deposit(b.Context(), t.ids[i], t.balances[i])
		return err
	})
	return t
}

func (t *tills) each(b *testing.B, work func(i int) error) {
	var all errgroup.Group
	all.SetLimit(256)
	for i := range t.ids {
		all.Go(func() error { return work(i) })
	}
	if err := all.Wait(); err != nil {
		b.Fatal(err)
	}
}

// pay returns the transfers' times, in order. Each counts from when it was due.
func (t *tills) pay(b *testing.B, rate int, span time.Duration) []time.Duration {
	took := make([]time.Duration, rate*int(span.Seconds()))
	var calls sync.WaitGroup
	began := time.Now()
	for n := range took {
		from, to := 1+rand.N(len(t.ids)-1), rand.N(len(t.ids))
		if to == from || n%5 == 0 {
			to = 0
		}
		t.balances[from], t.balances[to] = t.balances[from]-1, t.balances[to]+1
		due := began.Add(time.Duration(n) * time.Second / time.Duration(rate))
		time.Sleep(time.Until(due))
		calls.Go(func() {
			if _, status, err := t.TransferAndWait(b.Context(), t.ids[from], t.ids[to], 1); status != client.Completed {
				b.Errorf("a transfer is %q: %v", status, err)
			}
			took[n] = time.Since(due)
		})
	}
	calls.Wait()
	t.checkBalances(b)
	slices.Sort(took)
	return took
}

func (t *tills) checkBalances(b *testing.B) {
	t.each(b, func(i int) error {
		a, err := t.Account(b.Context(), t.ids[i])
		if err == nil && a.Balance != t.balances[i] {
			return fmt.Errorf("%s has %d, not %d", t.ids[i], a.Balance, t.balances[i])
		}
		return err
	})
}
