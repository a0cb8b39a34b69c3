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
	g := governor{least: least, most: Most, threads: Most}
	then, used := time.Now(), CPUTime()
	for range time.Tick(interval) {
		now, total := time.Now(), CPUTime()
		if before := g.threads; g.step(float64(total-used)/float64(now.Sub(then))) != before {
			runtime.GOMAXPROCS(g.threads)
		}
		then, used = now, total
	}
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
	need := min(max(1+int(math.Ceil((cores-firstShare)/furtherShare)), g.least), g.most)
	g.calm, g.peak = g.calm+1, max(g.peak, need)
	if need >= g.threads || g.calm == calmIntervals {
		g.threads, g.calm, g.peak = g.peak, 0, 0
	}
	return g.threads
}
