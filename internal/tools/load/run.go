package load

import (
	"context"
	"errors"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/history"
)

// LateAfter is how far behind its schedule a request may leave before it counts as late.
const LateAfter = 10 * time.Millisecond

// Stats counts attempts so far.
type Stats struct {
	// Answered and Failed count what the service did, before retries.
	Answered int64 `json:"answered"`
	Failed   int64 `json:"failed"`
	// Dropped and Late count where the generator fell short.
	Dropped int64 `json:"dropped"`
	Late    int64 `json:"late"`
	// Deaf is the longest time for which the generator did not look at its probes,
	// and so the most that it can have added to one's answer.
	Deaf time.Duration `json:"deaf_ns"`
	Seed uint64        `json:"seed,string"`
}

func (s Stats) String() string {
	return fmt.Sprintf("%d answered, %d failed, %d dropped, %d late, deaf for at most %d ms", s.Answered, s.Failed, s.Dropped, s.Late, s.Deaf.Milliseconds())
}

// Shortfall is a line that says that the generator was a limit, or empty if it kept up with 99% of
// the attempts, and so cannot have set a 99th percentile. behind counts those dropped or late.
func Shortfall(behind, attempts int64) string {
	if behind*100 <= attempts {
		return ""
	}
	return fmt.Sprintf("THE GENERATOR WAS A LIMIT: for want of CPU or connections, %.1f%% of its attempts were dropped, or left over %v late\n",
		100*float64(behind)/float64(max(attempts, behind)), LateAfter)
}

// Run is a load that is under way.
type Run struct {
	opts     Options
	client   history.Client
	start    time.Time // Has a monotonic reading.
	out      *history.Writer
	gateways []*gateway
	bySite   map[string][]*gateway

	answered, failed, dropped, late, deaf atomic.Int64

	stopping context.Context
	stop     context.CancelFunc
	// running counts the loop, its recorder and the watchers of readiness.
	running sync.WaitGroup
}

// Start checks the cluster, opens connections and begins the run. It returns at
// the run's start, or earlier if that was agreed. Ending ctx is like Stop. The
// caller must call Wait.
func Start(ctx context.Context, opts Options) (*Run, error) {
	if err := opts.Validate(); err != nil {
		return nil, err
	}
	r := &Run{opts: opts.withDefaults(), bySite: map[string][]*gateway{}}
	if !opts.Start.IsZero() {
		if time.Until(opts.Start) < 0 {
			return nil, fmt.Errorf("the agreed start, %s, has passed", opts.Start.Format(time.RFC3339))
		}
		r.setStart(opts.Start)
	}
	home, err := r.prepare(ctx)
	if err != nil {
		return nil, err
	}
	if opts.Called != nil {
		return r.startGoClient(ctx)
	}
	l, err := newLoop(r, home)
	if err != nil {
		return nil, errors.Join(err, r.out.Close(r.client))
	}
	r.stopping, r.stop = context.WithCancel(ctx)
	r.running.Go(func() { l.recorder.run(r.out) })
	for _, g := range r.gateways {
		r.running.Go(func() { r.watch(g, max(readyEvery, readyGap*time.Duration(len(r.gateways)))) })
	}
	if opts.Start.IsZero() {
		l.warm()
		r.setStart(time.Now())
	}
	r.running.Go(l.run)
	if r.opts.Workload.hasMarkets() {
		r.running.Go(r.runMarkets)
	}
	return r, nil
}

func (r *Run) startGoClient(ctx context.Context) (*Run, error) {
	c, err := newGoClient(r)
	if err != nil {
		return nil, errors.Join(err, r.out.Close(r.client))
	}
	r.stopping, r.stop = context.WithCancel(ctx)
	if r.opts.Start.IsZero() {
		r.setStart(time.Now())
	}
	r.running.Go(c.run)
	return r, nil
}

// setStart ties the run to the monotonic clock. It is the only use of the wall
// clock, which may therefore jump during the run.
func (r *Run) setStart(start time.Time) {
	host, _ := os.Hostname()
	boot, _ := os.ReadFile("/proc/sys/kernel/random/boot_id") // Elsewhere the host's name has to do.
	now, origin := readClocks()
	r.start = now.Add(start.Round(0).Sub(now))
	r.client = history.Client{
		Run: history.RunAt(start), Index: r.opts.Client, Count: r.opts.Clients,
		Machine: host + "/" + strings.TrimSpace(string(boot)), Origin: origin + r.start.Sub(now),
	}
}

// readClocks reads Go's clock, which is cheap, and the one that processes share,
// at as nearly one instant as it can.
func readClocks() (own time.Time, shared time.Duration) {
	narrowest := time.Duration(math.MaxInt64)
	for range 16 {
		before, now, after := clock.Now(), time.Now(), clock.Now()
		if after-before < narrowest {
			narrowest, own, shared = after-before, now, before+(after-before)/2
		}
	}
	return own, shared
}

// rate is the traffic that the loop sends. Markets send their own.
func (r *Run) rate() float64 {
	if r.opts.Workload.hasMarkets() {
		return 0
	}
	return r.share()
}

// share is this client's share of the traffic.
func (r *Run) share() float64 {
	if senders := r.opts.Clients - r.opts.Probers; r.opts.Client < senders {
		return r.opts.Rate / float64(senders)
	}
	return 0
}

// Elapsed is the time since the run's start, on the record's clock.
func (r *Run) Elapsed() time.Duration { return time.Since(r.start) }

// Began is the run's start, with a monotonic reading.
func (r *Run) Began() time.Time { return r.start }

// Stats returns the counts so far.
func (r *Run) Stats() Stats {
	return Stats{r.answered.Load(), r.failed.Load(), r.dropped.Load(), r.late.Load(), time.Duration(r.deaf.Load()), r.opts.Seed}
}

func (r *Run) count(a *history.Attempt) {
	switch {
	case a.Code == history.Dropped:
		r.dropped.Add(1)
	case a.Code.Failed():
		r.failed.Add(1)
	default:
		r.answered.Add(1)
	}
	if Late(a) {
		r.late.Add(1)
	}
}

// Late reports whether the generator was behind its schedule with an attempt.
func Late(a *history.Attempt) bool { return a.Try == 0 && a.Sent-a.Due > LateAfter }

// Stop ends the schedule and the retries. Attempts in flight still finish.
func (r *Run) Stop() { r.stop() }

// Wait returns when the run has ended and its record is complete.
func (r *Run) Wait() (Stats, error) {
	r.running.Wait()
	return r.Stats(), r.out.Close(r.client)
}
