package poll

import (
	"errors"
	"fmt"
	"os"
	"sync/atomic"
	"syscall"
	"time"
	"unsafe"

	"golang.org/x/sys/unix"
)

// parking waits as a goroutine does for a socket, in Go's own poller.
//
// That poller cannot be told to ignore a descriptor for a while, so it would wake
// for each socket even during Sleep. It therefore watches a second epoll, the gate,
// which holds a timer and the sockets' epoll, and is shut to the latter in a sleep.
// Go's timers would not do: an idle process keeps them only to the millisecond.
type parking struct {
	*epoller
	timer, gateFD int
	gate          *os.File
	raw           syscall.RawConn
	open          bool
	roused        atomic.Bool
	// ringsAt is when the timer was last set to end a park.
	ringsAt time.Time

	// The state of one park, kept here so that it allocates nothing.
	timeout time.Duration
	events  []Event
	parked  bool
	try     func(uintptr) bool
}

// NewParking returns a Poller for a loop that shares its thread with other
// goroutines. Its Sleep, however short, lets those with a ready socket run.
func NewParking() (Poller, error) {
	sockets, err := newEpoller()
	if err != nil {
		return nil, err
	}
	p := &parking{epoller: sockets}
	var noTimer, noGate error
	p.timer, noTimer = unix.TimerfdCreate(unix.CLOCK_MONOTONIC, unix.TFD_CLOEXEC)
	p.gateFD, noGate = unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	err = errors.Join(noTimer, noGate, unix.SetNonblock(p.gateFD, true),
		control(p.gateFD, unix.EPOLL_CTL_ADD, p.timer, Readable), control(p.gateFD, unix.EPOLL_CTL_ADD, p.fd, 0))
	p.gate = os.NewFile(uintptr(p.gateFD), "gate")
	if err != nil {
		p.Close()
		return nil, fmt.Errorf("create epoll: %w", err)
	}
	p.raw, _ = p.gate.SyscallConn() // It fails only for a nil file.
	p.try = p.attempt
	return p, nil
}

func (p *parking) Wait(timeout time.Duration, events []Event) []Event {
	if timeout <= 0 && timeout != Forever {
		return p.epoller.Wait(0, events)
	}
	p.events = events
	p.park(true, timeout)
	return p.events
}

func (p *parking) Sleep(d time.Duration) {
	p.park(false, max(d, 1))
	p.roused.Store(false)
}

func (p *parking) Rouse() {
	if !p.roused.Swap(true) {
		p.setTimer(1)
	}
}

func (p *parking) setTimer(d time.Duration) {
	once := unix.ItimerSpec{Value: unix.NsecToTimespec(int64(d))}
	_, _, _ = unix.RawSyscall6(unix.SYS_TIMERFD_SETTIME, uintptr(p.timer), 0, uintptr(unsafe.Pointer(&once)), 0, 0, 0)
}

func (p *parking) park(open bool, timeout time.Duration) {
	if open != p.open {
		var want Interest
		p.open = open
		if open {
			want = Readable
		}
		_ = control(p.gateFD, unix.EPOLL_CTL_MOD, p.fd, want) // It fails only after Close.
	}
	p.timeout, p.parked = timeout, false
	_ = p.raw.Read(p.try)
}

// attempt runs before the goroutine parks, and again when it wakes. Go forgets
// what the gate said before the first run, so the timer is set no earlier.
func (p *parking) attempt(uintptr) (done bool) {
	if p.open {
		p.events, done = p.collect(p.events)
	}
	if done || p.parked {
		return true
	}
	p.parked = true
	if p.timeout != Forever && !p.timerWillDo() {
		p.ringsAt = time.Now().Add(p.timeout)
		p.setTimer(p.timeout)
	}
	return !p.open && p.roused.Load() // A Rouse after this finds the timer set, and sets it again.
}

// timerWillDo reports whether a wait can keep the last one's timer, since it may end early. Most end by a socket.
func (p *parking) timerWillDo() bool {
	left := time.Until(p.ringsAt)
	return p.open && left > p.timeout/4 && left <= p.timeout && !p.roused.Load()
}

func (p *parking) Close() {
	_, _ = p.gate.Close(), unix.Close(p.timer)
	p.epoller.Close()
}
