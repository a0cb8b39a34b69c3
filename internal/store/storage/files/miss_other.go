//go:build !linux

package files

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

func threadID() int64 { return 0 }

func (*probedFile) readFromMemory([]byte, int64) error { return errors.ErrUnsupported }

// TryReadAt waits for the disk, as only Linux can tell that it would.
func TryReadAt(file vfs.File, buf []byte, offset int64) (int, error) { return file.ReadAt(buf, offset) }
