package store

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/watchdog"
)

// haltedAfter is how long a worker may be stuck before /healthz fails. By then the controller is moving its cells.
const haltedAfter = 2 * time.Second

// containment keeps a call that runs away from reaching a second store. See package quarantine.
type containment struct {
	// These are nil in a store that has no process of its own.
	watchdog *watchdog.Watchdog
	monitor  *watchdog.Monitor
	// bars mirrors the warden's, so that workers need not lock.
	bars atomic.Pointer[quarantine.Bars]

	mu     sync.Mutex
	warden *replica.Warden
}

// startWatch readies the watchdog, and starts the monitor.
func (s *store) startWatch() error {
	board, err := watchdog.NewBoard(len(s.everyWorker))
	if err != nil {
		return err
	}
	inherited, err := watchdog.Inherited()
	if err != nil {
		return err
	}
	s.withWarden(func(w *replica.Warden, now time.Duration) {
		w.Step(now, s.self.Store, &msg.Runaways{Verdicts: inherited})
	})
	for i, w := range s.everyWorker {
		w.note = board.Note(i)
	}
	c := &s.containment
	c.watchdog = &watchdog.Watchdog{
		Board: board, Every: replica.CalmTickInterval, MemoryBytes: s.memoryBytes, Describe: s.app.Describe, Log: s.node.Log,
		Suspect: func(calls []quarantine.Identity) {
			s.withWarden(func(w *replica.Warden, now time.Duration) { w.Tick(now, calls) })
			if len(calls) > 0 {
				s.pump.Flush() // The only loop may be the one that hangs.
			}
		},
	}
	c.monitor, err = watchdog.StartMonitor(board, s.memoryBytes, s.node.Log, s.briefMonitor)
	return err
}

func (s *store) withWarden(f func(*replica.Warden, time.Duration)) {
	c := &s.containment
	c.mu.Lock()
	defer c.mu.Unlock()
	f(c.warden, clock.Now())
	c.bars.Store(c.warden.Bars())
}

// watch starts the process again if a call runs away, and otherwise lasts until running ends. ctx ends when the store is told to stop.
func (s *store) watch(ctx, running context.Context) {
	c := &s.containment
	if c.watchdog == nil {
		return
	}
	culprits := c.watchdog.Run(running)
	if culprits == nil {
		return
	}
	var unlisted []quarantine.Verdict
	s.withWarden(func(w *replica.Warden, now time.Duration) {
		for _, culprit := range culprits {
			w.Convict(now, witnessOf(s.node).forOthers(culprit.Verdict))
		}
		unlisted = w.Unlisted()
	})
	for range 2 { // A connection gathers messages for a few milliseconds.
		time.Sleep(replica.TickInterval)
		s.pump.Flush()
	}
	c.watchdog.Explain(culprits)
	c.monitor.Stop()
	s.node.FlushLog()
	watchdog.Restart(ctx, unlisted)
}

func (s *store) healthy() bool {
	now, dog := clock.Now(), s.containment.watchdog
	return (dog == nil || !dog.Halted()) && !slices.ContainsFunc(s.everyWorker, func(w *worker) bool { return w.stall(now) >= haltedAfter })
}

// screen is what a worker's copies need to keep from running a barred call.
func (w *worker) screen() *replica.Screen {
	return &replica.Screen{Note: w.note, Bars: w.containment.bars.Load, App: w.app}
}

func (s *store) newWarden() *replica.Warden {
	return &replica.Warden{Self: s.self.Store, Route: s.controlPlane.route, Version: s.node.ClusterVersion, Send: s.net.Send}
}
