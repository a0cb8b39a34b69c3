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

func heapMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(min(sample[0].Value.Uint64(), 1<<60))
}
