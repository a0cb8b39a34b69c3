package threads

import (
	"os"
	"strconv"
	"time"

	"golang.org/x/sys/unix"
)

// shortSlice is about one turn of an event loop. Linux's own is up to 3 ms.
const shortSlice = 300 * time.Microsecond

// Prompt asks that the process's threads run sooner after they wake, in return for
// shorter turns on a core that others want. It needs no privilege, and their share
// of the CPU stays the same. Linux before 6.12 ignores it.
func Prompt() { adjust(func(attr *unix.SchedAttr) { attr.Runtime = uint64(shortSlice) }) }

// Batch asks that the process's threads, when they wake, wait until the one that is
// running sleeps or has had its turn. Their share of the CPU stays the same.
//
// After any call that may block, such as a sync, Go's monitor thread wakes every
// 70 µs for as long as the process works. On a single core it would interrupt that
// work each time.
func Batch() { adjust(func(attr *unix.SchedAttr) { attr.Policy = unix.SCHED_BATCH }) }

// adjust changes how the threads are scheduled, unless the operator has chosen a policy.
func adjust(change func(*unix.SchedAttr)) {
	tasks, _ := os.ReadDir("/proc/self/task") // Threads that start later inherit it.
	for _, task := range tasks {
		id, _ := strconv.Atoi(task.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			change(attr)
			_ = unix.SchedSetAttr(id, attr, 0) // Only speed depends on it.
		}
	}
}
