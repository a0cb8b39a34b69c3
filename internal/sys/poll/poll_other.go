//go:build !linux

package poll

import "golang.org/x/sys/unix"

const hangUpBits = unix.POLLHUP

// New returns a Poller for a loop that has a thread to itself.
func New() (Poller, error) { return NewPortable() }

// NewParking returns a Poller for a loop that shares its thread with other goroutines.
func NewParking() (Poller, error) { return NewPortable() }
