package wan

import (
	"fmt"
	"time"

	"golang.org/x/sys/unix"
)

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
		// epoll_wait counts in milliseconds. ppoll counts in nanoseconds, and
		// can wait for the epoll descriptor itself.
		limit := unix.NsecToTimespec(int64(timeout))
		if n, err := unix.Ppoll([]unix.PollFd{{Fd: int32(p.fd), Events: unix.POLLIN}}, &limit, nil); n <= 0 {
			return events, err
		}
	}
	n, err := unix.EpollWait(p.fd, p.events[:], 0)
	for _, ev := range p.events[:max(n, 0)] {
		events = append(events, event{int(ev.Fd), interestOf(ev.Events)})
	}
	return events, err
}

func (p *epoller) close() { _ = unix.Close(p.fd) }

// sharpenTimers stops the kernel adding 50 µs to each of this thread's sleeps.
func sharpenTimers() { _ = unix.Prctl(unix.PR_SET_TIMERSLACK, 1, 0, 0, 0) }

func sleep(d time.Duration) {
	limit := unix.NsecToTimespec(int64(d))
	_ = unix.Nanosleep(&limit, nil) // A signal only shortens one tick.
}
