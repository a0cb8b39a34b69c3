//go:build !linux

package eventloop

import (
	"time"

	"golang.org/x/sys/unix"
)

// fionread is FIONREAD on macOS and the BSDs, which package unix lacks.
const fionread = 0x4004667f

func prepare(_, _ int) {}

func accept(listener int) (int, error) {
	fd, _, err := unix.Accept(listener)
	if err != nil {
		return 0, err
	}
	unix.CloseOnExec(fd)
	_ = unix.SetsockoptInt(fd, unix.IPPROTO_TCP, unix.TCP_NODELAY, 1) // Only speed depends on it.
	if err := unix.SetNonblock(fd, true); err != nil {
		_ = unix.Close(fd)
		return 0, err
	}
	return fd, nil
}

func inputHistory(int) (age time.Duration, slowStart bool) { return 0, false }
