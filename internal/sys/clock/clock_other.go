//go:build !linux

package clock

import "golang.org/x/sys/unix"

// read uses a clock that on macOS, unlike the one Go uses, runs through sleep.
func read() (ts unix.Timespec, ok bool) {
	err := unix.ClockGettime(unix.CLOCK_MONOTONIC, &ts)
	return ts, err == nil
}
