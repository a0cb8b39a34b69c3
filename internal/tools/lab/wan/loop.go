package wan

import (
	"container/heap"
	"errors"
	"sync"
	"time"

	"golang.org/x/sys/unix"

	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/internal/sys/poll"
)

const (
	// lazyTicks is how soon a delivery must be for the loop to sleep until then,
	// deaf to its sockets. What arrives meanwhile is timed by its stamp.
	lazyTicks = 4
	// maxSleep is the longest that a loop waits with nothing scheduled.
	maxSleep = time.Minute
	// readBytes is the most that one socket is read in a turn.
	readBytes = 256 << 10
)

// loop carries many connections on one thread. Goroutines and Go timers would
// be simpler, but an idle Go process sleeps in whole milliseconds.
type loop struct {
	poller   poll.Poller
	accuracy Accuracy

	// mu is held through each turn, so that whoever takes it finds no write
	// under way. That is what puts a cut in force at once.
	mu       sync.Mutex
	spec     *Spec
	sockets  map[int]*end
	schedule schedule
	buffer   []byte
	stopped  bool
}

func newLoop(p poll.Poller, accuracy Accuracy) *loop {
	return &loop{poller: p, accuracy: accuracy, spec: &Spec{}, sockets: map[int]*end{}, buffer: make([]byte, readBytes)}
}

// check stops the process on an error that only a bug can cause.
func (*loop) check(err error) {
	if err != nil && !errors.Is(err, unix.EINTR) {
		invariant.Check(false, "the poller accepts open descriptors: "+err.Error())
	}
}

// do runs f between two turns.
func (l *loop) do(f func(now time.Duration)) {
	l.mu.Lock()
	defer l.mu.Unlock()
	f(clock.Now())
	l.poller.Wake()
}

func (l *loop) setSpec(spec *Spec) {
	l.do(func(now time.Duration) {
		l.spec = spec
		for _, e := range l.sockets {
			e.setPaths(now)
			e.settle()
		}
	})
}

func (l *loop) size() int {
	l.mu.Lock()
	defer l.mu.Unlock()
	return len(l.sockets)
}

func (l *loop) stop() { l.do(func(time.Duration) { l.stopped = true }) }

// run turns the loop until it is stopped.
func (l *loop) run() {
	var ready []poll.Event
	for {
		start := clock.Now()
		next, ok := l.turn(start, ready)
		if !ok {
			return
		}
		until, lazy := l.accuracy.wait(start, next)
		timeout := until - clock.Now()
		if timeout <= lazy {
			l.poller.Sleep(timeout)
			timeout = 0
		}
		ready = l.poller.Wait(timeout, ready[:0])
	}
}

// turn handles the ready sockets and the packets that are due, and returns when
// the next one is.
func (l *loop) turn(now time.Duration, ready []poll.Event) (next time.Duration, running bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopped {
		l.close()
		return 0, false
	}
	for _, ev := range ready {
		l.handle(ev)
	}
	for len(l.schedule) > 0 && l.schedule[0].due <= now {
		e := l.schedule[0]
		e.deliver(now)
		e.settle()
	}
	if len(l.schedule) == 0 {
		return now + maxSleep, true
	}
	return l.schedule[0].due, true
}

func (l *loop) handle(ev poll.Event) {
	e := l.sockets[ev.FD]
	if e == nil {
		return
	}
	if ev.Ready&poll.Writable != 0 {
		e.full = false
	}
	if ev.Ready&poll.Readable != 0 && e.wantsRead() {
		e.read()
	}
	e.settle()
}

func (l *loop) close() {
	for _, e := range l.sockets {
		e.close()
	}
	l.poller.Close()
}

// unscheduled is the slot of an end that is not in the schedule.
const unscheduled = -1

// schedule is a heap of the ends that have a packet coming, soonest first.
type schedule []*end

// set schedules e for a time, or if wanted is false for none.
func (s *schedule) set(e *end, due time.Duration, wanted bool) {
	moved := due != e.due
	e.due = due
	switch {
	case e.slot == unscheduled && wanted:
		heap.Push(s, e)
	case e.slot == unscheduled:
	case !wanted:
		heap.Remove(s, e.slot)
	case moved:
		heap.Fix(s, e.slot)
	}
}

func (s schedule) Len() int           { return len(s) }
func (s schedule) Less(i, j int) bool { return s[i].due < s[j].due }

func (s schedule) Swap(i, j int) {
	s[i], s[j] = s[j], s[i]
	s[i].slot, s[j].slot = i, j
}

func (s *schedule) Push(x any) {
	e := x.(*end)
	e.slot = len(*s)
	*s = append(*s, e)
}

func (s *schedule) Pop() any {
	last := len(*s) - 1
	e := (*s)[last]
	(*s)[last], *s = nil, (*s)[:last]
	e.slot = unscheduled
	return e
}
