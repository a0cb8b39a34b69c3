package node

import (
	"math"
	"runtime/debug"
	"sync"

	"github.com/KimMachineGun/automemlimit/memlimit"
)

// assumedBytes is the memory of a machine that does not say.
const assumedBytes = 4 << 30

// MemoryBytes is the memory that a node may count on: its machine's, or its cgroup's limit, or what GOMEMLIMIT implies, whichever is least.
var MemoryBytes = sync.OnceValue(func() int64 {
	return leastMemory(debug.SetMemoryLimit(-1), memlimit.FromCgroup, memlimit.FromSystem)
})

// HeapBytes is the part of some memory that Go may use. The rest is for the kernel and the page cache.
func HeapBytes(memory int64) int64 { return memory / 4 * 3 }

func leastMemory(heapLimit int64, sources ...memlimit.Provider) int64 {
	bytes := uint64(heapLimit) / 3 * 4
	for _, source := range sources {
		// An error means that there is no such limit.
		if limit, err := source(); err == nil {
			bytes = min(bytes, limit)
		}
	}
	if bytes > math.MaxInt64 {
		return assumedBytes
	}
	return int64(bytes)
}
