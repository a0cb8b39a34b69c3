package command

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseBytes is small enough for the pages that Go clears, if any of a piece has been used before.
const adviseBytes = 16 << 20

// adviseHugePages asks Linux to back the first hugePageShare of a node's memory with huge pages, as they come
// into use. In a virtual machine, finding a small page's address costs as much as reading from it.
//
// Go has no setting for this, but it reuses the addresses of what it has freed, and the advice stays
// with those. Nothing touches the pieces, so they take no memory.
//
// They do count against a data limit, or under strict overcommit, and Go ends a process whose heap
// is refused. So the advice is given only where all of that memory could be mapped.
func adviseHugePages(memoryBytes int64) {
	all, err := unix.Mmap(-1, 0, int(memoryBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(all) != nil {
		return
	}
	var pieces [][]byte
	for range memoryBytes / hugePageShare / adviseBytes {
		piece := make([]byte, adviseBytes)
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // Only speed depends on it.
		pieces = append(pieces, piece)
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
