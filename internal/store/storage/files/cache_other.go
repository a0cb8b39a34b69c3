//go:build !linux

package files

import "github.com/cockroachdb/pebble/v2/vfs"

// DropCache does nothing: only Linux has the call.
func DropCache(vfs.File) error { return nil }
