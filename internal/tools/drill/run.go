package drill

import (
	"cmp"
	"context"
	"fmt"
	"math/rand/v2"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/lab"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
	"github.com/ferrowise/cellgate/internal/verify"
	"github.com/ferrowise/cellgate/wallet/service"
)

const (
	// users are few, so that a lost write or a stale read soon meets a witness.
	users         = 2000
	seededEntries = 200_000
	// probeEvery keeps every cell written from every site, however quiet its users.
	// Below the default rate, which is for a small machine, it is lightProbeEvery.
	probeEvery, lightProbeEvery = 2 * time.Second, 3 * time.Second

	warmUp = time.Second
)

// run is one drill under way. Its methods are the vocabulary of schedules. Like
// those of testing.T, they end the schedule at the first failure, so they return
// no errors and must be called from the schedule's own goroutine.
type run struct {
	Drill
	options Options
	ctx     context.Context //nolint:containedctx // It lasts exactly as long as the run.
	result  Result
	random  *rand.Rand

	// cluster is nil until the lab is up. The next three are taken from it.
	cluster *scenario.Run
	lab     *lab.Lab
	admin   *admin.Client
	// info has the newest tokens, and firstInfo those that the lab began with.
	info, firstInfo lab.Info
	http            *http.Client
	// canaries has an account in each cell. The load leaves them alone, so a drill
	// can write to them to ask whether a cell takes writes now.
	canaries [cell.Count]string

	consumer eventConsumer

	world
	// calms are the times in which no request may fail at a surviving site.
	calms    []period
	cleanups []func()
}

type period struct{ from, until time.Duration }

// Run runs the drill on a new lab, and leaves no process behind.
func (d Drill) Run(ctx context.Context, options Options) Result {
	seed, began := cmp.Or(options.Seed, rand.Uint64()>>32+1), time.Now()
	r := &run{
		Drill: d, options: options, ctx: ctx, random: rand.New(rand.NewPCG(seed, 0)),
		result: Result{Name: d.Name, Outcome: Passed, Seed: seed},
		http:   &http.Client{Transport: &http.Transport{MaxIdleConnsPerHost: cell.Count}, Timeout: callTimeout},
	}
	r.try(r.setUp)
	if r.result.Outcome == Passed {
		r.try(func() { r.script(r) })
	}
	// A schedule that failed may have lost data too, which is worth knowing.
	if r.now() > 0 && r.result.Outcome != Skipped && ctx.Err() == nil {
		r.try(r.finish)
	}
	for _, cleanup := range slices.Backward(r.cleanups) {
		r.try(cleanup)
	}
	r.result.Took = time.Since(began)
	return r.result
}

// try runs a phase, which may end early through r.end.
func (r *run) try(phase func()) {
	done := make(chan struct{})
	go func() {
		defer close(done)
		phase()
	}()
	<-done
}

// end leaves the present phase. The first reason is the drill's.
func (r *run) end(outcome Outcome, reason string) {
	if r.ctx.Err() != nil {
		reason = "interrupted"
	}
	if r.result.Outcome == Passed {
		r.result.Outcome, r.result.Reason = outcome, reason
	}
	r.say("%s: %s", outcome, reason)
	runtime.Goexit()
}

func (r *run) skip(format string, args ...any) { r.end(Skipped, fmt.Sprintf(format, args...)) }

func (r *run) demand(ok bool, format string, args ...any) {
	if !ok {
		r.end(Failed, fmt.Sprintf(format, args...))
	}
}

func (r *run) must(err error) { r.demand(err == nil, "%v", err) }

func (r *run) atEnd(cleanup func()) { r.cleanups = append(r.cleanups, cleanup) }

func (r *run) now() time.Duration {
	if r.cluster == nil {
		return 0
	}
	return r.cluster.Elapsed()
}

func (r *run) say(format string, args ...any) {
	line := Line{r.now(), fmt.Sprintf(format, args...)}
	r.result.Account = append(r.result.Account, line)
	if r.options.Progress != nil {
		fmt.Fprintf(r.options.Progress, "%s %6.1f s  %s\n", r.Name, line.At.Seconds(), line.Text)
	}
}

func (r *run) sleep(d time.Duration) {
	clock.Sleep(r.ctx, d)
	r.must(r.ctx.Err())
}

// sleepUpTo sleeps for a random time.
func (r *run) sleepUpTo(d time.Duration) { r.sleep(time.Duration(r.random.Int64N(int64(d)))) }

func (r *run) path(elem ...string) string {
	return filepath.Join(append([]string{r.result.Dir}, elem...)...)
}

func (r *run) setUp() {
	r.must(r.ctx.Err())
	dir, err := os.MkdirTemp(r.options.Dir, "cellgate-drill-"+r.Name+"-")
	r.must(err)
	// Paths under it are written to files, which would take them as relative to themselves.
	r.result.Dir, err = filepath.Abs(dir)
	r.must(err)
	r.atEnd(r.removeFolder)
	r.atEnd(r.http.CloseIdleConnections)

	if r.options.Routers > 0 && r.shape.Routers == 0 {
		r.shape = throughRouters(r.shape, r.options.Routers)
	}
	r.shape.Stores, r.shape.Gateways = max(r.shape.Stores, 1), max(r.shape.Gateways, 1)
	r.shape.Binary, r.shape.HistoryLocal = r.options.Binary, r.historyLocal
	for i := 0; r.historyLocal > 0 && i < len(places); i++ {
		r.shape.HistoryAt = append(r.shape.HistoryAt, (&url.URL{Scheme: "file", Path: r.path(places[i])}).String())
	}
	setup := scenario.Setup{Dir: r.path("lab"), Shape: r.shape, Users: users}
	if r.seeded {
		setup.Entries = seededEntries
	}
	r.cluster, err = scenario.Up(r.ctx, setup)
	r.follow(err)
	r.firstInfo = r.info
	r.atEnd(func() { r.must(r.cluster.Close()) })
	r.canaries = r.info.Regions.Accounts("canary-")
	r.openCanaries()
	if r.prepare != nil {
		r.prepare(r)
	}
	r.startLoad()
	r.maybeConsume()
	r.sleep(warmUp)
}

// up brings the lab to r.shape.
func (r *run) up() { r.follow(r.cluster.Reshape(r.ctx, r.shape)) }

// connect reads the lab's nodes and tokens.
func (r *run) connect() { r.follow(r.cluster.Connect()) }

// follow takes up the lab as it is after a change, unless that failed.
func (r *run) follow(err error) {
	r.must(err)
	r.lab, r.info, r.admin = r.cluster.Lab, r.cluster.Info, r.cluster.Admin
	r.learn(r.info.Nodes)
	r.consumer.target.Store(new(r.info.Target()))
}

func (r *run) startLoad() {
	options := load.Options{
		Target: r.info.Target(), Dir: r.path("record"), Workload: load.Reference,
		Rate: r.options.Rate, Seed: r.result.Seed, ProbeEvery: probeEvery, HTTP2: r.options.HTTP2,
	}
	if options.Rate < DefaultRate {
		options.ProbeEvery = lightProbeEvery
	}
	if r.traffic != nil {
		r.traffic(&options)
	}
	r.must(r.cluster.StartLoad(r.ctx, options))
	r.atEnd(func() { _ = r.cluster.StopLoad() }) // Unless finish has stopped it, nobody reads the record.
	r.say("%d sites serve %d users; the seed is %d", len(r.sites), users, r.result.Seed)
}

func (r *run) removeFolder() {
	if !r.options.Keep && (r.result.Outcome != Failed || r.ctx.Err() != nil) {
		r.must(os.RemoveAll(r.result.Dir))
		r.result.Dir = ""
	}
}

// finish repairs everything, and then judges the record.
func (r *run) finish() {
	r.repair()
	r.whole()
	r.movesInOrder()
	r.must(r.cluster.StopLoad())
	r.cluster.Known.Faults = r.losses
	report, err := r.cluster.Check(r.ctx)
	r.must(err)
	r.result.Check = report
	r.say("check: %s", report.Verdict())
	r.judge(report)
	r.checkConsumer()
	if r.afterCheck != nil {
		r.afterCheck(r, report)
	}
	if r.spoilt {
		result := r.verify()
		r.demand(result.Verdict != verify.Faulty, "verify finds a fault in %d cells, such as %+v, or in the books: %v",
			len(result.Differing), result.Differing[:min(1, len(result.Differing))], result.Books.Problems)
	}
	r.nobodyCrashed()
}

func (r *run) judge(report *check.Report) {
	r.demand(report.Acknowledged > 0, "no write was acknowledged")
	r.demand(report.Passed() || r.only != nil, "promises were broken: %v; for example, %v", report.Broken, report.Violations[:min(3, len(report.Violations))])
	for _, promise := range r.only {
		r.demand(report.Broken[promise] == 0, "the promise %s was broken", promise)
		r.say("%s held, which is among the few that this drill keeps", promise)
	}
	// This covers the times between the schedule's demands, such as planned work.
	gap := report.LongestGap
	r.demand(gap.Length <= check.Bound || r.cellsWaited, "cell %d took no write for %v, from %v on", gap.Cell, gap.Length, gap.From)
	r.demand(report.Failed == 0 || !r.flawless, "%d requests failed: %v", report.Failed, report.Failures)
	var slowest time.Duration
	for second, counts := range report.Series {
		slowest = max(slowest, counts.Reads.Quantile(1), counts.Writes.Quantile(1))
		from := time.Duration(second) * time.Second
		calm := slices.ContainsFunc(r.calms, func(p period) bool { return p.from <= from && from+time.Second <= p.until })
		r.demand(counts.FailedAtSurvivors == 0 || !calm,
			"%d requests failed at surviving sites in second %d, when all should have been calm; the whole run had %v",
			counts.FailedAtSurvivors, second, report.Failures)
	}
	if r.slowest > 0 {
		r.say("the slowest answer took %.2f s", slowest.Seconds())
		r.demand(slowest <= r.slowest, "an answer took %v, and may take %v", slowest, r.slowest)
	}
}

// verify compares the copies that no client reads, and adds up all the money.
// A spare that is still being filled is left out.
func (r *run) verify() *verify.Result {
	result, err := verify.Run(r.ctx, r.admin, service.App, verify.Options{Share: 1})
	r.must(err)
	r.say("verify: %s, after reading %d copies", result.Verdict, result.Copies)
	return result
}
