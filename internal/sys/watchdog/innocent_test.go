package watchdog

import (
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

// These calls are sound, but look like runaways in one way each.

// fewLaps is a quarter of what a call may take.
const fewLaps = enoughLaps / 4

func TestAGrowingHeapConvictsEarlyOnlyIfItIsFull(t *testing.T) {
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	for limit, guilty := range map[int64]bool{math.MaxInt64: false, leastHeapGrowth: true} {
		runtime.GC()
		debug.SetMemoryLimit(limit)
		w := newWatchdog(t)
		w.MemoryBytes = 0
		w.Board.Note(0).Begin(7, quarantine.Write, 0, nil)
		others := make([]byte, leastHeapGrowth+1<<20)
		if s := race(w, fewLaps, lap, lap, func() {}); (s.culprits != nil) != guilty {
			t.Errorf("with a limit of %d: %+v", limit, s)
		}
		runtime.KeepAlive(others)
	}
}

// Goroutines that have ended keep their stacks until the next collection.
func TestAStormOfGoroutinesIsNoRecursion(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	w := newWatchdog(t)
	w.Board.Note(0).Begin(7, quarantine.Write, 0, nil)
	var storm, begun sync.WaitGroup
	over := make(chan struct{})
	for i := 0; measure().stacks < w.size.stacks+2*stackGrowth && i < 100_000; i += 1000 {
		begun.Add(1000)
		for range 1000 {
			storm.Go(func() { useStack(func() { begun.Done(); <-over }) })
		}
		begun.Wait()
	}
	if s := race(w, 3, lap, lap, func() {}); s.culprits != nil {
		t.Errorf("%+v", s)
	}
	close(over)
	storm.Wait()
}

// descend uses about 200 MiB of stack, and waits there.
//
//go:noinline
func descend(depth int, wait func()) byte {
	var frame [100 << 10]byte
	if depth == 0 {
		wait()
		return 0
	}
	return descend(depth-1, wait) + frame[len(kept)%len(frame)]
}

func inCall(w *Watchdog, note int) bool {
	h := w.Board.counters(note)
	return h.InCall()
}

func TestASlowCallIsNotConvictedForAnothersRecursion(t *testing.T) {
	for _, named := range []bool{true, false} {
		w := newWatchdog(t)
		slowEnds, over, deep := make(chan struct{}), make(chan struct{}), make(chan struct{})
		start := func(note int, name string, run func()) {
			call(w, note, name, run)
			if !named {
				w.Board.Note(note).Goroutine = 0
			}
		}
		start(0, "slow", func() { <-slowEnds })
		race(w, fewLaps, lap, lap, func() {})
		start(1, "recursion", func() { descend(2000, func() { close(deep); <-over }) })
		<-deep
		s := race(w, 4, lap, lap, func() {})
		close(slowEnds)
		if !named { // It is known once it is the only one.
			if s.culprits != nil {
				t.Errorf("of two calls that name no goroutine: %+v", s.culprits)
			}
			for inCall(w, 0) {
				runtime.Gosched()
			}
			s = race(w, 4, lap, lap, func() {})
		}
		if len(s.culprits) != 1 || s.culprits[0].Operation != "recursion" || s.culprits[0].Cause != quarantine.Recursed {
			t.Errorf("with goroutines named %t: %+v", named, s.culprits)
		}
		close(over)
		for inCall(w, 1) || measure().stacks >= stackGrowth {
			runtime.GC()
		}
	}
}

func TestASlowCallIsNotConvictedForAnothersAllocations(t *testing.T) {
	if knownbug.Shows(t, `the slow call is convicted`) {
		return
	}
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(leastHeapGrowth))
	w, over, allocated := newWatchdog(t), make(chan struct{}), make(chan struct{})
	defer close(over)
	w.MemoryBytes = 0
	call(w, 0, "slow", func() { <-over })
	race(w, fewLaps, lap, lap, func() {})
	call(w, 1, "greedy", func() {
		hoard := make([]byte, leastHeapGrowth+1<<20)
		close(allocated)
		<-over
		runtime.KeepAlive(hoard)
	})
	<-allocated
	if s := race(w, fewLaps, lap, lap, func() {}); len(s.culprits) != 1 || s.culprits[0].Operation != "greedy" {
		t.Errorf("the slow call is convicted, or the other is not: %+v", s.culprits)
	}
}

//go:noinline
func useStack(wait func()) byte {
	var frame [100 << 10]byte
	wait()
	return frame[len(kept)%len(frame)]
}

// A scan visits hundreds of rows for each block that it waits for.
func TestALongScanOfASlowDiskIsNoLoop(t *testing.T) {
	var disk [2]int
	if err := syscall.Pipe(disk[:]); err != nil {
		t.Fatal(err)
	}
	defer syscall.Close(disk[0])
	defer syscall.Close(disk[1])
	w := newWatchdog(t)
	n := w.Board.Note(0)
	n.Cross()
	call(w, 0, "scan", func() { _, _ = syscall.Read(disk[0], make([]byte, 1)) })
	if s := race(w, 2*enoughLaps, lap, lap, func() { runtime.Gosched(); n.Crossings += 2 * busyCrossings }); s.culprits != nil {
		t.Errorf("%+v", s)
	}
}

func TestACallMayQueueBehindOneThatWaitsForADisk(t *testing.T) {
	w := newWatchdog(t)
	var mu sync.Mutex
	mu.Lock()
	defer mu.Unlock()
	w.Board.Note(0).Begin(7, quarantine.Write, 0, nil)
	w.Board.Note(0).Cross()
	call(w, 1, "waiter", mu.Lock)
	if s := race(w, 2*enoughLaps, lap, lap, runtime.Gosched); s.culprits != nil {
		t.Errorf("%+v", s)
	}
}
