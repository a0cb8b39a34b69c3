// Package files has what the log and the states both need to know about a file:
// whether a read of it failed, whether it is still in its place, and what the disk
// holds of it.
package files

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sys/unix"
)

// ErrDisplaced means that a path no longer leads to what was opened there.
var ErrDisplaced = errors.New("it has been deleted, replaced or unmounted")

// ID tells a file or folder from any other that exists. It is zero in memory.
type ID struct{ device, inode uint64 }

// Identify returns the ID in the result of a Stat.
func Identify(info vfs.FileInfo, err error) (ID, error) {
	if err != nil {
		return ID{}, err
	}
	if stat, ok := info.Sys().(*syscall.Stat_t); ok {
		return ID{stat.Dev, stat.Ino}, nil
	}
	return ID{}, nil
}

// CheckPlace returns ErrDisplaced if path leads to nothing, or not to want. Writes
// and syncs go on succeeding in a file that has lost its name, and no restart finds them.
func CheckPlace(in vfs.FS, path string, want ID) error {
	got, err := Identify(in.Stat(path))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && got != want {
		return fmt.Errorf("%s: %w", path, ErrDisplaced)
	}
	return err
}

// DropCache makes the next reads of a file come from the disk, but for the pages
// that still wait to be written. After a failed write-back Linux keeps the pages
// and marks them clean, so they can be read though no sync will ever write them.
func DropCache(file vfs.File) error {
	if file.Fd() == vfs.InvalidFd {
		return nil
	}
	return unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}
