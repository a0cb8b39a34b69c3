// Package poll waits for many sockets at once, for the event loops that would
// otherwise need a goroutine for each connection.
//
// A socket is reported for as long as it is ready, so a loop need not read one
// until it is empty.
package poll

import (
	"errors"
	"fmt"
	"syscall"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/rawio"
)

// Interest is a set of things that a socket can be ready for.
type Interest uint8

// A listener is Readable when it has a connection to accept.
const (
	Readable Interest = 1 << iota
	Writable
)

// Event is a ready socket. A broken one is ready for everything, so that the
// next read or write finds the error.
type Event struct {
	FD    int
	Ready Interest
}

// MaxEvents bounds the sockets that one wait on epoll reports, and so the length
// of a loop's turn. A loop that gets so many should not sleep before the next.
const MaxEvents = 256

// Forever is the time-out of a wait that only a socket or Wake ends.
const Forever time.Duration = -1

// Poller waits for sockets. One goroutine waits and sleeps; any may watch and wake.
type Poller interface {
	// Watch changes what is wanted of a socket. Want nothing before closing one.
	Watch(fd int, before, after Interest) error
	// Wait appends the ready sockets to events, once there is one or the
	// time-out has passed. It may return sooner, with none.
	Wait(timeout time.Duration, events []Event) []Event
	// Sleep passes at most the given time, deaf to the sockets. A busy loop
	// sleeps so that it wakes once for many of them.
	Sleep(time.Duration)
	// Rouse ends the present Sleep, or else the next.
	Rouse()
	// Wake ends the present wait, or else the next.
	Wake()
	Close()
}

// WouldBlock reports whether a call on a socket is to be made again once it is ready.
func WouldBlock(err error) bool { return errors.Is(err, unix.EAGAIN) || errors.Is(err, unix.EINTR) }

// Detach takes a connection or a listener out of the hands of Go's poller, and
// closes what it was given. The socket keeps what Go has set: it does not block,
// nor delay small writes.
func Detach(socket interface {
	syscall.Conn
	Close() error
}) (fd int, err error) {
	defer func() { _ = socket.Close() }()
	raw, err := socket.SyscallConn()
	if err != nil {
		return 0, err
	}
	if err := raw.Control(func(s uintptr) { fd, err = unix.FcntlInt(s, unix.F_DUPFD_CLOEXEC, 0) }); err != nil {
		return 0, err
	}
	return fd, err
}

// HungUp reports whether a socket's peer has closed it, without reading it.
func HungUp(fd int) bool { return rawio.Ready(fd, hangUpBits) }

// bits gives an interest as poll(2) spells it. Epoll has the same bits.
func (i Interest) bits() (bits uint32) {
	if i&Readable != 0 {
		bits |= unix.POLLIN
	}
	if i&Writable != 0 {
		bits |= unix.POLLOUT
	}
	return bits
}

// bell is a pipe that a poller watches, so that a write interrupts it.
type bell struct{ in, out int }

func newBell() (bell, error) {
	var ends [2]int
	if err := unix.Pipe(ends[:]); err != nil {
		return bell{}, fmt.Errorf("make a pipe: %w", err)
	}
	for _, fd := range ends {
		unix.CloseOnExec(fd)
		_ = unix.SetNonblock(fd, true) // It fails only for a closed descriptor.
	}
	return bell{in: ends[0], out: ends[1]}, nil
}

// Wake ignores a full pipe, which wakes the poller as well.
func (b bell) Wake() { rawio.Ring(b.out) }

// report appends what the kernel says of a descriptor, unless it is the bell.
func (b bell) report(events []Event, fd int, bits uint32) []Event {
	if fd == b.in {
		rawio.Drain(fd)
		return events
	}
	event := Event{FD: fd}
	if bits&^unix.POLLOUT != 0 {
		event.Ready |= Readable
	}
	if bits&^unix.POLLIN != 0 {
		event.Ready |= Writable
	}
	return append(events, event)
}

func (b bell) close() { _, _ = unix.Close(b.in), unix.Close(b.out) }
