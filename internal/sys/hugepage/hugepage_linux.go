package hugepage

import (
	"runtime"
	"runtime/debug"
	"unsafe"

	"github.com/prometheus/procfs"
	"golang.org/x/sys/unix"
)

// Advise asks Linux to back the first Share of a node's memory with huge pages, as they come
// into use. In a virtual machine, finding a small page's address costs as much as reading from it.
//
// Go has no setting for this, but it reuses the addresses of what it has freed, and the advice stays
// with those. Nothing touches the pieces, so they take no memory.
//
// They do count against a data limit, or under strict overcommit, and Go ends a process whose heap
// is refused. So the advice is given only where all of that memory could be mapped.
func Advise(memoryBytes int64) {
	all, err := unix.Mmap(-1, 0, int(memoryBytes), unix.PROT_READ|unix.PROT_WRITE, unix.MAP_PRIVATE|unix.MAP_ANON)
	if err != nil || unix.Munmap(all) != nil {
		return
	}
	var pieces [][]byte
	advised = Region{}
	for range memoryBytes / Share / adviseBytes {
		piece := make([]byte, adviseBytes)
		_ = unix.Madvise(piece, unix.MADV_HUGEPAGE) // Only speed depends on it.
		pieces, advised.pieces = append(pieces, piece), append(advised.pieces, uintptr(unsafe.Pointer(&piece[0])))
	}
	runtime.KeepAlive(pieces)
	debug.FreeOSMemory()
	advised.below = heapMetric("/gc/heap/live:bytes")
}

// populate leaves a page's contents as they are. It needs Linux 5.14, and only speed depends on it.
func populate(page uintptr) {
	_, _, _ = unix.Syscall(unix.SYS_MADVISE, page, pageBytes, unix.MADV_POPULATE_WRITE)
}

// onHeap is an object whose address shows where the heap is.
var onHeap *byte

// Gather moves the heap that is already in use to huge pages, from Linux 6.1. A small heap never leaves those addresses.
func Gather() {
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
