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
func Prompt() {
	tasks, _ := os.ReadDir("/proc/self/task") // Threads that start later inherit it.
	for _, task := range tasks {
		id, _ := strconv.Atoi(task.Name())
		if attr, err := unix.SchedGetAttr(id, 0); err == nil && attr.Policy == unix.SCHED_NORMAL {
			attr.Runtime = uint64(shortSlice)
			_ = unix.SchedSetAttr(id, attr, 0) // Only latency depends on it.
		}
	}
}
