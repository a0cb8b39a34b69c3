//go:build linux

package main

import (
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
)

// restartGateways kills every gateway, those that carry the load too, and starts
// them again. It prints how long they took to have all the routes, and to be ready.
func (r *run) restartGateways(ctx context.Context) (err error) {
	gateways, killed := r.info.Gateways(), time.Now()
	for _, n := range gateways {
		err = errors.Join(err, syscall.Kill(n.PID, syscall.SIGKILL))
	}
	for _, n := range gateways {
		err = errors.Join(err, r.lab.Kill(n.Name)) // It waits for the death.
	}
	watching, stop := context.WithCancel(ctx)
	defer stop()
	ready, routed := make([]time.Duration, len(gateways)), make([]time.Duration, len(gateways))
	var watchers sync.WaitGroup
	for i, n := range gateways {
		watchers.Go(func() {
			awaitReady(watching, n)
			ready[i] = time.Since(killed)
		})
	}
	if _, upErr := lab.Up(ctx, r.lab.Dir(), r.labOptions); upErr != nil {
		stop()
		err = errors.Join(err, upErr)
	}
	if watchers.Wait(); err != nil {
		return err
	}
	for i, n := range gateways {
		tables, err := r.tablesOf(n)
		if err != nil {
			return err
		}
		routed[i] = never
		if last := slices.IndexFunc(tables, func(t table) bool { return t.Time.After(killed) && t.Sum == tables[len(tables)-1].Sum }); last >= 0 {
			routed[i] = tables[last].Time.Sub(killed)
		}
	}
	printShares("held the latest routes", routed)
	printShares("were ready", ready)
	return nil
}

func awaitReady(ctx context.Context, n lab.Node) {
	for load.Sleep(ctx, 500*time.Millisecond) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, n.URL+"/readyz", nil)
		if err != nil {
			return
		}
		if response, err := http.DefaultClient.Do(request); err == nil {
			if _ = response.Body.Close(); response.StatusCode == http.StatusOK {
				return
			}
		}
	}
}

func printShares(what string, times []time.Duration) {
	slices.Sort(times)
	at := func(percent int) float64 { return times[(len(times)-1)*percent/100].Seconds() }
	fmt.Printf("a tenth, half and all of the gateways %s %.1f, %.1f and %.1f s after the kill\n", what, at(10), at(50), at(100))
}
