package wan

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

// interest is a set of things that a socket can be ready for.
type interest uint8

const (
	readable interest = 1 << iota
	writable
)

// event is a ready socket. A broken one is ready for everything, so that the
// next read or write finds the error.
type event struct {
	fd    int
	ready interest
}

// poller waits for sockets. It reports one for as long as it is ready.
type poller interface {
	// watch changes what is wanted of a socket. It may be called during a wait.
	watch(fd int, before, after interest) error
	// wait appends the ready sockets to events, once there is one or the
	// time-out has passed.
	wait(timeout time.Duration, events []event) ([]event, error)
	close()
}

// portablePoller uses poll(2), which costs time for each socket and counts in
// milliseconds. It serves where there is no epoll.
type portablePoller struct {
	mu     sync.Mutex
	wanted map[int]interest // guarded by mu
	fds    []unix.PollFd
}

func newPortablePoller() (poller, error) { return &portablePoller{wanted: map[int]interest{}}, nil }

func (p *portablePoller) watch(fd int, _, after interest) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.wanted[fd] = after; after == 0 {
		delete(p.wanted, fd)
	}
	return nil
}

func (p *portablePoller) wait(timeout time.Duration, events []event) ([]event, error) {
	p.fds = p.fds[:0]
	p.mu.Lock()
	for fd, want := range p.wanted {
		p.fds = append(p.fds, unix.PollFd{Fd: int32(fd), Events: int16(want.pollBits())})
	}
	p.mu.Unlock()
	// Rounding down leaves the last millisecond to the loop's own sleep.
	_, err := unix.Poll(p.fds, int(timeout.Milliseconds()))
	for _, fd := range p.fds {
		if fd.Revents != 0 {
			events = append(events, event{int(fd.Fd), interestOf(uint32(fd.Revents))})
		}
	}
	return events, err
}

func (*portablePoller) close() {}

// pollBits gives an interest as poll(2) spells it. Epoll has the same bits.
func (i interest) pollBits() (bits uint32) {
	if i&readable != 0 {
		bits |= unix.POLLIN
	}
	if i&writable != 0 {
		bits |= unix.POLLOUT
	}
	return bits
}

func interestOf(bits uint32) (i interest) {
	if bits&^unix.POLLOUT != 0 {
		i |= readable
	}
	if bits&^unix.POLLIN != 0 {
		i |= writable
	}
	return i
}
