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

// favouredNice weighs a process like 28 others.
const favouredNice = -15

// Favour asks for a large share of the CPU, for a process on which many others on its machine wait. It has no
// effect without CAP_SYS_NICE. Linux may weigh sessions and not threads, so it asks for one that it leads too.
func Favour() {
	adjust(func(attr *unix.SchedAttr) { attr.Nice = min(attr.Nice, favouredNice) })
	if session, _ := unix.Getsid(0); session == os.Getpid() {
		_ = os.WriteFile("/proc/self/autogroup", []byte(strconv.Itoa(favouredNice)), 0)
	}
}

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
