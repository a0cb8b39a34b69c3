// Package drill runs fault schedules on a lab's real processes, under recorded
// load, and judges the outcome twice: each schedule says what the cluster must
// do meanwhile, and package check then tests every answer that clients got.
//
// Nodes contain no fault injection. Every fault is made from outside, with
// signals, the lab's proxies, and the files and limits of the lab's own processes.
package drill

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
)

// Drill is a fault schedule, with the outcome that it demands.
type Drill struct {
	Name    string `json:"name"`
	Summary string `json:"summary"`
	// Set is the smallest set that has this drill.
	Set Set `json:"set"`

	shape lab.Options
	// seeded gives the stores a history beneath their logs, so that a lost copy
	// has to be refilled from a snapshot.
	seeded bool
	// historyLocal, if set, has history go cold after so long, to the folders in places.
	historyLocal time.Duration
	// traffic adjusts the load.
	traffic func(*load.Options)
	// prepare, if set, runs before the load starts.
	prepare func(*run)
	// consumes has a consumer follow all events, and compares those with the ledgers.
	consumes bool
	// flawless demands that no request fails, at any site or time.
	flawless bool
	// slowest, if set, bounds the time of every answer to the load.
	slowest time.Duration
	// only, if set, names the promises that must hold, because the schedule has
	// an operator give up the others.
	only   []check.Promise
	script func(*run)
	// afterCheck, if set, makes further demands once the checker has passed.
	afterCheck func(*run, *check.Report)
}

// Set names a group of drills. Each includes the ones before it.
type Set string

// The sets.
const (
	Quick Set = "quick"
	CI    Set = "ci"
	All   Set = "all"
)

var sets = []Set{Quick, CI, All}

// Catalog returns every drill.
func Catalog() []Drill {
	return slices.Concat(siteDrills, standbyDrills, linkDrills, lastingDrills, controllerDrills, diskDrills, engineDrills, overrideDrills, restoreDrills, loadDrills, callerDrills, readDrills, commerceDrills, historyDrills, routerDrills, operationDrills, geographyDrills, randomDrills)
}

// Select returns the drills that are named, singly or by set.
func Select(names ...string) ([]Drill, error) {
	var chosen []Drill
	for _, name := range names {
		matches := slices.DeleteFunc(Catalog(), func(d Drill) bool {
			return d.Name != name && slices.Index(sets, d.Set) > slices.Index(sets, Set(name))
		})
		if len(matches) == 0 {
			return nil, fmt.Errorf("there is no drill or set %q: see `cellgate drill --list`", name)
		}
		chosen = append(chosen, matches...)
	}
	return chosen, nil
}

// Options apply to each drill of a run.
type Options struct {
	// Dir is where each drill makes its own folder. Empty means the system's
	// temporary folder. The folder is removed unless the drill fails or Keep is set.
	Dir  string
	Keep bool
	// Binary is the cellgate program. The default is this one.
	Binary string
	// Rate is the requests a second, apart from probes.
	Rate float64
	// Seed fixes a schedule's choices and the load, though not the processes'
	// timing. Zero draws a fresh one.
	Seed uint64
	// Faults is how many faults a random drill makes, at least.
	Faults int
	// Routers, if not zero, sends requests through a host's router and this many
	// in each site, unless the drill has routers of its own.
	Routers int
	// HTTP2 sends the load over that protocol.
	HTTP2 bool
	// Events adds a consumer of events to the drills that have none.
	Events bool
	// Parallel is how many drills run at once.
	Parallel int
	// Progress, if set, gets each line of each account as it happens, in one write.
	Progress io.Writer
}

// The defaults of Options.
const (
	DefaultRate   = 1000
	DefaultFaults = 30
)

// Validate reports what is wrong with the options.
func (o Options) Validate() error {
	if !(o.Rate > 0) || o.Faults < 1 || o.Parallel < 1 {
		return errors.New("the rate, the number of faults and the number of drills at once must be above zero")
	}
	if o.Routers < 0 || o.Routers > lab.MaxRouters {
		return fmt.Errorf("a site has 0 to %d routers", lab.MaxRouters)
	}
	return nil
}

// Outcome is how a drill ended.
type Outcome string

// The outcomes. Skipped means that this machine cannot make the drill's fault.
const (
	Passed  Outcome = "pass"
	Failed  Outcome = "fail"
	Skipped Outcome = "skip"
)

// Line is one step of a drill's account.
type Line struct {
	// At counts from the start of the load.
	At   time.Duration `json:"at_ns"`
	Text string        `json:"text"`
}

// Result is a drill's verdict and account.
type Result struct {
	Name    string  `json:"name"`
	Outcome Outcome `json:"outcome"`
	// Reason says why the drill failed or was skipped.
	Reason string        `json:"reason,omitempty"`
	Seed   uint64        `json:"seed,string"`
	Took   time.Duration `json:"took_ns"`
	// Faults counts what was done to the cluster, without repairs and operators' commands.
	Faults int `json:"faults"`
	// SlowestResume is the longest that a demand for writes took to be met.
	SlowestResume time.Duration `json:"slowest_resume_ns"`
	Account       []Line        `json:"account"`
	// Check is nil if the drill did not get as far as the checker.
	Check *check.Report `json:"check,omitempty"`
	// Dir holds the lab, its logs and the record, if they were kept.
	Dir string `json:"dir,omitempty"`
}

// Verdict returns an error that names the drills which failed, if any did.
func Verdict(results []Result) error {
	var failed []string
	for _, r := range results {
		if r.Outcome == Failed {
			failed = append(failed, r.Name)
		}
	}
	if failed != nil {
		return fmt.Errorf("%d of %d drills failed: %s", len(failed), len(results), list(failed))
	}
	return nil
}
