package scenario

import (
	"context"
	"errors"
	"fmt"
	"os"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/wallet"
	"github.com/ferrowise/cellgate/wallet/importer"
)

// Setup describes a lab and its accounts.
type Setup struct {
	// Dir is the lab's folder. If it is empty, OnLab uses a temporary one.
	Dir string
	// KeepFailed keeps a temporary folder if the run fails, unless it was interrupted.
	KeepFailed bool
	Shape      lab.Options
	Users      int
	// Entries, if set, seeds a new lab with this much history instead of importing the users.
	Entries int
	// Days is as for `lab seed`.
	Days int
}

// Say tells of progress.
func (s Setup) Say(format string, args ...any) {
	if s.Shape.Progress != nil {
		s.Shape.Progress(fmt.Sprintf(format, args...))
	}
}

// Run is a lab that is up, with the load on it and what the checker must know of it.
type Run struct {
	Setup
	stopwatch
	Lab   *lab.Lab
	Info  lab.Info
	Admin *admin.Client
	// Known grows with each Cut.
	Known check.Scenario
	// Load is set while this process sends the load, and Loaders has the ids of processes that do.
	Load    *load.Run
	Loaders []int

	record string
	// borrowed says that the lab was running before, and so is left running.
	borrowed bool
}

// OnLab calls f with a lab that is up and has its accounts, and then cleans up.
func OnLab(ctx context.Context, s Setup, f func(*Run) error) (err error) {
	if s.Dir == "" {
		s.Dir, err = os.MkdirTemp("", "cellgate-lab-")
		if err != nil {
			return err
		}
		defer func() {
			if err != nil && s.KeepFailed && ctx.Err() == nil {
				s.Say("the logs and the record are kept in %s", s.Dir)
			} else {
				err = errors.Join(err, os.RemoveAll(s.Dir))
			}
		}()
	}
	r, err := Up(ctx, s)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, r.Close()) }()
	return f(r)
}

// Up brings up the lab in s.Dir, with its accounts. The caller must call Close.
func Up(ctx context.Context, s Setup) (_ *Run, err error) {
	before, _ := lab.Open(s.Dir) // lab.Up reports anything wrong with the folder.
	r := &Run{Setup: s, borrowed: before != nil && before.Running()}
	if before == nil && s.Entries > 0 {
		s.Say("seeding %d users with %d entries", s.Users, s.Entries)
		if err := lab.Seed(ctx, s.Dir, s.Shape, wallet.SeedSpec{Users: s.Users, Entries: s.Entries, Days: s.Days, UntilMicro: time.Now().UnixMicro()}, nil); err != nil {
			return nil, err
		}
	}
	err = r.Reshape(ctx, s.Shape)
	if err == nil && (s.Entries == 0 || r.Info.Regions != nil) {
		s.Say("importing %d users", s.Users)
		err = wrap("import the users", importer.OpenUsers(ctx, r.Lab, s.Users, nil))
	}
	if err != nil {
		return nil, errors.Join(err, r.Close())
	}
	return r, nil
}

// Reshape makes the lab whole, in the shape given.
func (r *Run) Reshape(ctx context.Context, shape lab.Options) error {
	shape.Tethered = !r.borrowed
	l, err := lab.Up(ctx, r.Dir, shape)
	if err != nil {
		return err
	}
	r.Lab = l
	return r.Connect()
}

// Connect reads the lab's nodes and tokens again.
func (r *Run) Connect() error {
	info, err := r.Lab.Info()
	if err != nil {
		return err
	}
	client, err := r.Lab.Admin()
	if err != nil {
		return err
	}
	if r.Admin != nil {
		r.Admin.Close()
	}
	r.Info, r.Admin = info, client
	return nil
}

// Close takes the lab down, unless it was running before.
func (r *Run) Close() error {
	if r.Admin != nil {
		r.Admin.Close()
	}
	if r.Lab == nil || r.borrowed {
		return nil
	}
	return r.Lab.Down()
}

// Steady names the phase whose latency is measured, and learns the network's floor under it.
func (r *Run) Steady(ctx context.Context, from, until time.Duration) (*admin.Status, error) {
	status, err := r.Admin.Status(ctx)
	if err != nil {
		return nil, err
	}
	r.Known.SteadyFrom, r.Known.SteadyUntil, r.Known.RoundTrips, r.Known.Standbys = from, until, r.Lab.RoundTrips(), standbys(status, r.Lab.RoundTrips())
	return status, nil
}

// Cut cuts a site off until Heal, and returns the time by which that was in force.
func (r *Run) Cut(name, site string) (time.Duration, error) {
	fault := check.Fault{Name: name, Sites: []string{site}, At: r.Elapsed()}
	err := r.Lab.Cut(site)
	fault.InForce = r.Elapsed()
	r.Known.Faults = append(r.Known.Faults, fault)
	return fault.InForce, err
}

// Heal ends the latest Cut, and returns when that was.
func (r *Run) Heal() (time.Duration, error) {
	now := r.Elapsed()
	r.Known.Faults[len(r.Known.Faults)-1].Until = now
	return now, r.Lab.Heal()
}

// Await asks for the status at an interval, until it meets a condition or a time of the run has come.
func (r *Run) Await(ctx context.Context, until, every time.Duration, condition func(*admin.Status) bool) (met bool) {
	for {
		status, err := r.Admin.Status(ctx)
		if err == nil && len(status.Cells) == cell.Count && condition(status) {
			return true
		}
		if r.Elapsed() >= until || !clock.Sleep(ctx, every) {
			return false
		}
	}
}

// Check judges the record of a load that has ended. A broken promise is in the
// report, and an error means that there is no verdict.
func (r *Run) Check(ctx context.Context) (*check.Report, error) {
	if err := r.Known.Save(r.record); err != nil {
		return nil, err
	}
	r.Say("checking the record against the ledgers")
	began := time.Now()
	report, err := check.Run(ctx, check.Options{Dir: r.record, Ledgers: check.API(r.Info.Target()), Scenario: r.Known})
	if err == nil {
		r.Say("checked in %.1f s", time.Since(began).Seconds())
	}
	return report, err
}

// AwaitTransfers waits until every store says that it has no transfer under way.
func (r *Run) AwaitTransfers(ctx context.Context) error {
	for _, n := range r.Info.Nodes {
		for n.Role == cell.RoleStore {
			metrics := scrape(ctx, labNode(n))
			if metrics != nil && metrics["pending_transfers"] == 0 {
				break
			}
			if !clock.Sleep(ctx, 100*time.Millisecond) {
				return fmt.Errorf("wait for the transfers of %s: %w", n.Name, ctx.Err())
			}
		}
	}
	return nil
}

// Measure is OnLab for a run that is checked at its end, like Check.
func Measure(ctx context.Context, s Setup, f func(*Run) error) (report *check.Report, err error) {
	s.KeepFailed = true
	err = OnLab(ctx, s, func(r *Run) (err error) {
		if err := f(r); err != nil {
			return err
		}
		report, err = r.Check(ctx)
		if err == nil && !report.Passed() {
			return ErrBroken
		}
		return err
	})
	if errors.Is(err, ErrBroken) {
		return report, nil
	}
	return report, err
}
