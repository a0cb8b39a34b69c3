package hugepage

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"runtime"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"unsafe"

	"golang.org/x/sys/unix"
)

var laterData []byte

func TestLaterAllocationsKeepTheAdviceForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no huge pages")
	}
	runtime.GC() // Other tests' garbage would leave room that has no advice.
	Advise(Share * 4 * adviseBytes)
	laterData = make([]byte, adviseBytes)
	end := uintptr(unsafe.Pointer(&laterData[len(laterData)-1]))
	maps, err := os.ReadFile("/proc/self/smaps")
	if err != nil {
		t.Fatal(err)
	}
	within := false
	for line := range strings.Lines(string(maps)) {
		var from, to uintptr
		if n, _ := fmt.Sscanf(line, "%x-%x", &from, &to); n == 2 {
			within = from <= end && end < to
		}
		if within && strings.HasPrefix(line, "VmFlags:") && slices.Contains(strings.Fields(line), "hg") {
			return
		}
	}
	t.Error("the mapping has no advice")
}

func TestTheHeapGrowsIntoPagesThatAreInMemory(t *testing.T) {
	Advise(Share * 8 * adviseBytes)
	laterData = bytes.Repeat([]byte{7}, adviseBytes/2)
	if err := unix.Madvise(laterData, unix.MADV_POPULATE_WRITE); err != nil {
		t.Skip("the kernel cannot populate pages:", err)
	}
	for region := Advised(); region.PopulateNext(); {
		continue
	}
	next, resident := make([]byte, adviseBytes/2), make([]byte, adviseBytes/2/os.Getpagesize())
	if _, _, errno := unix.Syscall(unix.SYS_MINCORE, uintptr(unsafe.Pointer(&next[0])), uintptr(len(next)), uintptr(unsafe.Pointer(&resident[0]))); errno != 0 {
		t.Fatal(errno)
	}
	if n := bytes.Count(resident, []byte{0}); n > 0 {
		t.Errorf("%d of the next allocation's %d pages are not in memory", n, len(resident))
	}
	if bytes.Count(laterData, []byte{7}) != len(laterData) {
		t.Error("an earlier allocation has changed")
	}
}

func TestOnlyGarbageMakesARegionNearlyFull(t *testing.T) {
	defer debug.SetGCPercent(debug.SetGCPercent(-1))
	laterData = nil
	Advise(Share * 8 * adviseBytes)
	region := Advised()
	if region.NearlyFull() {
		t.Error("an empty heap is nearly full")
	}
	laterData = make([]byte, 2*reserveBytes)
	if !region.NearlyFull() {
		t.Error("the heap has outgrown the populated pages unnoticed")
	}
	if runtime.GC(); region.NearlyFull() {
		t.Error("a heap of live data would be collected again and again")
	}
}

// Go ends the process when a mapping for its heap is refused.
func TestAdviceForHugePagesKeepsWithinADataLimit(t *testing.T) {
	status, err := os.ReadFile("/proc/self/status")
	if err != nil {
		t.Fatal(err)
	}
	var usedKiB uint64
	_, rest, _ := strings.Cut(string(status), "VmData:")
	var old unix.Rlimit
	_, err = fmt.Sscan(rest, &usedKiB)
	if err := errors.Join(err, unix.Getrlimit(unix.RLIMIT_DATA, &old)); err != nil {
		t.Fatal(err)
	}
	limit := unix.Rlimit{Cur: min(old.Cur, usedKiB<<10+512<<20), Max: old.Max}
	if err := unix.Setrlimit(unix.RLIMIT_DATA, &limit); err != nil {
		t.Fatal(err)
	}
	defer unix.Setrlimit(unix.RLIMIT_DATA, &old) //nolint:errcheck // It was allowed before.
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	Advise(4 << 30)
	if runtime.ReadMemStats(&after); after.HeapSys > before.HeapSys+adviseBytes {
		t.Errorf("the heap has taken %d MiB of what the limit leaves", (after.HeapSys-before.HeapSys)>>20)
	}
}
