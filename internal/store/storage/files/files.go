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
		return ID{uint64(stat.Dev), stat.Ino}, nil //nolint:unconvert // Dev is narrower on macOS.
	}
	return ID{}, nil
}

// CheckPlace returns ErrDisplaced if path leads to nothing, or not to want. Writes
// and syncs go on succeeding in a file that has lost its name, and no restart finds them.
func CheckPlace(in vfs.FS, path string, want ID) error {
	if want != (ID{}) && vfs.Root(in) == vfs.Default && identifyOnDisk(path) == want {
		return nil
	}
	got, err := Identify(in.Stat(path))
	if errors.Is(err, fs.ErrNotExist) || errors.Is(err, syscall.ENOTDIR) || err == nil && got != want {
		return fmt.Errorf("%s: %w", path, ErrDisplaced)
	}
	return err
}

// SyncDir makes the names in a folder durable.
func SyncDir(in vfs.FS, path string) error {
	dir, err := in.OpenDir(path)
	if err != nil {
		return err
	}
	return errors.Join(dir.Sync(), dir.Close())
}

// WriteBack has a long file go to the disk a MiB at a time, so that its sync does not hold up the log's.
func WriteBack(file vfs.File) vfs.File {
	return vfs.NewSyncingFile(file, vfs.SyncingFileOptions{BytesPerSync: 1 << 20, NoSyncOnClose: true})
}

// ErrUncertain marks a write that failed where a restart may find it. Whatever its cause, it cannot be tried again.
var ErrUncertain = errors.New("it may or may not be on the disk")

// Uncertain marks an error with ErrUncertain, unless it is nil.
func Uncertain(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w (%w)", err, ErrUncertain)
}

// Inodes counts those of a folder's file system. Both are zero if it has no limit, or cannot be asked.
func Inodes(in vfs.FS, dir string) (total, free uint64) {
	var stat syscall.Statfs_t
	if vfs.Root(in) != vfs.Default || syscall.Statfs(dir, &stat) != nil {
		return 0, 0
	}
	return stat.Files, stat.Ffree
}
