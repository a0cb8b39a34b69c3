// Package hugepage puts Go's heap on Linux's huge pages. Elsewhere it does nothing.
package hugepage

import (
	"runtime/metrics"
)

// Share is the part of a node's memory that gets huge pages.
const Share = 4

const (
	pageBytes = 2 << 20
	// adviseBytes is small enough for the pages that Go clears, if any of a piece has been used before.
	adviseBytes = 16 << 20
	// aheadBytes is for what the heap gains during a collection, and for its gaps.
	aheadBytes = 32 << 20
	// reserveBytes is what a small store allocates in a failover.
	reserveBytes = 20 << 20
)

// Region is the part of the heap that has been advised. Go fills it from the start. The zero Region is empty.
type Region struct {
	// pieces has an address for each adviseBytes. The heap had below bytes before it reached the first.
	pieces []uintptr
	below  int64
	// populated counts the leading pages that are known to be in memory.
	populated int64
}

var advised Region

// Advised returns the region of the last Advise, which a process calls as it starts.
func Advised() Region { return advised }

// Empty reports whether no advice was given.
func (r *Region) Empty() bool { return r.pieces == nil }

// PopulateNext brings into memory one more of the pages that the heap will reach by its next collection, and reports
// whether there was one. A virtual machine can take 10 ms over a page that its host has yet to supply, and
// otherwise whichever allocation gets there first must wait for that.
func (r *Region) PopulateNext() bool {
	wanted := min(max(heapMetric("/gc/heap/goal:bytes")-r.below, 0)+aheadBytes, int64(len(r.pieces))*adviseBytes) / pageBytes
	if r.populated >= wanted {
		r.populated = wanted // Go gives back what lies beyond.
		return false
	}
	offset := r.populated * pageBytes
	populate(r.pieces[offset/adviseBytes] + uintptr(offset%adviseBytes))
	r.populated++
	return true
}

// NearlyFull reports whether the heap is about to outgrow the populated pages or to be collected, while a
// third of it or more has been allocated since the last collection.
func (r *Region) NearlyFull() bool {
	used, live := heapMetric("/memory/classes/heap/objects:bytes")-r.below, heapMetric("/gc/heap/live:bytes")-r.below
	limit := min(r.populated*pageBytes, heapMetric("/gc/heap/goal:bytes")-r.below)
	return used+reserveBytes > limit && used-live > max(live/2, reserveBytes) && used < int64(len(r.pieces))*adviseBytes
}

func heapMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(min(sample[0].Value.Uint64(), 1<<60))
}
