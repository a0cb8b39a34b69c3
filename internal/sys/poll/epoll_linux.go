package poll

import (
	"fmt"
	"sync/atomic"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hangUpBits sees a peer's close even behind unread bytes, such as TLS's goodbye.
const hangUpBits = unix.POLLRDHUP

// epoller makes its system calls raw, even those that sleep. Each ordinary call
// would wake Go's monitor thread, which then costs more CPU than the loop itself.
// The runtime can still stop a loop, as its signal interrupts the call.
type epoller struct {
	bell
	fd     int
	events [MaxEvents]unix.EpollEvent
	// alarm is 1 from a Rouse to the end of a Sleep.
	alarm atomic.Uint32
}

// New returns a Poller for a loop that has a thread to itself: it keeps one of
// the GOMAXPROCS while it waits.
func New() (Poller, error) { return newEpoller() }

func newEpoller() (*epoller, error) {
	b, err := newBell()
	if err != nil {
		return nil, err
	}
	p := &epoller{bell: b}
	p.fd, err = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err == nil {
		err = p.Watch(b.in, 0, Readable)
	}
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("create epoll: %w", err)
	}
	return p, nil
}

func (p *epoller) Watch(fd int, before, after Interest) error {
	switch {
	case before == after:
		return nil
	case before == 0:
		return control(p.fd, unix.EPOLL_CTL_ADD, fd, after)
	case after == 0:
		return control(p.fd, unix.EPOLL_CTL_DEL, fd, 0) // Or a hang-up would be reported for ever.
	default:
		return control(p.fd, unix.EPOLL_CTL_MOD, fd, after)
	}
}

func control(epoll, op, fd int, want Interest) error {
	event := unix.EpollEvent{Fd: int32(fd), Events: want.bits()}
	if _, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_CTL, uintptr(epoll), uintptr(op), uintptr(fd), uintptr(unsafe.Pointer(&event)), 0, 0); errno != 0 {
		return errno
	}
	return nil
}

func (p *epoller) Wait(timeout time.Duration, events []Event) []Event {
	if (timeout > 0 || timeout == Forever) && !ppoll(&unix.PollFd{Fd: int32(p.fd), Events: unix.POLLIN}, 1, timeout) {
		return events
	}
	events, _ = p.collect(events)
	return events
}

// collect appends the sockets that are ready now, and says whether one of them or the bell was.
func (p *epoller) collect(events []Event) (_ []Event, found bool) {
	n, _, errno := unix.RawSyscall6(unix.SYS_EPOLL_PWAIT, uintptr(p.fd), uintptr(unsafe.Pointer(&p.events)), MaxEvents, 0, 0, 0)
	if errno != 0 {
		return events, false
	}
	for _, ev := range p.events[:n] {
		events = p.report(events, int(ev.Fd), ev.Events)
	}
	return events, n > 0
}

// Operations of futex(2), on a word that no other process sees.
const futexWait, futexWake = 128, 129

func (p *epoller) Sleep(d time.Duration) {
	if d > 0 {
		limit := unix.NsecToTimespec(int64(d))
		_, _, _ = unix.RawSyscall6(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&p.alarm)), futexWait, 0, uintptr(unsafe.Pointer(&limit)), 0, 0)
	}
	p.alarm.Store(0)
}

func (p *epoller) Rouse() {
	if p.alarm.Swap(1) == 0 {
		_, _, _ = unix.RawSyscall(unix.SYS_FUTEX, uintptr(unsafe.Pointer(&p.alarm)), futexWake, 1)
	}
}

// ppoll counts in nanoseconds, where epoll_wait counts in milliseconds.
func ppoll(fds *unix.PollFd, count uintptr, timeout time.Duration) (ready bool) {
	var limit *unix.Timespec
	if timeout != Forever {
		limit = new(unix.NsecToTimespec(int64(timeout)))
	}
	n, _, errno := unix.RawSyscall6(unix.SYS_PPOLL, uintptr(unsafe.Pointer(fds)), count, uintptr(unsafe.Pointer(limit)), 0, 0, 0)
	return errno == 0 && n > 0
}

func (p *epoller) Close() {
	p.close()
	_ = unix.Close(p.fd)
}
