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

// Write is write(2) on a non-blocking socket.
func Write(fd int, p []byte) (int, error) {
	n, err := unix.Write(fd, p)
	return max(n, 0), err
}
