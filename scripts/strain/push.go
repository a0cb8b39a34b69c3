//go:build linux

package main

import (
	"bytes"
	"encoding/json"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/lab"
)

// table is a log line that says which routes a member or a gateway holds.
type table struct {
	Time time.Time `json:"time"`
	Sum  uint64    `json:"epoch_sum"`
}

// tablesOf returns the tables that a node has held since the run began, oldest first.
func (r *run) tablesOf(n lab.Node) (tables []table, err error) {
	text, err := os.ReadFile(n.Log)
	for line := range bytes.Lines(text) {
		var t table
		if json.Unmarshal(line, &t) == nil && t.Sum > 0 && t.Time.After(r.start) {
			tables = append(tables, t)
		}
	}
	return tables, err
}

// printPush times each commit from the first member that applied it, which is the
// leader, to the last gateway that was not cut off. The nodes share one clock.
func (r *run) printPush() error {
	commits, gateways := map[uint64]time.Time{}, map[lab.Node][]table{}
	for _, n := range r.info.Nodes {
		tables, err := r.tablesOf(n)
		if err != nil {
			return err
		}
		if n.Role == cell.RoleGateway {
			gateways[n] = tables
			continue
		}
		for _, t := range tables {
			if first, ok := commits[t.Sum]; !ok || t.Time.Before(first) {
				commits[t.Sum] = t.Time
			}
		}
	}
	phases := map[string][]time.Duration{}
	for sum, committed := range commits {
		at, slowest := committed.Sub(r.start), time.Duration(0)
		if at > r.samples[len(r.samples)-1].at-time.Second {
			continue // Its push may be under way still.
		}
		for n, tables := range gateways {
			switch i := slices.IndexFunc(tables, func(t table) bool { return t.Sum >= sum }); {
			case n.Site == r.cut.site && r.cut.covers(at, 0):
			case i < 0:
				slowest = never
			default:
				slowest = max(slowest, tables[i].Time.Sub(committed))
			}
		}
		phase := "outside a cut"
		if r.cut.covers(at, 0) {
			phase = "in the cut"
		}
		phases[phase] = append(phases[phase], slowest)
	}
	for phase, all := range phases {
		slices.Sort(all)
		fmt.Printf("commit to last gateway, %s: %d ms; median of %d, %d ms\n",
			phase, all[len(all)-1].Milliseconds(), len(all), all[len(all)/2].Milliseconds())
	}
	return nil
}
