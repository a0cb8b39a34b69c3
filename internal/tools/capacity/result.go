package main

import (
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/wallet"
)

// The kinds of request that are reported apart.
const (
	balances = iota
	pages
	writes
	kinds
)

var kindNames = [kinds]string{"balances", "pages", "writes"}

func (k *call) kind() int {
	switch {
	case k.op.Writes():
		return writes
	case k.op == wallet.OpEntries:
		return pages
	}
	return balances
}

// tally is what became of some requests.
type tally struct {
	// latencies has one for each request that was served.
	latencies [kinds][]time.Duration
	refused   [kinds]int
	// unsent counts those that fell due while the window was full.
	unsent int
}

func (t *tally) add(other *tally) {
	t.unsent += other.unsent
	for kind := range kinds {
		t.latencies[kind] = append(t.latencies[kind], other.latencies[kind]...)
		t.refused[kind] += other.refused[kind]
	}
}

func (t *tally) served() (n int) {
	for _, some := range t.latencies {
		n += len(some)
	}
	return n
}

type result struct {
	tally
	span time.Duration
	// cpu is in seconds.
	cpu [parts]float64
}

func (r *result) print(w io.Writer) {
	seconds, served := r.span.Seconds(), float64(r.served())
	fmt.Fprintf(w, "served %.0f/s on %.2f cores, %.1f us each; unsent %d; other nodes %.2f cores, generator %.2f\n",
		served/seconds, r.cpu[measured]/seconds, 1e6*r.cpu[measured]/served, r.unsent, r.cpu[surroundings]/seconds, r.cpu[generator]/seconds)
	for kind, all := range r.latencies {
		fmt.Fprintf(w, "  %s: %d served, %d refused", kindNames[kind], len(all), r.refused[kind])
		if len(all) > 0 {
			slices.Sort(all)
			fmt.Fprintf(w, "; median %.1f ms, p99 %.1f", 1e3*all[len(all)/2].Seconds(), 1e3*all[len(all)*99/100].Seconds())
		}
		fmt.Fprintln(w)
	}
}
