package state

import (
	"errors"
	"fmt"
	"io/fs"
	"syscall"

	"github.com/cockroachdb/pebble/v2"
)

// ErrDamaged means that files are not as they were written.
var ErrDamaged = errors.New("the state is damaged")

// isDamage tells bad or missing data, which a good copy can replace, from a
// failed write or a lack of resources, which it cannot.
func isDamage(err error) bool {
	if path, ok := errors.AsType[*fs.PathError](err); ok && path.Op == "read" && errors.Is(err, syscall.EIO) {
		return true
	}
	return errors.Is(err, ErrDamaged) || pebble.IsCorruptionError(err) || errors.Is(err, fs.ErrNotExist)
}

// asDamage classes an error from reading files. Pebble does not mark every
// failure to parse as corruption, so all are, but for the system's own refusals.
func asDamage(err error) error {
	if _, refused := errors.AsType[syscall.Errno](err); err == nil || refused {
		return err
	}
	return fmt.Errorf("%w: %w", ErrDamaged, err)
}

// spoil stops all writing to the state, and reports whether that is news.
func (s *State) spoil(err error) bool { return s.damage.CompareAndSwap(nil, &err) }

// report handles an error from work in the background. Damage costs this copy
// alone; any other error is a failed write, which stops the store.
func (s *State) report(err error) {
	switch news := s.spoil(err); {
	case !news:
	case !isDamage(err):
		s.folder.fail(fmt.Errorf("write the state of cell %d: %w", s.name.cell, err))
	case s.folder.Current(s.name.cell) == s:
		s.folder.Damaged(s.name.cell, err)
	}
}

// readFailed stops the store unless the error is damage. The caller will erase
// the copy, and a shortage of files or memory would have it erase them all.
func (s *State) readFailed(err error) error {
	err = fmt.Errorf("read the state of cell %d: %w", s.name.cell, err)
	if !isDamage(asDamage(err)) {
		s.folder.fail(err)
	}
	return err
}
