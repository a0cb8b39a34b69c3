// Package filelock keeps processes from using a file or folder at once. The kernel frees a lock when its holder
// ends, so none goes stale.
package filelock

import (
	"errors"
	"io"
	"os"

	"golang.org/x/sys/unix"
)

// ErrHeld says that a lock could not be had at once.
var ErrHeld = errors.New("another process is using it")

// Try locks path until the result is closed, or fails with ErrHeld. With os.O_CREATE as flag, it makes a missing file.
func Try(path string, flag int) (io.Closer, error) {
	return hold(path, flag, unix.LOCK_EX|unix.LOCK_NB)
}

// Await locks a file or folder that exists, once it is free, until the result is closed.
func Await(path string) (io.Closer, error) { return hold(path, os.O_RDONLY, unix.LOCK_EX) }

// Flock is flock(2), for a lock that lasts until every process that has f open has closed it.
func Flock(f *os.File, how int) error {
	for {
		switch err := unix.Flock(int(f.Fd()), how); {
		case errors.Is(err, unix.EWOULDBLOCK):
			return ErrHeld
		case !errors.Is(err, unix.EINTR):
			return err
		}
	}
}

func hold(path string, flag, how int) (io.Closer, error) {
	f, err := os.OpenFile(path, flag, 0o600)
	if err != nil {
		return nil, err
	}
	if err := Flock(f, how); err != nil {
		return nil, errors.Join(err, f.Close())
	}
	return lock{f}, nil
}

type lock struct{ file *os.File }

// Close unlocks first: closing alone would leave the lock with any child that this process has just forked.
func (l lock) Close() error { return errors.Join(Flock(l.file, unix.LOCK_UN), l.file.Close()) }
