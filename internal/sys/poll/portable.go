package poll

import (
	"sync"
	"time"

	"golang.org/x/sys/unix"
)

type portable struct {
	bell
	fds    []unix.PollFd
	roused chan struct{}

	mu     sync.Mutex
	wanted map[int]Interest
	// waiting says that fds is in the kernel's hands, and misses any change.
	waiting bool
}

// NewPortable returns a Poller that uses poll(2), which costs time for each
// socket and counts in milliseconds. It serves where there is no epoll.
func NewPortable() (Poller, error) {
	b, err := newBell()
	if err != nil {
		return nil, err
	}
	return &portable{bell: b, roused: make(chan struct{}, 1), wanted: map[int]Interest{b.in: Readable}}, nil
}

func (p *portable) Watch(fd int, _, after Interest) error {
	p.mu.Lock()
	defer p.mu.Unlock()
	p.wanted[fd] = after
	if after == 0 {
		delete(p.wanted, fd)
	}
	if p.waiting {
		p.waiting = false
		p.Wake()
	}
	return nil
}

func (p *portable) Wait(timeout time.Duration, events []Event) []Event {
	p.fds = p.fds[:0]
	p.mu.Lock()
	for fd, want := range p.wanted {
		p.fds = append(p.fds, unix.PollFd{Fd: int32(fd), Events: int16(want.bits())})
	}
	p.waiting = true
	p.mu.Unlock()

	// Rounding down leaves the last millisecond to the loop's own sleep.
	milliseconds := int(timeout.Milliseconds())
	if timeout == Forever {
		milliseconds = -1
	}
	_, _ = unix.Poll(p.fds, milliseconds) // A signal only ends the wait early.

	p.mu.Lock()
	defer p.mu.Unlock()
	p.waiting = false
	for _, fd := range p.fds {
		if fd.Revents != 0 && p.wanted[int(fd.Fd)] != 0 {
			events = p.report(events, int(fd.Fd), uint32(fd.Revents))
		}
	}
	return events
}

func (p *portable) Sleep(d time.Duration) {
	select {
	case <-time.After(d):
	case <-p.roused:
	}
}

func (p *portable) Rouse() {
	select {
	case p.roused <- struct{}{}:
	default:
	}
}

func (p *portable) Close() { p.close() }
