//go:build !linux

// Package rawio reads and writes sockets that never block. Only on Linux is that
// any cheaper than the ordinary calls.
package rawio

import "golang.org/x/sys/unix"

// Read is read(2) on a non-blocking socket.
func Read(fd int, p []byte) (int, error) {
	n, err := unix.Read(fd, p)
	return max(n, 0), err
}

// Peek is Read, since leaving the bytes for Skip saves nothing here.
func Peek(fd int, p []byte) (int, error) { return Read(fd, p) }

// Skip does nothing, as Peek has taken the bytes.
func Skip(_, _ int) {}

// Write is write(2) on a non-blocking socket.
func Write(fd int, p []byte) (int, error) {
	n, err := unix.Write(fd, p)
	return max(n, 0), err
}

// CloseWrite ends a socket's sending half.
func CloseWrite(fd int) error { return unix.Shutdown(fd, unix.SHUT_WR) }

// Close closes a socket.
func Close(fd int) { _ = unix.Close(fd) }

// Ready reports whether a socket is broken, or has one of the events of poll(2).
func Ready(fd int, events int16) bool {
	n, err := unix.Poll([]unix.PollFd{{Fd: int32(fd), Events: events}}, 0)
	return err == nil && n > 0
}

// Ring writes a byte to a pipe that does not block, unless that is full.
func Ring(fd int) { _, _ = unix.Write(fd, []byte{0}) }

// Drain drops what Ring has written, or 256 bytes of it.
func Drain(fd int) { _, _ = unix.Read(fd, make([]byte, 256)) }
