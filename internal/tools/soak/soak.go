// Package soak keeps a lab under load through a long series of ordinary faults. It checks every
// answer, blames each late one on a fault and a cause, and watches that nothing grows.
package soak

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/load"
	"github.com/ferrowise/cellgate/internal/tools/scenario"
)

const (
	// Limit is the time from when a request is due, within which it must be answered.
	Limit = 2 * time.Second
	// lateInMillion is how many requests may miss the Limit: 99.999% must not.
	lateInMillion = 10
	// maxKept bounds the late calls that are kept for blaming. The rest are only counted.
	maxKept        = 1_000_000
	settlePatience = 5 * time.Minute
)

// Options describe a soak.
type Options struct {
	scenario.Setup
	// Rate is the requests a second.
	Rate     float64
	Duration time.Duration
	// Every is the time from the start of one fault to that of the next. A fault lasts up to half of it.
	Every time.Duration
	// Kinds are those that faults are drawn from. With none, the soak shows what rate the lab carries.
	Kinds []Kind
	// Rollout restarts every node with `cellgate rollout`, from the middle on, while the faults go on.
	Rollout bool
	// Seed fixes the faults and the load, though not the processes' timing. Zero draws a fresh one.
	Seed uint64
}

// Validate reports what is wrong with the options.
func (o *Options) Validate() error {
	for _, kind := range o.Kinds {
		if !slices.Contains(Kinds, kind) {
			return fmt.Errorf("there is no fault %q: the kinds are %v", kind, Kinds)
		}
	}
	switch {
	case !(o.Rate > 0) || o.Duration <= 0:
		return errors.New("the rate and the duration must be above zero")
	case o.Every < leastEvery:
		return fmt.Errorf("faults must be at least %v apart", leastEvery)
	case o.Shape.Regions:
		return errors.New("a soak runs without regions")
	}
	return load.Options{Users: o.Users, Rate: o.Rate}.Validate()
}

// soak is one under way.
type soak struct {
	Options
	*scenario.Run
	result *Result
	// restarting is held for reading while the rollout has a node down.
	restarting sync.RWMutex

	mu sync.Mutex // Guards the result's counts and faults, and late.
	// late has the calls that missed the Limit.
	late []load.Call
}

// Run runs a soak. An error means that it could not be completed, and what it found is in the result.
func Run(ctx context.Context, o Options) (*Result, error) {
	o.Seed = cmp.Or(o.Seed, rand.Uint64()>>32+1)
	s := &soak{Options: o, result: &Result{Seed: o.Seed, Rate: o.Rate, Duration: o.Duration}}
	var err error
	s.result.Check, err = scenario.Measure(ctx, o.Setup, func(r *scenario.Run) error {
		s.Run = r
		return s.run(ctx)
	})
	return s.result, err
}

func (s *soak) run(ctx context.Context) error {
	err := s.StartLoad(ctx, load.Options{Rate: s.Rate, Duration: s.Duration, Seed: s.Seed, HTTP2: true, Called: s.called})
	if err != nil {
		return err
	}
	s.say("%.0f requests a second for %v; the seed is %d", s.Rate, s.Duration, s.Seed)
	began := s.Load.Began()
	var watched watcher
	group, running := errgroup.WithContext(ctx)
	group.Go(func() error { return s.inflictAll(running) })
	group.Go(func() error { return s.rollOut(running) })
	group.Go(func() error { return watched.watch(running, s) })
	if err := errors.Join(group.Wait(), s.StopLoad()); err != nil {
		return err
	}
	s.result.blame(s.late, watched.moves(began))
	s.result.Levels, s.result.PrintedBytes = levels(watched.samples), s.printedBytes()
	if err := s.nobodyCrashed(); err != nil {
		return err
	}
	return s.settle(ctx)
}

// settle waits for the credits that the last faults have held up, which the checker would take for lost.
func (s *soak) settle(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, settlePatience)
	defer cancel()
	s.Await(ctx, s.Elapsed()+settlePatience, time.Second/4, func(status *admin.Status) bool {
		return !slices.ContainsFunc(status.Cells, func(c admin.Cell) bool { return !c.State.Active() })
	})
	return s.AwaitTransfers(ctx)
}

func (s *soak) say(format string, args ...any) {
	s.Options.Say("%7.1f s  %s", s.Elapsed().Seconds(), fmt.Sprintf(format, args...))
}

func (s *soak) sleepUntil(ctx context.Context, at time.Duration) error {
	clock.Sleep(ctx, at-s.Elapsed())
	return ctx.Err()
}

func (s *soak) called(c load.Call) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.result.count(c)
	if isLate(c) && len(s.late) < maxKept {
		s.late = append(s.late, c)
	}
}

func isLate(c load.Call) bool { return !c.Answered || c.Ended-c.Due > Limit }

// nobodyCrashed is called while no fault is in force.
func (s *soak) nobodyCrashed() error {
	if !s.restarting.TryLock() {
		return nil // The next look will do.
	}
	defer s.restarting.Unlock()
	for _, n := range s.Info.Nodes {
		if s.Lab.Machine().PID(n.Name) == 0 {
			return fmt.Errorf("%s has exited by itself: see %s", n.Name, n.Log)
		}
	}
	return nil
}
