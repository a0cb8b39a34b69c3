package files

import (
	"errors"
	"fmt"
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
