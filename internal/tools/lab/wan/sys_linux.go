package wan

import (
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// stampArrivals asks the kernel to note when bytes reach a socket. Their delay
// then runs from that moment, however long the loop took to read them.
func stampArrivals(fd int) {
	_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_TIMESTAMP, 1) // Only accuracy depends on it.
}

// maxWaited bounds the trust in a stamp, which is from the wall clock.
const maxWaited = 10 * time.Millisecond

// receive reads a socket, and says how long the last byte read had waited.
func receive(fd int, buf []byte) (n int, waited time.Duration, err error) {
	var control struct {
		header unix.Cmsghdr
		stamp  unix.Timeval
	}
	data := unix.Iovec{Base: &buf[0]}
	data.SetLen(len(buf))
	message := unix.Msghdr{Iov: &data, Iovlen: 1, Control: (*byte)(unsafe.Pointer(&control))}
	message.SetControllen(int(unsafe.Sizeof(control)))
	size, _, errno := unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0)
	if errno != 0 {
		return 0, 0, errno
	}
	if control.header.Type == unix.SCM_TIMESTAMP {
		waited = min(max(0, time.Since(time.Unix(control.stamp.Unix()))), maxWaited)
	}
	return int(size), waited, nil
}
