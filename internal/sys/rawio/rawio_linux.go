// Package rawio reads and writes sockets that never block, without telling Go's
// scheduler.
//
// An ordinary system call wakes the runtime's monitor thread, which then polls
// every 20 µs for a millisecond or more in case the call blocks. In a process
// that handles a few hundred messages a second, that is half of the CPU.
package rawio

import (
	"unsafe"

	"golang.org/x/sys/unix"
)

// Read is read(2) on a non-blocking socket.
func Read(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, 0) }

// Peek is Read, but leaves the bytes in a TCP socket until Skip is called.
func Peek(fd int, p []byte) (int, error) { return transfer(unix.SYS_RECVFROM, fd, p, unix.MSG_PEEK) }

// Skip drops the n bytes that Peek returned. They stay queued through any failure of the connection.
func Skip(fd, n int) {
	_, _, _ = unix.RawSyscall6(unix.SYS_RECVFROM, uintptr(fd), 0, uintptr(n), unix.MSG_DONTWAIT|unix.MSG_TRUNC, 0, 0)
}

// Write is write(2) on a non-blocking socket. It raises no SIGPIPE.
func Write(fd int, p []byte) (int, error) { return transfer(unix.SYS_SENDTO, fd, p, unix.MSG_NOSIGNAL) }

// CloseWrite ends a socket's sending half.
func CloseWrite(fd int) error {
	if _, _, errno := unix.RawSyscall(unix.SYS_SHUTDOWN, uintptr(fd), unix.SHUT_WR, 0); errno != 0 {
		return errno
	}
	return nil
}

// Close closes a socket that has no time set for lingering.
func Close(fd int) { _, _, _ = unix.RawSyscall(unix.SYS_CLOSE, uintptr(fd), 0, 0) }

// Ready reports whether a socket is broken, or has one of the events of poll(2).
func Ready(fd int, events int16) bool {
	watch, now := unix.PollFd{Fd: int32(fd), Events: events}, unix.Timespec{}
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(&watch)), 1, uintptr(unsafe.Pointer(&now)), 0, 0, 0)
	return errno == 0 && n > 0
}

func transfer(call uintptr, fd int, p []byte, flags uintptr) (int, error) {
	flags |= unix.MSG_DONTWAIT
	n, _, errno := unix.RawSyscall6(call, uintptr(fd), uintptr(unsafe.Pointer(unsafe.SliceData(p))), uintptr(len(p)), flags, 0, 0)
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

// TCPInfo returns what the kernel knows of a connection.
func TCPInfo(fd int) (info unix.TCPInfo, err error) {
	size := uint32(unix.SizeofTCPInfo)
	_, _, errno := unix.RawSyscall6(unix.SYS_GETSOCKOPT, uintptr(fd), unix.IPPROTO_TCP, unix.TCP_INFO, uintptr(unsafe.Pointer(&info)), uintptr(unsafe.Pointer(&size)), 0)
	if errno != 0 {
		return info, errno
	}
	return info, nil
}

// Ring writes a byte to a pipe that does not block, unless that is full.
func Ring(fd int) {
	_, _, _ = unix.RawSyscall(unix.SYS_WRITE, uintptr(fd), uintptr(unsafe.Pointer(new(byte))), 1)
}

// Drain drops what Ring has written, or 256 bytes of it.
func Drain(fd int) {
	var rung [256]byte
	_, _, _ = unix.RawSyscall(unix.SYS_READ, uintptr(fd), uintptr(unsafe.Pointer(&rung)), uintptr(len(rung)))
}
