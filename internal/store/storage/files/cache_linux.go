//go:build linux

package files

import (
	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// DropCache makes the next reads of a file come from the disk, but for the pages
// that still wait to be written. After a failed write-back Linux keeps the pages
// and marks them clean, so they can be read though no sync will ever write them.
func DropCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
