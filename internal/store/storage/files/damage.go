package files

import (
	"errors"
	"fmt"
	"io"
	"syscall"
)

// ErrDamaged means that files are not as they were written.
var ErrDamaged = errors.New("the state is damaged")

// AsDamage classes an error from reading files. Pebble does not mark every
// failure to parse as corruption, so all are, but for the system's own refusals.
func AsDamage(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); err == nil || refused || errors.Is(err, ErrUnreadable) || errors.Is(err, ErrDamaged) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// ReadOrZero fills buf from an offset of a file, with zeros for each page that cannot be read.
func ReadOrZero(file io.ReaderAt, buf []byte, offset int64) {
	const diskPageBytes = 4 << 10
	for len(buf) > 0 {
		page := buf[:min(int64(len(buf)), diskPageBytes-offset%diskPageBytes)]
		read, _ := file.ReadAt(page, offset)
		clear(page[read:])
		buf, offset = buf[len(page):], offset+int64(len(page))
	}
}
