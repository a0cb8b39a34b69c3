package watchdog

import (
	"math"
	"runtime"
	"runtime/debug"
	"sync"
	"syscall"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/quarantine"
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
