package command

import (
	"runtime"
	"runtime/debug"

	"golang.org/x/sys/unix"
)

// adviseBytes is small enough for the pages that Go clears, if any of a piece has been used before.
const adviseBytes = 16 << 20

// adviseHugePages asks Linux to back the first so many bytes of the heap with huge pages, as they come
// into use. In a virtual machine, finding a small page's address costs as much as reading from it.
//
// Go has no setting for this, but it reuses the addresses of what it has freed, and the advice stays
// with those. Nothing touches the pieces, so they take no memory.
func adviseHugePages(bytes int64) {
	var pieces [][]byte
	for range bytes / adviseBytes {
		piece := make([]byte, adviseBytes)
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // Only speed depends on it.
		pieces = append(pieces, piece)
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
}
