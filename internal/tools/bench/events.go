package bench

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/check"
	"github.com/ferrowise/cellgate/internal/tools/consumer"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

// Events is what the consumers of events saw. A delay is from a write's time, which is before its commit, until a consumer has it.
type Events struct {
	// PerSecond is how many each consumer got in the steady phase.
	PerSecond float64 `json:"per_second"`
	// Steady has the delays of that phase, and Cuts those of the two seconds from each cut's start.
	Steady  check.Percentiles `json:"steady"`
	Cuts    check.Percentiles `json:"cuts"`
	Longest time.Duration     `json:"longest_ns"`
	// CatchUp is the rate of a new consumer that reads everything, once the load has ended.
	CatchUp float64 `json:"catch_up_per_second"`
}

// afterCut is how long from a cut's start the writes count as made through it.
const afterCut = 2 * time.Second

// follower is a consumer of all events. Each begins at another site.
type follower struct {
	*consumer.Consumer
	via    *client.Client
	delays []delay
}

type delay struct {
	written time.Time
	took    time.Duration
}

func newFollower(r *scenario.Run, n int) (*follower, error) {
	target, sites := r.Info.Target(), r.Lab.SiteNames()
	config := client.Config{Token: target.Token, TLS: target.TLS}
	for i := range sites {
		for _, g := range target.Gateways {
			if g.Site == sites[(n+i)%len(sites)] {
				config.Gateways = append(config.Gateways, g.URL)
			}
		}
	}
	via, err := client.New(config)
	return &follower{Consumer: consumer.New(target.Regions), via: via}, err
}

// withConsumers runs the load while consumers follow its events, and then compares those with the ledgers.
func (r run) withConsumers(ctx context.Context, underLoad func() error) (err error) {
	if r.opts.Consumers == 0 {
		return underLoad()
	}
	followers := make([]*follower, r.opts.Consumers+1)
	for i := range followers {
		followers[i], err = newFollower(r.Run, i)
		if err != nil {
			return err
		}
		defer followers[i].via.Close()
	}
	late, followers := followers[0], followers[1:]
	if err := eachFollower(followers, func(f *follower) error { return f.CatchUp(ctx, f.via) }); err != nil {
		return err
	}
	following, stop := context.WithCancel(ctx)
	followed := make(chan error)
	go func() {
		followed <- eachFollower(followers, func(f *follower) error {
			f.Observe = func(e *client.Event) { f.delays = append(f.delays, delay{e.Time, time.Since(e.Time)}) }
			if err := f.Follow(following, f.via); following.Err() == nil {
				return err
			}
			return nil
		})
	}()
	err = underLoad()
	stop()
	if err := errors.Join(err, <-followed); err != nil {
		return err
	}
	events := r.timeEvents(followers)
	began, last := time.Now(), time.Now()
	late.Observe = func(*client.Event) { last = time.Now() } // Making sure of the end takes a wait.
	if err := late.CatchUp(ctx, late.via); err != nil {
		return err
	}
	events.CatchUp, r.result.Events = float64(late.Events)/last.Sub(began).Seconds(), events
	r.Say("comparing %d events with the ledgers", late.Events)
	return eachFollower(append(followers, late), func(f *follower) error { return f.Compare(ctx, f.via, nil) })
}

func eachFollower(followers []*follower, work func(*follower) error) error {
	var all sync.WaitGroup
	errs := make([]error, len(followers))
	for i, f := range followers {
		all.Go(func() { errs[i] = work(f) })
	}
	all.Wait()
	if err := errors.Join(errs...); err != nil {
		return fmt.Errorf("a consumer of events: %w", err)
	}
	return nil
}

func (r run) timeEvents(followers []*follower) *Events {
	e, start := new(Events), time.Now().Add(-r.Elapsed())
	var steady, cuts []time.Duration
	for _, f := range followers {
		for _, d := range f.delays {
			at := d.written.Sub(start)
			if r.Known.SteadyFrom <= at && at < r.Known.SteadyUntil {
				steady = append(steady, d.took)
			} else if slices.ContainsFunc(r.Known.Faults, func(f check.Fault) bool { return f.At <= at && at < f.At+afterCut }) {
				cuts = append(cuts, d.took)
			}
			e.Longest = max(e.Longest, d.took)
		}
	}
	e.PerSecond, e.Steady, e.Cuts = float64(len(steady)/len(followers))/r.opts.Duration.Seconds(), percentiles(steady), percentiles(cuts)
	return e
}

func percentiles(all []time.Duration) check.Percentiles {
	if len(all) == 0 {
		return check.Percentiles{}
	}
	slices.Sort(all)
	return check.Percentiles{P50: all[len(all)/2], P99: all[len(all)*99/100]}
}

func (e *Events) String() string {
	return fmt.Sprintf("events: %.0f/s, delay p50 %d ms, p99 %d ms; through cuts p99 %d ms; longest %d ms; catching up %.0f/s",
		e.PerSecond, e.Steady.P50.Milliseconds(), e.Steady.P99.Milliseconds(), e.Cuts.P99.Milliseconds(), e.Longest.Milliseconds(), e.CatchUp)
}
