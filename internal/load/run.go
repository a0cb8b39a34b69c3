package load

import (
	"context"
	"fmt"
	"math"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/time/rate"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/clock"
	"github.com/ferrowise/cellgate/internal/history"
)

// LateAfter is how far behind its schedule a request may leave before it counts as late.
const LateAfter = 10 * time.Millisecond

// Stats counts attempts so far.
type Stats struct {
	// Answered and Failed count what the service did, before retries.
	Answered int64 `json:"answered"`
	Failed   int64 `json:"failed"`
	// Dropped and Late count where the generator fell short.
	Dropped int64  `json:"dropped"`
	Late    int64  `json:"late"`
	Seed    uint64 `json:"seed,string"`
}

func (s Stats) String() string {
	return fmt.Sprintf("%d answered, %d failed, %d dropped, %d late", s.Answered, s.Failed, s.Dropped, s.Late)
}

// Run is a load that is under way.
type Run struct {
	opts     Options
	client   history.Client
	start    time.Time // Has a monotonic reading.
	out      *history.Writer
	gateways []*gateway
	bySite   map[string][]*gateway

	keys        atomic.Uint64
	epochs      [cell.Count]atomic.Uint64 // The highest seen, from which stamps are made.
	stormBudget *rate.Limiter

	answered, failed, dropped, late atomic.Int64

	// A run ends in this order: the schedules, the requests that they started
	// (retries included), and then the goroutines that served those.
	stopping                     context.Context
	stop                         context.CancelFunc
	schedules, requests, workers sync.WaitGroup
}

// Start checks the cluster, opens connections and begins the run. It returns at
// the run's start, or earlier if that was agreed. Ending ctx is like Stop. The
// caller must call Wait.
func Start(ctx context.Context, opts Options) (*Run, error) {
	if err := opts.Validate(); err != nil {
		return nil, err
	}
	r := &Run{opts: opts.withDefaults(), bySite: map[string][]*gateway{}}
	r.stormBudget = rate.NewLimiter(rate.Limit((opts.Storm-1)*r.rate()), 1+int(opts.Storm*r.rate()/10))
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
	r.stopping, r.stop = context.WithCancel(ctx)
	ctx = context.WithoutCancel(ctx) // Attempts in flight are always seen to their end.
	r.warm(ctx)
	if opts.Start.IsZero() {
		r.setStart(time.Now())
	}
	r.schedules.Go(func() { r.sendProbes(ctx) })
	if r.opts.Workload == Hot {
		for i := r.opts.Client; i < opts.Callers; i += r.opts.Clients {
			r.schedules.Go(func() { r.callHot(ctx, home[i/r.opts.Clients%len(home)]) })
		}
	} else if opts.Rate > 0 {
		r.schedules.Go(func() { r.sendTraffic(ctx) })
	}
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

func (r *Run) rate() float64 { return r.opts.Rate / float64(r.opts.Clients) }

// Elapsed is the time since the run's start, on the record's clock.
func (r *Run) Elapsed() time.Duration { return time.Since(r.start) }

// Stats returns the counts so far.
func (r *Run) Stats() Stats {
	return Stats{r.answered.Load(), r.failed.Load(), r.dropped.Load(), r.late.Load(), r.opts.Seed}
}

func (r *Run) record(a *history.Attempt) {
	r.out.Add(a)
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
	r.schedules.Wait()
	const lastRetries = 3 * time.Second
	timer := time.AfterFunc(lastRetries, r.stop)
	r.requests.Wait()
	timer.Stop()
	r.stop()
	for _, g := range r.gateways {
		g.traffic.close()
		g.probes.close()
	}
	r.workers.Wait()
	return r.Stats(), r.out.Close(r.client)
}
