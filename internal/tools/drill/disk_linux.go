package drill

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"

	"golang.org/x/sys/unix"
)

// traced reports whether a tracer has attached to every thread of a process.
func traced(pid int) bool {
	threads, _ := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", pid))
	for _, path := range threads {
		if status, _ := os.ReadFile(path); bytes.Contains(status, []byte("TracerPid:\t0\n")) {
			return false
		}
	}
	return len(threads) > 0
}

func limitFiles(pid int, size uint64) error {
	return unix.Prlimit(pid, unix.RLIMIT_FSIZE, &unix.Rlimit{Cur: size, Max: size}, nil)
}

func mountSmall(dir string, size int) error {
	return unix.Mount("cellgate-drill", dir, "tmpfs", unix.MS_NOEXEC|unix.MS_NOSUID|unix.MS_NODEV, fmt.Sprint("mode=700,size=", size))
}

// unmount succeeds even while the node still has files open.
func unmount(dir string) error { return unix.Unmount(dir, unix.MNT_DETACH) }
