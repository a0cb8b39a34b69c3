package scenario

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/lab"
)

// stopwatch counts from a run's start.
type stopwatch struct{ start time.Time }

// stopwatchAt reads the wall clock only once, so that may jump afterwards.
func stopwatchAt(start time.Time) stopwatch {
	now := time.Now()
	return stopwatch{now.Add(start.Round(0).Sub(now))}
}

// Elapsed is the time since the start, and zero if there has been none.
func (w stopwatch) Elapsed() time.Duration {
	if w.start.IsZero() {
		return 0
	}
	return time.Since(w.start)
}

// SleepUntil returns at a time of the run, or with why ctx ended.
func (w stopwatch) SleepUntil(ctx context.Context, at time.Duration) error {
	clock.Sleep(ctx, at-w.Elapsed())
	return context.Cause(ctx)
}

// note says what a step did, and when.
type note struct {
	At   float64 `json:"at"`
	Text string  `json:"note"`
}

// stage is one machine's nodes, on which it does the plan's steps by its own clock.
// A command sent to 1,000 machines reaches them seconds apart, but timers that are
// set beforehand agree as closely as the clocks do.
type stage struct {
	stopwatch
	nodes   []Node
	machine lab.Machine
	launch  func(Node) error
	// dataDir is a store's folder.
	dataDir func(Node) string
	// disturb does a step on the network, from its wait for the start to its repair.
	disturb func(context.Context, Step) error
	keep    func(note)
}

type action func(*stage, context.Context, Step, Node) error

// actions has what each step does to each node that it names. The nil ones touch no node.
var actions = map[string]action{
	"freeze": (*stage).freeze, "kill": (*stage).kill, "restart": (*stage).restart, "wipe": (*stage).wipe, "starve": (*stage).starve,
	"yield": (*stage).yield, "kill-leader": (*stage).killLeader,
	"cut": nil, "block-push": nil, "delay-push": nil, "outside": nil, "mark": nil,
}

func (s Step) onPush() bool    { return s.Do == "block-push" || s.Do == "delay-push" }
func (s Step) onNetwork() bool { return s.Do == "cut" || s.onPush() }

// follow does the steps that are still to come, so a host that lost its power can call it again.
func (s *stage) follow(ctx context.Context, steps []Step) error {
	var tasks []func() error
	for _, step := range steps {
		switch {
		case seconds(step.At) <= s.Elapsed():
		case step.onNetwork():
			tasks = append(tasks, func() error { return s.disturb(ctx, step) })
		case actions[step.Do] != nil:
			for _, n := range step.targets(s.nodes) {
				tasks = append(tasks, func() error {
					if err := s.SleepUntil(ctx, seconds(step.At)); err != nil {
						return err
					}
					return actions[step.Do](s, ctx, step, n)
				})
			}
		}
	}
	return together(tasks...)
}

// together calls the functions at once, and returns their different errors.
func together(tasks ...func() error) error {
	errs := make([]error, len(tasks))
	var running sync.WaitGroup
	for i, task := range tasks {
		running.Go(func() { errs[i] = task() })
	}
	running.Wait()
	return errors.Join(slices.Compact(errs)...)
}

func (s *stage) note(format string, args ...any) {
	s.keep(note{s.Elapsed().Seconds(), fmt.Sprintf(format, args...)})
}

func (s *stage) freeze(ctx context.Context, step Step, n Node) error {
	return s.pause(ctx, n, seconds(step.Until))
}

func (s *stage) pause(ctx context.Context, n Node, until time.Duration) error {
	err := s.machine.Signal(n.Name, syscall.SIGSTOP)
	s.note("froze %s", n.Name)
	return errors.Join(err, s.SleepUntil(ctx, until), s.machine.Signal(n.Name, syscall.SIGCONT))
}

func (s *stage) restart(_ context.Context, _ Step, n Node) error {
	return errors.Join(s.machine.Kill(n.Name), s.launch(n))
}

func (s *stage) kill(ctx context.Context, step Step, n Node) error {
	return s.keepDown(ctx, step, n, "")
}

// wipe kills a store, and starts it on an empty disk.
func (s *stage) wipe(ctx context.Context, step Step, n Node) error {
	if err := s.machine.Kill(n.Name); err != nil {
		return err
	}
	s.note("wiped %s", n.Name)
	if err := errors.Join(os.RemoveAll(s.dataDir(n)), s.SleepUntil(ctx, seconds(step.Until))); err != nil {
		return err
	}
	return s.launch(n)
}

func (s *stage) keepDown(ctx context.Context, step Step, n Node, why string) error {
	err := s.machine.Kill(n.Name)
	s.note("killed %s%s", n.Name, why)
	if err := errors.Join(err, s.SleepUntil(ctx, seconds(step.Until))); err != nil {
		return err
	}
	return s.launch(n)
}

// starve lets a node run for only a share of the time, in slices so short that it is slow rather than jerky.
func (s *stage) starve(ctx context.Context, step Step, n Node) (err error) {
	const slice = 2 * time.Millisecond
	s.note("starved %s", n.Name)
	for err == nil && s.Elapsed() < seconds(step.Until) && clock.Sleep(ctx, slice) {
		err = s.machine.Signal(n.Name, syscall.SIGSTOP)
		clock.Sleep(ctx, min(time.Duration(float64(slice)/step.Share)-slice, seconds(step.Until)-s.Elapsed()))
		err = errors.Join(err, s.machine.Signal(n.Name, syscall.SIGCONT))
	}
	return err
}

// yield pauses a member whenever it leads, so that the leader ends up at another site.
func (s *stage) yield(ctx context.Context, step Step, n Node) (err error) {
	for err == nil && s.Elapsed() < seconds(step.Until) {
		if scrape(ctx, n)["leading"] != 0 {
			err = s.pause(ctx, n, s.Elapsed()+time.Second)
		}
		err = errors.Join(err, s.SleepUntil(ctx, s.Elapsed()+500*time.Millisecond))
	}
	return err
}

// killLeader kills the member that leads now, as soon as its log shows that it has begun a failover.
func (s *stage) killLeader(ctx context.Context, step Step, n Node) error {
	if scrape(ctx, n)["leading"] == 0 {
		return nil
	}
	log, err := os.Open(s.machine.Log(n.Name))
	if err != nil {
		return err
	}
	defer log.Close()
	if _, err := log.Seek(0, io.SeekEnd); err != nil {
		return err
	}
	var line []byte
	for lines := bufio.NewReader(log); s.Elapsed() < seconds(step.Until) && ctx.Err() == nil; {
		more, err := lines.ReadBytes('\n')
		line = append(line, more...)
		if err != nil {
			time.Sleep(2 * time.Millisecond)
			continue
		}
		var move struct {
			Msg, State, Cause string
			Cell              int
		}
		_ = json.Unmarshal(line, &move) // Other lines have other forms.
		if move.Msg == "cell moved" && move.State == "isolated" && slices.Contains([]string{"site_dead", "store_dead", "link_cut"}, move.Cause) {
			return s.keepDown(ctx, step, n, fmt.Sprint(" after it isolated cell ", move.Cell))
		}
		line = nil
	}
	return nil
}
