//go:build linux

// Strain loads a lab, applies timed faults, and prints what callers and stores
// went through in each second. Where `cellgate bench` gives a run's verdict,
// this shows its course, with the stores confined so that they are the
// bottleneck. docs/overload.md has the commands.
package main

import (
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"strings"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/internal/check"
	"github.com/ferrowise/cellgate/internal/lab"
	"github.com/ferrowise/cellgate/internal/load"
	"github.com/ferrowise/cellgate/internal/threads"
)

type options struct {
	dir, binary, pins, steps string
	lab                      lab.Options
	load                     load.Options
	hot, probed              int
	quota                    float64
	check                    bool
}

func main() {
	var o options
	flag.StringVar(&o.dir, "dir", "", "the `folder` of a seeded lab that is down")
	flag.StringVar(&o.binary, "binary", "cellgate", "the `program` that the nodes run")
	flag.StringVar(&o.pins, "pin", "", "confine nodes to cores, as `store-a1=2,store-b1=3,gateway=8-15`")
	flag.Float64Var(&o.quota, "quota", 0, "give each store this `share` of one core (needs root and cgroup v1)")
	flag.StringVar(&o.steps, "steps", "", "timed faults, as `'10s cut c; 20s heal'`: "+verbs)
	flag.IntVar(&o.lab.Gateways, "gateways", 0, "gateways in each site")
	flag.Float64Var(&o.lab.PushShare, "push-share", 0, "the share of gateways that delay-push and block-push act on")
	flag.IntVar(&o.load.Users, "users", 1_000_000, "accounts that the lab was seeded with")
	flag.Float64Var(&o.load.Rate, "rate", 10_000, "requests a second")
	flag.DurationVar(&o.load.Duration, "duration", 30*time.Second, "how long to send for")
	flag.Float64Var(&o.load.Storm, "storm", 0, "as for `cellgate load`")
	flag.DurationVar(&o.load.StormFrom, "storm-from", 0, "as for `cellgate load`")
	flag.DurationVar(&o.load.HangUp, "hang-up", load.DefaultHangUp, "as for `cellgate load`")
	flag.Float64Var(&o.load.Surge, "surge", 0, "as for `cellgate load`")
	flag.DurationVar(&o.load.SurgeFrom, "surge-from", 0, "as for `cellgate load`")
	flag.DurationVar(&o.load.SurgeUntil, "surge-until", 0, "as for `cellgate load`")
	flag.IntVar(&o.probed, "probed", 6, "how many of the `cells` that a cut stops to time the outage on")
	flag.IntVar(&o.hot, "hot", 0, "add a second load of this many `callers` on one account")
	flag.BoolVar(&o.check, "check", false, "check the record against the ledgers")
	flag.Parse()
	go threads.Fit(2)

	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt)
	err := strain(ctx, o)
	if stop(); err != nil {
		fmt.Fprintln(os.Stderr, "strain:", err)
		os.Exit(1)
	}
}

func strain(ctx context.Context, o options) (err error) {
	steps, err := parseSteps(o.steps)
	if err != nil {
		return err
	}
	if o.dir == "" || o.check && o.hot > 0 {
		return errors.New("give -dir, and -check only without -hot: the checker allows one load")
	}
	if o.lab.Binary, err = writeLauncher(o); err != nil {
		return err
	}
	defer func() { err = errors.Join(err, removeQuotas()) }()
	o.lab.Tethered = true
	began := time.Now()
	l, err := lab.Up(ctx, o.dir, o.lab)
	if err != nil {
		return err
	}
	defer func() { err = errors.Join(err, l.Down()) }()
	fmt.Printf("the lab was up in %.1f s\n", time.Since(began).Seconds())

	o.load.Users -= probeUsers
	r := &run{lab: l, labOptions: o.lab, probed: o.probed, hot: o.hot > 0, spareUsers: o.load.Users}
	if r.info, err = l.Info(); err != nil {
		return err
	}
	if err := setQuotas(r.info, o.quota); err != nil {
		return err
	}
	o.load.Target, o.load.Dir = r.info.Target(), filepath.Join(o.dir, fmt.Sprint("record-", began.Unix()))
	// Each gateway is also watched over a connection, and probes take more.
	o.load.Connections = load.DefaultConnections - len(r.info.Gateways())
	if strings.Contains(o.steps, killGateways) {
		first, _ := splitGateways(r.info)
		o.load.Target = lab.Info{Token: r.info.Token, Nodes: first}.Target()
	}
	if err := r.underLoad(ctx, o, steps); err != nil {
		return err
	}
	if err := errors.Join(r.printTraffic(o.load), r.printEvents(ctx), r.printPush()); err != nil || !o.check {
		return err
	}
	return r.check(ctx, o.load.Dir)
}

// run is a lab under load, and what has been seen of it.
type run struct {
	lab        *lab.Lab
	labOptions lab.Options
	info       lab.Info
	load       *load.Run
	start      time.Time
	hot        bool
	cut        cut
	samples    []sample
	// probed is the number of stopped cells to probe, with accounts from spareUsers on.
	probed, spareUsers int
	probing            sync.WaitGroup
}

func (r *run) underLoad(ctx context.Context, o options, steps []step) (err error) {
	if r.load, err = load.Start(ctx, o.load); err != nil {
		return err
	}
	r.start = time.Now().Add(-r.load.Elapsed())
	before := r.cpuByRole()
	watched := make(chan []sample)
	go func() { watched <- r.watch(ctx, o.load.Duration) }()
	err = errors.Join(r.apply(ctx, steps), heat(ctx, o))
	stats, loadErr := r.load.Wait()
	r.samples = <-watched
	r.probing.Wait()
	fmt.Println("attempts:", stats)
	for role, seconds := range r.cpuByRole() {
		used := seconds - before[role]
		fmt.Printf("%ss used %.2f cores, %.0f µs an answer\n", role, used/r.load.Elapsed().Seconds(), 1e6*used/float64(max(stats.Answered, 1)))
	}
	return errors.Join(err, loadErr)
}

// heat runs the load on one account, through the middle third of the run.
func heat(ctx context.Context, o options) error {
	third := o.load.Duration / 3
	if o.hot == 0 || !load.Sleep(ctx, third) {
		return nil
	}
	hot, err := load.Start(ctx, load.Options{
		Target: o.load.Target, Dir: o.load.Dir + "-hot", Users: o.load.Users, Workload: load.Hot, Callers: o.hot, Duration: third,
	})
	if err != nil {
		return err
	}
	stats, err := hot.Wait()
	fmt.Printf("hot account, for %s: %s\n", third, stats)
	return err
}

func (r *run) check(ctx context.Context, record string) error {
	if err := r.lab.Heal(); err != nil {
		return err
	}
	report, err := check.Run(ctx, check.Options{Dir: record, Ledgers: check.API(r.info.Target())})
	if err != nil {
		return err
	}
	if fmt.Println("check:", report.Verdict()); !report.Passed() {
		return fmt.Errorf("a promise was broken: %v", report.Violations[0])
	}
	return nil
}
