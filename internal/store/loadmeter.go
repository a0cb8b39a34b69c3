package store

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/threads"
)

const (
	// A Load's rates cover ratePeriods periods, and its distress the last distressPeriods.
	periodTime                   = 100 * time.Millisecond
	ratePeriods, distressPeriods = 10, 4
	// workUnit is how many refusals count as one answer. A refusal really costs more than that. But a slow
	// store refuses much, and must not look as if it were doing a lot of work.
	workUnit = 4
	// replyBytesPerUnit makes a page of history count for more than a balance.
	replyBytesPerUnit = 256
	// messageBytesPerUnit is about the size of a credit. Only the application could count the messages in a batch.
	messageBytesPerUnit = 64
)

// loadMeter measures how hard the store finds its work, and how much it gets done,
// so that the controller can tell a slow store from a busy one.
type loadMeter struct {
	// These gather the present period. work is counted in refusals.
	work, wait, logWait atomic.Int64
	refused             atomic.Bool
	// cells has the work done as each cell's home since usage was last measured. Each fills a cache line.
	cells [cell.Count]struct {
		answers, entries, received atomic.Int64
		_                          [40]byte
	}

	mu sync.Mutex
	// periods has the latest, oldest first.
	periods [ratePeriods + 1]period
	latest  msg.Load
}

// period has the totals at its end, and the worst that happened within it.
type period struct {
	end, cpu, wait, logWait time.Duration
	work                    int64
	shedding                bool
}

// tally counts a turn's messages, so that the loops write nothing in common for each.
type tally struct {
	work          int64
	wait, logWait time.Duration
	replies       [len(statusNames)]int
}

// took counts a message that a worker is about to act on, after it queued for wait.
func (t *tally) took(e *loadMeter, m msg.Message, wait time.Duration) {
	t.wait = max(t.wait, wait)
	switch m := m.(type) {
	case *msg.Append:
		t.work, t.logWait = t.work+workUnit*int64(len(m.Entries)), max(t.logWait, wait)
	case *msg.OutboxBatch: // These and their answers share entries, so those alone would make light of them.
		t.work += 2 * workUnit
		e.cells[m.Cell].received.Add(workUnit + int64(workUnit*len(m.Body)/messageBytesPerUnit))
	case *msg.OutboxAck:
		t.work += 2 * workUnit
	case *msg.Ack, *msg.Records:
		t.logWait = max(t.logWait, wait)
	}
}

// sent counts a message that the store has produced. A cell's own counts go straight to the meter.
func (t *tally) sent(e *loadMeter, m msg.Message) {
	switch m := m.(type) {
	case *msg.Append:
		work := workUnit * int64(len(m.Entries))
		t.work += work
		if !m.ToSpare {
			e.cells[m.Cell].entries.Add(work)
		}
	case *msg.Reply:
		work := workUnit + int64(workUnit*len(m.Body)/replyBytesPerUnit)
		t.replies[m.Status]++
		switch m.Status {
		case msg.Overloaded:
			work = 1
		case msg.Queued:
			return
		default:
		}
		t.work += work
		e.cells[m.Cell].answers.Add(work)
	}
}

func (e *loadMeter) add(t *tally) {
	e.work.Add(t.work)
	e.waited(t.wait)
	raise(&e.logWait, t.logWait)
	if t.replies[msg.Overloaded] > 0 {
		e.refused.Store(true)
	}
}

// count empties a tally into the meter and the metrics.
func (s *store) count(t *tally) {
	s.meter.add(t)
	for status, n := range t.replies {
		if n > 0 {
			s.metrics.replies[status].Add(float64(n))
		}
	}
	*t = tally{}
}

// workRate is the latest Load.Work.
func (e *loadMeter) workRate() uint64 {
	e.mu.Lock()
	defer e.mu.Unlock()
	return e.latest.Work
}

func (e *loadMeter) waited(wait time.Duration) { raise(&e.wait, wait) }

// raise notes a wait. Two calls at once may lose the longer wait, which is accurate enough.
func raise(longest *atomic.Int64, wait time.Duration) {
	if int64(wait) > longest.Load() {
		longest.Store(int64(wait))
	}
}

// waits returns the longest wait in the present period, and in the last few.
func (e *loadMeter) waits() (present, lately time.Duration) {
	e.mu.Lock()
	defer e.mu.Unlock()
	present = time.Duration(e.wait.Load())
	return present, max(present, e.latest.Wait)
}

// measure must be called at every tick, since a period that ends late counts as a wait.
// Periods end at multiples of periodTime, where even a calm store ticks. cpu is called only when one ends.
func (e *loadMeter) measure(now time.Duration, throttling bool, cpu func() time.Duration) msg.Load {
	e.mu.Lock()
	defer e.mu.Unlock()
	if last := e.periods[ratePeriods].end; last == 0 {
		for i := range e.periods {
			e.periods[i] = period{end: now, cpu: cpu()}
		}
	} else if late := now - last.Truncate(periodTime) - periodTime; late >= 0 {
		e.waited(late - replica.TickInterval)
		raise(&e.logWait, late-replica.TickInterval)
		copy(e.periods[:], e.periods[1:])
		e.periods[ratePeriods] = period{
			end: now, cpu: cpu(), wait: time.Duration(e.wait.Swap(0)), logWait: time.Duration(e.logWait.Swap(0)),
			work: e.work.Load(), shedding: e.refused.Swap(false) || throttling,
		}
		e.latest = e.sum()
	}
	e.latest.At = now
	return e.latest
}

func (e *loadMeter) sum() msg.Load {
	first, last := &e.periods[0], &e.periods[ratePeriods]
	span := last.end - first.end
	sum := msg.Load{
		Work: uint64(float64(last.work-first.work) / workUnit / span.Seconds()),
		CPU:  time.Duration(float64(last.cpu-first.cpu) / span.Seconds()),
	}
	for _, s := range e.periods[len(e.periods)-distressPeriods:] {
		sum.Wait, sum.LogWait, sum.Shedding = max(sum.Wait, s.wait), max(sum.LogWait, s.logWait), sum.Shedding || s.shedding
	}
	return sum
}

func (s *store) measureLoad(now time.Duration) msg.Load {
	return s.meter.measure(now, s.shedder.admitted() < 1, threads.CPUTime)
}
