// Package watchdog finds the call of the application that hangs or kills a process.
//
// Go can stop neither a loop nor a stack overflow, so the only cure is a new process: see Restart. A Watchdog proves that
// a call runs away before the process dies of it. A Monitor is for the call that kills it at once.
//
// No clock can give that proof, since a process may be paused or starved for any time. So the Watchdog races the call: it
// computes on a thread of its own, and counts only the processor time that it gets. See journal/quarantine.md.
package watchdog

import (
	"bytes"
	"context"
	"log/slog"
	"math/rand/v2"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	// A call that is seen at two looks, secondLook apart, is a suspect. It is raced from raceAfter on.
	secondLook, raceAfter = 10 * time.Millisecond, 100 * time.Millisecond
	// lap is the processor time between two looks in a race.
	lap = 20 * time.Millisecond
	// A call runs away once it has lost the race by hangLimit, or sooner if the process would not last that long.
	hangLimit, growthLimit = time.Second, 100 * time.Millisecond
	// Its stacks have then grown by stackGrowth, and the call's own is deep. Or its heap is full, and has grown by a quarter of its memory, within these bounds.
	stackGrowth, leastHeapGrowth, mostHeapGrowth = 64 << 20, 256 << 20, 1 << 30
	// maxStack leaves a recursion room to be caught, whatever the application has set.
	maxStack = 1 << 30
	// A call that goes into the store and back so often between two looks is a suspect, even if it also waits for a disk.
	// So is one that goes on after endlessCrossings in all, or while the heap grows.
	busyCrossings, endlessCrossings = 400, 20_000
	// A suspect that then waits for a disk stays one for suspectFor.
	suspectFor = 500 * time.Millisecond
	// haltedAfter is by how much a call must have lost for Halted.
	haltedAfter = 200 * time.Millisecond
)

// Watchdog watches a Board.
type Watchdog struct {
	Board *Board
	// Every is the time between two looks, while no call is overdue.
	Every time.Duration
	// MemoryBytes is what the process may count on.
	MemoryBytes int64
	Describe    quarantine.Describer
	Log         *slog.Logger
	// Frame is in the stack of every call whose note names no goroutine.
	Frame string
	// Suspect, if set, is given the suspects after each look, even if there are none.
	Suspect func([]quarantine.Identity)

	calls []watched
	// size is the process's at the last look.
	size   size
	halted atomic.Bool
}

// watched is what is known of a note's latest call.
type watched struct {
	first, seen quarantine.Head
	// since is when it was first seen, and activeAt when it was last overdue and not waiting for a disk, or zero.
	since, activeAt time.Duration
	// before is the process's size at the look before it was first seen.
	before size
	// lost is by how much it has lost the race.
	lost time.Duration
}

// Culprit is a call that has been proven to run away.
type Culprit struct {
	quarantine.Verdict
	goroutine uint64
}

// Halted reports whether a call seems to have stopped its goroutine for good.
func (w *Watchdog) Halted() bool { return w.halted.Load() }

// Run returns the first calls that run away, or nil once ctx has ended. They are still running.
func (w *Watchdog) Run(ctx context.Context) []Culprit {
	debug.SetMaxStack(maxStack)
	w.calls, w.size = make([]watched, w.Board.Len()), measure()
	var gained time.Duration
	for rested := true; ctx.Err() == nil; {
		s := w.look(clock.Now(), gained)
		if len(s.culprits) > 0 {
			return s.culprits
		}
		gained = 0
		switch {
		case s.race:
			runLap()
			gained, rested = lap, true
		case len(s.suspects) > 0 || s.begun && rested:
			clock.Sleep(ctx, secondLook)
			rested = false
		default:
			clock.Sleep(ctx, w.Every-clock.Now()%w.Every) // The process's other periodic work wakes it then too.
			rested = true
		}
	}
	return nil
}

// sight is the result of a look.
type sight struct {
	// begun says that a call has been seen for the first time, and race that one is due for a lap.
	begun, race bool
	suspects    []quarantine.Identity
	culprits    []Culprit
}

// look follows a rest, or a lap that has gained so much on the calls that were overdue before it.
func (w *Watchdog) look(now, gained time.Duration) (s sight) {
	var overdue []overdueCall
	// mayHoldLock says that a call which is not among the overdue has just ended, or waits for a disk.
	mayHoldLock := false
	for i := range w.calls {
		c, h := &w.calls[i], w.Board.counters(i)
		if !h.InCall() || h.Calls != c.seen.Calls {
			mayHoldLock, s.begun = mayHoldLock || c.activeAt != 0, s.begun || h.InCall()
			*c = watched{first: h, seen: h, since: now, before: w.size}
		} else if raced := c.follow(now, h, w.heapHasGrown(c.before, w.size)); c.activeAt != 0 && now-c.activeAt <= suspectFor {
			if call, underWay := w.Board.read(i, h.Calls); underWay {
				overdue = append(overdue, overdueCall{c, call, raced})
			}
		} else {
			mayHoldLock = true
		}
	}
	w.size = measure()
	deep := sync.OnceValue(w.Board.deepCalls)
	recurses := func(c overdueCall) bool {
		return w.size.stacks-c.before.stacks >= stackGrowth && deep()[c.goroutine] != nil
	}
	recursion := slices.ContainsFunc(overdue, recurses)
	if gained > 0 && !recursion { // Reading a deep stack takes seconds.
		excuseWaiting(overdue, mayHoldLock, w.size.heap >= w.size.limit)
	}
	halted := false
	for _, c := range overdue {
		c.raced = c.raced && (!recursion || recurses(c)) // The growth of a stack holds up every goroutine.
		if c.raced {
			c.lost += gained
		}
		cause, limit := w.judge(c.before, w.size, recurses(c))
		s.suspects, halted = append(s.suspects, c.Identity), halted || c.lost >= haltedAfter
		s.race = s.race || now-c.since >= raceAfter || cause != quarantine.Hung
		if c.raced && c.lost >= limit {
			s.culprits = append(s.culprits, c.convict(cause, w.Describe))
		}
	}
	w.halted.Store(halted || len(s.culprits) > 0)
	if w.Suspect != nil {
		w.Suspect(s.suspects)
	}
	return s
}

// overdueCall is one in a look. raced says that the time since the last look counts against it.
type overdueCall struct {
	*watched
	noted
	raced bool
}

// follow takes a further sight of the same call, and reports whether the time since the last counts against it.
func (c *watched) follow(now time.Duration, h quarantine.Head, heapHasGrown bool) (raced bool) {
	crossed := h.Crossings - c.seen.Crossings
	busy := crossed >= busyCrossings || crossed > 0 && (heapHasGrown || h.Crossings-c.first.Crossings >= endlessCrossings)
	c.seen = h
	if h.InStore() && !busy {
		return false
	}
	raced, c.activeAt = c.activeAt != 0, now
	return raced
}

// excuseWaiting takes out of a lap the calls that wait for something in the store's code, or for a lock that another call
// may hold. If all of them wait for locks, and no other may hold one, they are in a deadlock.
//
// It also excuses those that the collector has put to work, which takes a second in a heap of some gigabytes.
// That is asked only at one lap in five, where such a call then stays.
func excuseWaiting(overdue []overdueCall, mayHoldLock, heapIsFull bool) {
	all := sync.OnceValue(allStacks) // It stops the world, and is seldom needed.
	is := func(c overdueCall, state string) bool {
		return bytes.HasPrefix(all().of(c.goroutine), []byte("["+state))
	}
	mayHoldLock = mayHoldLock || len(overdue) > 1 && slices.ContainsFunc(overdue, func(c overdueCall) bool { return !is(c, "sync.") })
	for i, c := range overdue {
		switch {
		case !c.raced || c.goroutine == 0:
		case mayHoldLock && is(c, "sync."),
			c.seen.InStore() && !is(c, "run"),
			!heapIsFull && c.lost/lap%5 == 4 && is(c, "GC assist"):
			overdue[i].raced = false
		}
	}
}

// judge returns what an overdue call seems to be doing, and by how much it must lose for that to be proven.
// Growth alone proves nothing, since it may be garbage or another goroutine's.
func (w *Watchdog) judge(before, now size, recurses bool) (quarantine.Cause, time.Duration) {
	switch {
	case recurses:
		return quarantine.Recursed, lap // Each further lap lets the stack double.
	case !w.heapHasGrown(before, now):
		return quarantine.Hung, hangLimit
	case now.heap < now.limit:
		return quarantine.Allocated, hangLimit
	}
	return quarantine.Allocated, growthLimit
}

func (w *Watchdog) heapHasGrown(before, now size) bool {
	return now.heap-before.heap >= min(max(w.MemoryBytes/4, leastHeapGrowth), mostHeapGrowth)
}

func (n noted) convict(cause quarantine.Cause, describe quarantine.Describer) Culprit {
	return Culprit{quarantine.Verdict{Nonce: rand.Uint64(), Call: quarantine.Describe(n.Identity, n.body, describe), Cause: cause}, n.goroutine}
}

// runLap uses a lap of processor time, and then waits until every thread that is running Go has been on a processor. So
// a call whose own thread is held up, as by a page that must be read from a stalled disk, holds the race up too.
func runLap() {
	runtime.LockOSThread()
	for end := threadTime() + lap; threadTime() < end; {
		continue
	}
	runtime.UnlockOSThread()
	runtime.ReadMemStats(new(runtime.MemStats)) // It stops the world.
}

func threadTime() time.Duration {
	var t unix.Timespec
	_ = unix.ClockGettime(unix.CLOCK_THREAD_CPUTIME_ID, &t) // It fails only for a wrong argument.
	return time.Duration(t.Nano())
}

// size is the process's. Go collects garbage before the heap reaches its limit.
type size struct{ heap, limit, stacks int64 }

func measure() size {
	samples := []metrics.Sample{{Name: "/memory/classes/heap/objects:bytes"}, {Name: "/gc/gomemlimit:bytes"}, {Name: "/memory/classes/heap/stacks:bytes"}}
	metrics.Read(samples)
	return size{int64(samples[0].Value.Uint64()), int64(samples[1].Value.Uint64()), int64(samples[2].Value.Uint64())}
}
