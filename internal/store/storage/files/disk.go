package files

import (
	"errors"
	"io"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// FromDisk returns a file system whose Open reads the disk itself, each file for one goroutine at a time. Every check
// of a file goes through it: the kernel's cache may still hold what the disk has lost, and a restart will not have that.
func FromDisk(inner vfs.FS) vfs.FS { return diskFS{inner} }

type diskFS struct{ vfs.FS }

func (d diskFS) Open(path string, _ ...vfs.OpenOption) (vfs.File, error) {
	return OpenDirect(d.FS, path)
}

// PastCache is the option with which OpenDirect opens a file. It tells a file system that has a cache of its own to pass that by.
type PastCache struct{}

// Apply implements vfs.OpenOption.
func (PastCache) Apply(vfs.File) {}

// ReadFile returns all of a file. It marks a failure with ErrUnreadable.
func ReadFile(in vfs.FS, path string) ([]byte, error) {
	file, err := in.Open(path)
	if err != nil {
		return nil, Unreadable(err)
	}
	data, err := io.ReadAll(file)
	return data, Unreadable(errors.Join(err, file.Close()))
}
