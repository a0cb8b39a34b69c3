package wan

import (
	"fmt"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A loop makes its system calls raw, even those that sleep. Each ordinary call
// would wake Go's monitor thread, which then cost more CPU than the loop itself.
// The runtime can still stop a loop, as its signal interrupts the call.

func result(n, _ uintptr, errno unix.Errno) (int, error) {
	if errno != 0 {
		return 0, errno
	}
	return int(n), nil
}

func sleep(d time.Duration) {
	if d > 0 {
		_, _ = ppoll(nil, 0, d) // A signal only brings one turn forward.
	}
}

// ppoll counts in nanoseconds, where epoll_wait counts in milliseconds.
func ppoll(fds *unix.PollFd, count uintptr, timeout time.Duration) (int, error) {
	limit := unix.NsecToTimespec(int64(timeout))
	return result(unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), count, uintptr(unsafe.Pointer(&limit)), 0, 0, 0))
}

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
	n, err = result(unix.RawSyscall(unix.SYS_RECVMSG, uintptr(fd), uintptr(unsafe.Pointer(&message)), 0))
	if control.header.Type == unix.SCM_TIMESTAMP {
		waited = min(max(0, time.Since(time.Unix(control.stamp.Unix()))), maxWaited)
	}
	return n, waited, err
}

// maxEvents bounds the sockets read in one turn, and so the turn's length.
const maxEvents = 256

type epoller struct {
	fd     int
	events [maxEvents]unix.EpollEvent
}

func newPoller() (poller, error) {
	fd, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		return nil, fmt.Errorf("create epoll: %w", err)
	}
	return &epoller{fd: fd}, nil
}

func (p *epoller) watch(fd int, before, after interest) error {
	op := unix.EPOLL_CTL_MOD
	switch {
	case before == 0:
		op = unix.EPOLL_CTL_ADD
	case after == 0:
		op = unix.EPOLL_CTL_DEL // Or a hang-up would be reported for ever.
	}
	return unix.EpollCtl(p.fd, op, fd, &unix.EpollEvent{Fd: int32(fd), Events: after.pollBits()})
}

func (p *epoller) wait(timeout time.Duration, events []event) ([]event, error) {
	if timeout > 0 {
		if n, err := ppoll(&unix.PollFd{Fd: int32(p.fd), Events: unix.POLLIN}, 1, timeout); n == 0 {
			return events, err
		}
	}
	n, err := result(unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), maxEvents, 0, 0, 0))
	for _, ev := range p.events[:n] {
		events = append(events, event{int(ev.Fd), interestOf(ev.Events)})
	}
	return events, err
}

func (p *epoller) close() { _ = unix.Close(p.fd) }
