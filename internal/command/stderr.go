package command

import (
	"io/fs"
	"os"

	"golang.org/x/sys/unix"
)

// unblockStderr lets a process that crashes end, even if its standard error is a full pipe or socket.
//
// Go's runtime stops every goroutine and then writes to descriptor 2, so a write that waited would
// leave the node neither serving nor restarted. Now such a write fails, and that part of the trace is lost.
// The new os.Stderr still waits for room, in Go's poller, so the log's lines stay whole.
func unblockStderr() error {
	info, err := os.Stderr.Stat()
	if err != nil || info.Mode()&(fs.ModeNamedPipe|fs.ModeSocket) == 0 {
		return err
	}
	// Opening a pipe again keeps the flag from its other writers. A socket cannot be opened again,
	// but the journal's is the unit's own.
	if own, err := unix.Open("/dev/stderr", unix.O_WRONLY|unix.O_NONBLOCK|unix.O_CLOEXEC, 0); err == nil {
		defer unix.Close(own)
		if err := unix.Dup2(own, unix.Stderr); err != nil {
			return err
		}
	}
	fd, err := unix.FcntlInt(uintptr(unix.Stderr), unix.F_DUPFD_CLOEXEC, 0)
	if err != nil {
		return err
	}
	if err := unix.SetNonblock(fd, true); err != nil {
		return err
	}
	blocking, os.Stderr = os.Stderr, os.NewFile(uintptr(fd), os.Stderr.Name())
	return nil
}

// blocking keeps the first os.Stderr from the garbage collector, which would close descriptor 2.
var blocking *os.File //nolint:unused // Only holding it matters.
