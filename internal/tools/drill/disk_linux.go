package drill

import (
	"fmt"

	"golang.org/x/sys/unix"
)

func limitFiles(pid int, size uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: size}, nil)
}

func mountSmall(dir string, size int) error {
	return unix.Mount("cellgate-drill", dir, "tmpfs", unix.MS_NOEXEC|unix.MS_NOSUID|unix.MS_NODEV, fmt.Sprint("mode=700,size=", size))
}

// unmount succeeds even while the node still has files open.
func unmount(dir string) error { return unix.Unmount(dir, unix.MNT_DETACH) }
