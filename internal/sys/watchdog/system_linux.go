package watchdog

import (
	"os"

	"golang.org/x/sys/unix"
)

// newSharedFile returns one that is on no disk, so that a stalled or full disk never holds up a write to its pages.
func newSharedFile() (*os.File, error) {
	const name = "cellgate-calls"
	fd, err := unix.MemfdCreate(name, unix.MFD_CLOEXEC)
	if err != nil {
		return nil, err
	}
	return os.NewFile(uintptr(fd), name), nil
}

// runningProgram returns a path to this very program, even once an upgrade has replaced its file.
func runningProgram() (string, error) { return "/proc/self/exe", nil }

// limitAddressSpace lowers the process's, unless it is lower already.
func limitAddressSpace(bytes uint64) error {
	var limit unix.Rlimit
	if err := unix.Getrlimit(unix.RLIMIT_AS, &limit); err != nil {
		return err
	}
	limit.Cur = min(limit.Cur, bytes)
	return unix.Setrlimit(unix.RLIMIT_AS, &limit)
}
