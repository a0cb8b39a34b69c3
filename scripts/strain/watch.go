//go:build linux

package main

import (
	"context"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"strconv"
	"time"

	"github.com/prometheus/procfs"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
)

// sample is the servers' state at the end of one second.
type sample struct {
	at time.Duration
	// cpu is each store's CPU seconds so far, and admitted the part of the demand that it lets in.
	cpu, admitted map[string]float64
	storeRSS      int
	// lagMillis is the worst standby's apply lag, among the serving cells.
	lagMillis              int64
	unprotected, unsettled int
}

func (r *run) watch(ctx context.Context, until time.Duration) (samples []sample) {
	for at := time.Duration(0); at <= until && load.Sleep(ctx, at-r.load.Elapsed()); at += time.Second {
		within, cancel := context.WithTimeout(ctx, 900*time.Millisecond)
		samples = append(samples, r.sample(within))
		cancel()
	}
	return samples
}

func (r *run) sample(ctx context.Context) sample {
	s := sample{at: r.load.Elapsed(), cpu: map[string]float64{}, admitted: map[string]float64{}, lagMillis: -1}
	var stores []lab.Node
	for _, n := range r.info.Nodes {
		if n.Role != cell.RoleStore {
			continue
		}
		stores = append(stores, n)
		stat := statOf(n)
		s.cpu[n.Name], s.storeRSS = stat.CPUTime(), max(s.storeRSS, stat.ResidentMemory())
	}
	for _, n := range stores {
		s.admitted[n.Name] = admittedOf(ctx, n.MetricsURL+"/metrics")
	}
	if status, err := r.lab.Status(ctx); err == nil && status.FromLeader() {
		for _, c := range status.Cells {
			if c.State == cell.Serving {
				s.lagMillis = max(s.lagMillis, c.StandbyLag.Millis)
			}
			if !c.Protected {
				s.unprotected++
			}
			if !c.Settled {
				s.unsettled++
			}
		}
	}
	return s
}

// statOf is zero for a node that is down.
func statOf(n lab.Node) (stat procfs.ProcStat) {
	if process, err := procfs.NewProc(n.PID); err == nil {
		stat, _ = process.Stat()
	}
	return stat
}

func (r *run) cpuByRole() map[cell.Role]float64 {
	seconds := map[cell.Role]float64{}
	for _, n := range r.info.Nodes {
		seconds[n.Role] += statOf(n).CPUTime()
	}
	return seconds
}

var admittedLine = regexp.MustCompile(`(?m)^cellgate_store_admitted_ratio (.*)$`)

// admittedOf is zero for a store that does not answer.
func admittedOf(ctx context.Context, url string) (ratio float64) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return 0
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return 0
	}
	defer func() { _ = response.Body.Close() }()
	text, _ := io.ReadAll(response.Body)
	if match := admittedLine.FindSubmatch(text); match != nil {
		ratio, _ = strconv.ParseFloat(string(match[1]), 64)
	}
	return ratio
}

// printEvents sums up the moves since the run began, and tests their order.
func (r *run) printEvents(ctx context.Context) error {
	client, err := r.lab.Admin()
	if err != nil {
		return err
	}
	defer client.Close()
	events, err := client.Events(ctx, 0)
	if err != nil {
		return err
	}
	type span struct {
		count       int
		first, last time.Duration
	}
	var kinds []string
	spans, epochs := map[string]span{}, map[cell.ID]cell.Epoch{}
	for _, e := range events {
		at := e.Time.Sub(r.start)
		if e.Cell == nil || at < 0 {
			continue
		}
		if last := epochs[*e.Cell]; last != 0 && e.Epoch != last+1 {
			return fmt.Errorf("cell %d went from epoch %d to %d", *e.Cell, last, e.Epoch)
		}
		epochs[*e.Cell] = e.Epoch
		kind := fmt.Sprintf("%s (%s)", e.State, e.Cause)
		s, ok := spans[kind]
		if !ok {
			kinds, s.first = append(kinds, kind), at
		}
		spans[kind] = span{s.count + 1, s.first, at}
	}
	fmt.Printf("%d cells moved, each epoch by epoch\n", len(epochs))
	for _, kind := range kinds {
		s := spans[kind]
		fmt.Printf("  %4d %-34s %.3f s to %.3f s\n", s.count, kind, s.first.Seconds(), s.last.Seconds())
	}
	return nil
}
