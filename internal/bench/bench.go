// Package bench measures a lab: it starts one, loads it, cuts sites, checks the
// record and reports the outage, the latency and the cost of a request.
package bench

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/check"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/importer"
)

// The values of Options.Cut other than a site's name.
const (
	CutNone   = "none"
	CutEach   = "each"
	CutLeader = "leader"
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
	// Processes is the number of load processes. Zero suits it to the rate.
	Processes int
	// The steady phase lasts Duration and follows Warmup. The cuts come after it.
	Warmup, Duration time.Duration
	Cut              string
	// Cuts is the number of cuts. Zero means one, or five for CutEach.
	Cuts int
	// Each cut lasts CutFor, and is followed by a wait of up to Failback for the
	// site's cells to return.
	CutFor, Failback time.Duration
}

// Validate reports what is wrong with the options.
func (o Options) Validate() error {
	switch {
	case !slices.Contains(append(lab.SiteNames[:], CutNone, CutEach, CutLeader), o.Cut):
		return fmt.Errorf("cannot cut %q: name a site from a to e, or %s, %s or %s", o.Cut, CutEach, CutLeader, CutNone)
	case o.Duration <= 0 || o.CutFor <= 0 || o.Warmup < 0 || o.Failback < 0:
		return errors.New("the steady phase and each cut must last some time, and no duration can be negative")
	case o.Cuts < 0 || o.Entries < 0 || o.Processes < 0:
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
		return cmp.Or(o.Cuts, len(lab.SiteNames))
	}
	return cmp.Or(o.Cuts, 1)
}

func (o Options) report(format string, args ...any) {
	if o.Lab.Progress != nil {
		o.Lab.Progress(fmt.Sprintf(format, args...))
	}
}

// Result is a benchmark's findings.
type Result struct {
	*check.Report
	Seed uint64 `json:"seed,string"`
	// Cuts matches Report.Outages.
	Cuts []Cut `json:"cuts"`
	Cost Cost  `json:"cost"`
}

// Run runs a benchmark. A broken promise is in the result; an error means that
// there is no verdict.
func Run(ctx context.Context, opts Options) (result *Result, err error) {
	if err := opts.Validate(); err != nil {
		return nil, err
	}
	opts.Load.Seed = cmp.Or(opts.Load.Seed, rand.Uint64())
	if opts.Lab.Binary == "" {
		if opts.Lab.Binary, err = os.Executable(); err != nil {
			return nil, err
		}
	}
	if opts.Dir == "" {
		if opts.Dir, err = os.MkdirTemp("", "cellgate-bench-"); err != nil {
			return nil, err
		}
		defer func() {
			if ctx.Err() != nil || err == nil && result.Passed() {
				err = errors.Join(err, os.RemoveAll(opts.Dir))
			} else {
				opts.report("the logs and the record are kept in %s", opts.Dir)
			}
		}()
	}
	return runIn(ctx, opts)
}

// runIn brings up the lab in opts.Dir, and leaves it running only if it was.
func runIn(ctx context.Context, opts Options) (_ *Result, err error) {
	before, _ := lab.Open(opts.Dir) // Up reports anything wrong with the folder.
	leaveUp := before != nil && before.Running()
	opts.Lab.Tethered = !leaveUp
	if before == nil && opts.Entries > 0 {
		opts.report("seeding %d users with %d entries", opts.Load.Users, opts.Entries)
		if err := lab.Seed(ctx, opts.Dir, opts.Lab, wallet.SeedSpec{Users: opts.Load.Users, Entries: opts.Entries}, nil); err != nil {
			return nil, err
		}
	}
	l, err := lab.Up(ctx, opts.Dir, opts.Lab)
	if err != nil {
		return nil, err
	}
	if !leaveUp {
		defer func() { err = errors.Join(err, l.Down()) }()
	}
	return (&run{Options: opts, lab: l}).measure(ctx)
}

// run is a benchmark whose lab is up.
type run struct {
	Options
	lab      *lab.Lab
	info     lab.Info
	start    time.Time
	loaders  []int // their process ids
	scenario check.Scenario
	result   Result
}

func (r *run) measure(ctx context.Context) (_ *Result, err error) {
	if r.info, err = r.lab.Info(); err != nil {
		return nil, err
	}
	if r.Entries == 0 {
		r.report("importing %d users", r.Load.Users)
		if err := importer.OpenUsers(ctx, r.lab, r.Load.Users, nil); err != nil {
			return nil, fmt.Errorf("import the users: %w", err)
		}
	}
	record, err := os.MkdirTemp(r.lab.Dir(), "record-")
	if err != nil {
		return nil, err
	}
	if err := r.underLoad(ctx, record, r.phases); err != nil {
		return nil, err
	}
	if err := r.scenario.Save(record); err != nil {
		return nil, err
	}
	r.report("checking the record against the ledgers")
	began := time.Now()
	r.result.Report, err = check.Run(ctx, check.Options{Dir: record, Ledgers: check.API(r.info.Target()), Scenario: r.scenario})
	if err != nil {
		return nil, err
	}
	r.report("checked in %.1f s", time.Since(began).Seconds())
	r.result.Seed = r.Load.Seed
	r.result.Cost.divide(r.result.Requests)
	return &r.result, nil
}
