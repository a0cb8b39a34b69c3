// Package bench measures a lab: it starts one, loads it, cuts sites, checks the
// record and reports the outage, the latency and the cost of a request.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

// The values of Options.Cut other than a site's name.
const (
	CutNone   = "none"
	CutEach   = "each"
	CutLeader = "leader"
	// CutHot is the site that is home to history.Hot.
	CutHot = "hot"
)

// Options describes a benchmark.
type Options struct {
	// Dir keeps the lab and the record. If it is empty, a temporary folder is
	// used, and kept only if the run fails.
	Dir string
	Lab lab.Options
	// Load gives the users, workload, rate, callers, seed, storm and probe interval.
	Load load.Options
	// Entries, if set, seeds a new lab with this much history instead of importing.
	Entries int
	// Days is as for `lab seed`.
	Days int
	// Processes is the number of load processes. Zero suits it to the rate.
	Processes int
	// Consumers is how many follow all events.
	Consumers int
	// The steady phase lasts Duration and follows Warmup. The cuts come after it.
	Warmup, Duration time.Duration
	Cut              string
	// Cuts is the number of cuts. Zero means one, or one for each site with CutEach.
	Cuts int
	// Each cut lasts CutFor, and is followed by a wait of up to Failback for the
	// site's cells to return.
	CutFor, Failback time.Duration
}

// Validate reports what is wrong with the options.
func (o Options) Validate() error {
	switch sites := o.Lab.SiteNames(); {
	case !slices.Contains(append(sites, CutNone, CutEach, CutLeader, CutHot), o.Cut):
		return fmt.Errorf("cannot cut %q: name a site from a to %s, or %s, %s, %s or %s", o.Cut, sites[len(sites)-1], CutEach, CutLeader, CutHot, CutNone)
	case o.Duration <= 0 || o.CutFor <= 0 || o.Warmup < 0 || o.Failback < 0:
		return errors.New("the steady phase and each cut must last some time, and no duration can be negative")
	case o.Days != 0 && o.Entries == 0:
		return errors.New("--days needs --entries")
	case o.Cuts < 0 || o.Entries < 0 || o.Processes < 0 || o.Consumers < 0:
		return errors.New("a count cannot be negative")
	case o.Cut != CutNone && o.Load.ProbeEvery <= 0:
		return errors.New("a cut is measured by probes, so their interval must be above zero")
	}
	return o.Load.Validate()
}

func (o Options) cuts() int {
	switch o.Cut {
	case CutNone:
		return 0
	case CutEach:
		return cmp.Or(o.Cuts, len(o.Lab.SiteNames()))
	}
	return cmp.Or(o.Cuts, 1)
}

// Result is a benchmark's findings.
type Result struct {
	*check.Report
	Seed uint64 `json:"seed,string"`
	// Cuts matches Report.Outages.
	Cuts []Cut `json:"cuts"`
	Cost Cost  `json:"cost"`
	// Events is nil if there were no consumers.
	Events *Events `json:"events,omitempty"`
}

// Run runs a benchmark. A broken promise is in the result; an error means that
// there is no verdict.
func Run(ctx context.Context, opts Options) (result *Result, err error) {
	if err := opts.Validate(); err != nil {
		return nil, err
	}
	traffic := opts.Load
	traffic.Seed, traffic.ProbeAfter = cmp.Or(traffic.Seed, rand.Uint64()), opts.Warmup+opts.Duration
	traffic.Duration = traffic.ProbeAfter + time.Minute + time.Duration(opts.cuts())*(opts.CutFor+check.Bound+opts.Failback)
	if opts.cuts() == 0 {
		traffic.ProbeEvery = 0
	}
	result = &Result{Seed: traffic.Seed}
	setup := scenario.Setup{Dir: opts.Dir, Shape: opts.Lab, Users: traffic.Users, Entries: opts.Entries, Days: opts.Days}
	result.Report, err = scenario.Measure(ctx, setup, func(r *scenario.Run) error {
		bench := run{r, opts, result}
		return bench.withConsumers(ctx, func() error { return r.UnderLoad(ctx, traffic, opts.Processes, bench.phases) })
	})
	if err != nil {
		return nil, err
	}
	result.Cost.divide(result.Requests)
	return result, nil
}
