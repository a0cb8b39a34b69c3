package command

import (
	"fmt"
	"os"
	"runtime"
	"slices"
	"strings"
	"testing"
	"unsafe"
)

var laterData []byte

func TestLaterAllocationsKeepTheAdviceForHugePages(t *testing.T) {
	if _, err := os.Stat("/sys/kernel/mm/transparent_hugepage"); err != nil {
		t.Skip("the kernel has no huge pages")
	}
	runtime.GC() // Other tests' garbage would leave room that has no advice.
	adviseHugePages(4 * adviseBytes)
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
