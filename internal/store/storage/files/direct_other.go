//go:build !linux

package files

import "github.com/cockroachdb/pebble/v2/vfs"

// OpenDirect is Open: only on Linux does it read past the kernel's cache.
func OpenDirect(fs vfs.FS, path string) (vfs.File, error) { return fs.Open(path, PastCache{}) }
