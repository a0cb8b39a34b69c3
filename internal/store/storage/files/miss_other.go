//go:build !linux

package files

import "errors"

func threadID() int64 { return 0 }

func (*probedFile) readFromMemory([]byte, int64) error { return errors.ErrUnsupported }
