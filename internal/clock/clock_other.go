//go:build !linux

package clock

import "golang.org/x/sys/unix"

// On macOS this clock, unlike the one Go uses, runs through sleep.
const source = unix.CLOCK_MONOTONIC
