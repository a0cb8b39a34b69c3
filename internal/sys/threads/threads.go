// Package threads runs a node on no more threads than its load needs.
//
// Whenever a goroutine becomes ready, Go wakes a sleeping thread to look for it.
// A node's work comes in steps of microseconds, so with threads to spare it spends
// more on waking them, and on their cold caches, than on the work.
package threads

import (
	"math"
	"runtime"
	"syscall"
	"time"
)

const (
	// interval is how soon a burst gets more threads.
	interval = 100 * time.Millisecond
	// A lone thread should work for firstShare of its time at most. Threads that share
	// one queue can be busier for the same wait, so each further one adds furtherShare.
	firstShare, furtherShare = 0.6, 0.9
	// calmIntervals must pass without need of a thread before it is given up,
	// since each change stops every goroutine for a moment.
	calmIntervals = 20
)

// Most is the number of threads that the process may use: its cores, or GOMAXPROCS.
// Size pools by it, since runtime.GOMAXPROCS changes with the load.
var Most = runtime.GOMAXPROCS(0)

// Fit keeps the number of threads between least and Most, for the life of the process.
func Fit(least int) {
	if least >= Most {
		return
	}
	f := newFitter(least, Most)
	for range time.Tick(interval) {
		f.adjust()
	}
}

// onCall is nil unless FitOnCall has been called.
var onCall *fitter

// FitOnCall is like Fit(1), for a process with a loop that calls Needed several times a second. It needs no wake-up of its own.
func FitOnCall() {
	runtime.GOMAXPROCS(1)
	onCall = newFitter(1, 1)
}

// Needed returns how many threads the load needs, or 1 without FitOnCall. It is for one goroutine.
func Needed() int {
	if onCall == nil || Most == 1 {
		return 1
	}
	if time.Since(onCall.then) >= interval {
		onCall.adjust()
	}
	return onCall.threads
}

// byLoops is nil unless FitToLoops has been called.
var byLoops *governor

// FitToLoops is for a process with a loop for each core, which calls NoteLoops several times a second.
func FitToLoops() {
	byLoops = &governor{threads: forLoops(Most)}
	runtime.GOMAXPROCS(byLoops.threads)
}

// forLoops allows for busy loops holding a thread each. Go would keep a sync or a beat waiting 10 ms for one, where the kernel does not.
func forLoops(loops int) int { return loops*3/2 + 1 }

// NoteLoops says how many loops can find a core. The collector fills every other thread, and so
// would leave them only a small part of what the process gets. It is for one goroutine.
func NoteLoops(loops int) {
	const calmCalls = 4
	if byLoops == nil {
		return
	}
	if before := byLoops.threads; byLoops.follow(forLoops(min(loops, Most)), calmCalls) != before {
		runtime.GOMAXPROCS(byLoops.threads)
	}
}

// fitter gives a governor its measurements, and carries out its word.
type fitter struct {
	governor
	then time.Time
	used time.Duration
}

func newFitter(least, present int) *fitter {
	return &fitter{governor{least: least, most: Most, threads: present}, time.Now(), CPUTime()}
}

func (f *fitter) adjust() {
	now, total := time.Now(), CPUTime()
	if before := f.threads; f.step(float64(total-f.used)/float64(now.Sub(f.then))) != before {
		runtime.GOMAXPROCS(f.threads)
	}
	f.then, f.used = now, total
}

// CPUTime returns what the process has used so far.
func CPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for a wrong argument.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

type governor struct {
	least, most, threads int
	// calm counts the intervals in a row that needed fewer threads, and peak is
	// the most that any of them needed.
	calm, peak int
}

// step takes the cores used in an interval, and returns the threads for the next.
func (g *governor) step(cores float64) int {
	return g.follow(min(max(1+int(math.Ceil((cores-firstShare)/furtherShare)), g.least), g.most), calmIntervals)
}

// follow meets a greater need at once, and a lesser one once it has lasted for so many calls.
func (g *governor) follow(need, calmCalls int) int {
	g.calm, g.peak = g.calm+1, max(g.peak, need)
	if need >= g.threads || g.calm == calmCalls {
		g.threads, g.calm, g.peak = g.peak, 0, 0
	}
	return g.threads
}
