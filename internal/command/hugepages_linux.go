package command

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"github.com/prometheus/procfs"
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

// onHeap is an object whose address shows where the heap is.
var onHeap *byte

// gatherHeap moves the heap that is already in use to huge pages, from Linux 6.1. A small heap never leaves those addresses.
func gatherHeap() {
	onHeap = new(byte)
	at := uintptr(unsafe.Pointer(onHeap))
	self, _ := procfs.Self() // Only speed depends on any of this.
	mappings, _ := self.ProcMaps()
	for _, m := range mappings {
		if m.StartAddr <= at && at < m.EndAddr {
			for _, advice := range []uintptr{unix.MADV_HUGEPAGE, unix.MADV_COLLAPSE} {
				_, _, _ = unix.Syscall(unix.SYS_MADVISE, m.StartAddr, m.EndAddr-m.StartAddr, advice)
			}
		}
	}
}
