package clock

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// read makes the call raw. An ordinary one wakes Go's monitor thread, which
// costs a lightly loaded process more than its own work does.
func read() (ts unix.Timespec, ok bool) {
	_, _, errno := unix.RawSyscall(unix.SYS_CLOCK_GETTIME, unix.CLOCK_BOOTTIME, uintptr(unsafe.Pointer(&ts)), 0)
	return ts, errno == 0
}
