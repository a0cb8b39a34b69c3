package admission

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// StaleWait is the wait after which a queue serves the newest first. The oldest's callers are then
	// the likeliest to have gone. Any sooner, and an ordinary burst would be reordered. It is for callers who wait about a second.
	StaleWait = 400 * time.Millisecond
	// LongestBurst is how long a queue may stay stale before that is taken for overload.
	LongestBurst = 3 * time.Second
	// overloadWait is all that a request may wait from then on, which leaves its caller time for the answer.
	overloadWait = 100 * time.Millisecond
	// memory is how long a queue counts as stale after it last was.
	memory = time.Second
	// An overload of up to fewHot cells is their own.
	fewHot = 3
	// maxCost bounds what one request is charged.
	maxCost = 4096
)

func charge(cost uint32) float64 { return float64(min(max(cost, 1), maxCost)) }

// Queue holds requests. Cells take turns, and share by cost. The zero Queue is empty.
type Queue[T any] struct {
	// Turn is the cost that one cell may take before the next has its turn. It is at least 1.
	Turn float64
	// Granted says that a Granter keeps the queue short. It then never counts as stale, since work
	// that has travelled is better served than refused. A cell is served newest first only
	// for as long as its own oldest is stale.
	Granted bool

	lines map[lineKey]*line[T]
	// turns has the lines that are not empty, the next to be served first.
	turns []*line[T]
	size  int
	// The queue has been stale from staleSince, with waits of up to longest, and counts as such until staleUntil.
	staleSince, staleUntil, longest, swept time.Duration
	// peak is its largest size in that time, and overloaded says that this is no burst.
	peak       int
	overloaded bool
	patience   patience
}

// lineKey names a line. Callers who have declared a long timeout have their own, so that a storm of hurried ones does not bury them.
type lineKey struct {
	cell    cell.ID
	patient bool
}

// line is one cell's requests, oldest first.
type line[T any] struct {
	lineKey
	entries []entry[T]
	// deficit is what is left of its turn. A costly request leaves it in debt.
	deficit float64
	// Its own requests have shown the queue to be stale from staleSince, and it counts as such until staleUntil.
	staleSince, staleUntil time.Duration
}

func (l *line[T]) newest() time.Duration { return l.entries[len(l.entries)-1].at }

type entry[T any] struct {
	item      T
	cost      float64
	at, until time.Duration
}

// Backlog is what a request left behind it in a Queue.
type Backlog struct {
	// Wait is the age of its cell's oldest request, which may be itself.
	Wait time.Duration
	// InCell and InQueue say that others are waiting.
	InCell, InQueue bool
	// Full is for the Queue's owner to set. It says that the request waited for a next hop that has a limit.
	Full bool
}

// Len is the number of requests.
func (q *Queue[T]) Len() int { return q.size }

// LenOf is the number of one cell's requests.
func (q *Queue[T]) LenOf(id cell.ID) int {
	if l := q.lines[lineKey{cell: id}]; l != nil {
		return len(l.entries)
	}
	return 0
}

// Push adds a request. It is overdue a little before its timeout, so that a refusal still finds its caller.
// patience is how long that caller is likely to wait, or zero if that is unknown.
func (q *Queue[T]) Push(now time.Duration, id cell.ID, cost uint32, timeout, patience time.Duration, item T) {
	key := lineKey{id, !q.Granted && patience >= mostPatience}
	l := q.lines[key]
	if l == nil {
		if q.lines == nil {
			q.lines = map[lineKey]*line[T]{}
		}
		l = &line[T]{lineKey: key}
		q.lines[key] = l
	}
	if len(l.entries) == 0 {
		q.turns = append(q.turns, l)
	}
	q.patience.add(now, patience)
	timeout = min(max(timeout, 0), time.Hour)
	l.entries = append(l.entries, entry[T]{item, charge(cost), now, now + max(timeout-overloadWait, timeout/2)})
	q.size++
}

// Pop takes the next request of a cell that is ready. A nil ready allows every cell.
func (q *Queue[T]) Pop(now time.Duration, ready func(cell.ID) bool) (item T, _ Backlog, ok bool) {
	// A stale queue passes over the cells whose newest request is itself much older than another's.
	// A long line always has a fresh one, so only those of up to the mean length are compared with.
	oldest := -forever
	if q.stale(now) {
		for _, l := range q.turns {
			if !q.sheltered(l) && l.newest()-overloadWait/2 > oldest && len(l.entries)*len(q.turns) <= q.size && (ready == nil || ready(l.cell)) {
				oldest = l.newest() - overloadWait/2
			}
		}
	}
	for unready := 0; unready < len(q.turns); {
		l := q.turns[0]
		if l.newest() < oldest && !q.sheltered(l) || ready != nil && !ready(l.cell) {
			unready++
			q.rotate()
			continue
		}
		unready = 0
		if l.deficit <= 0 {
			l.deficit += max(q.Turn, 1)
		}
		if l.deficit > 0 {
			item, wait := q.take(now, l)
			return item, Backlog{Wait: wait, InCell: len(l.entries) > 0, InQueue: q.size > 0}, true
		}
		q.rotate()
	}
	return item, Backlog{}, false
}

func (q *Queue[T]) rotate() { q.turns = append(q.turns[1:], q.turns[0]) }

func (q *Queue[T]) take(now time.Duration, l *line[T]) (_ T, wait time.Duration) {
	wait = now - l.entries[0].at
	stale := wait >= q.staleWait(l)
	if stale {
		q.markStale(now, l, wait)
	}
	var e entry[T]
	if last := len(l.entries) - 1; q.stale(now) && !q.sheltered(l) || stale || last == 0 {
		e, l.entries[last], l.entries = l.entries[last], e, l.entries[:last]
	} else {
		e, l.entries[0], l.entries = l.entries[0], e, l.entries[1:]
	}
	q.size--
	l.deficit -= e.cost
	switch {
	case len(l.entries) == 0:
		q.turns = q.turns[1:]
	case l.deficit <= 0:
		q.rotate()
	}
	return e.item, wait
}

// sheltered reports whether a line keeps its order, and its requests their time, whatever happens to the others.
func (q *Queue[T]) sheltered(l *line[T]) bool { return l.patient && q.patience.mean() < mostPatience/2 }

func (q *Queue[T]) staleWait(l *line[T]) time.Duration {
	if q.sheltered(l) {
		return patience{}.stale()
	}
	return q.patience.stale()
}

// stale reports whether the newest goes first. That ends early if the callers prove more patient than they seemed.
func (q *Queue[T]) stale(now time.Duration) bool {
	return now < q.staleUntil && (q.overloaded || headroom*q.longest >= q.patience.stale())
}

func (q *Queue[T]) markStale(now time.Duration, l *line[T], wait time.Duration) {
	if q.Granted {
		return
	}
	if !q.stale(now) {
		q.staleSince, q.peak, q.overloaded, q.longest = now, 0, false, 0
	}
	q.longest = max(q.longest, wait)
	if now >= l.staleUntil {
		l.staleSince = now
	}
	q.staleUntil, l.staleUntil = now+memory, now+memory
}

// widespread reports whether more than a few cells have been stale lately.
func (q *Queue[T]) widespread(now time.Duration) bool {
	stale := 0
	for _, l := range q.lines {
		if now < l.staleUntil {
			stale++
		}
	}
	return stale > fewHot
}

// Sweep shows remove each cell's oldest request, those that are overdue, and those that have just
// waited StaleWait. It should take the overdue, may take others, and must not use the Queue. Call
// Sweep some tens of times a second while any wait.
//
// A hurried caller that leaves after a long wait shows the queue to be stale, as the oldest would have.
func (q *Queue[T]) Sweep(now time.Duration, remove func(item T, wait time.Duration, overdue bool) bool) {
	last := q.swept
	q.swept, q.peak = now, max(q.peak, q.size)
	// What a burst leaves behind has been shrinking.
	q.overloaded = q.stale(now) && (q.overloaded || now-q.staleSince >= LongestBurst && q.size > q.peak/2)
	all := q.overloaded && q.widespread(now)
	q.turns = slices.DeleteFunc(q.turns, func(l *line[T]) bool {
		oldest, stale := true, q.staleWait(l)
		shed := !q.sheltered(l) && (all || q.overloaded && now < l.staleUntil && now-l.staleSince >= LongestBurst)
		l.entries = slices.DeleteFunc(l.entries, func(e entry[T]) bool {
			wait := now - e.at
			overdue := now >= e.until || shed && wait >= overloadWait
			if !oldest && !overdue && (wait < StaleWait || last-e.at >= StaleWait) {
				return false
			}
			removed := remove(e.item, wait, overdue)
			oldest = oldest && removed
			if removed {
				q.size--
			}
			if wait >= stale || removed && wait >= overloadWait && (overdue || stale <= StaleWait) {
				q.markStale(now, l, max(wait, stale))
			}
			return removed
		})
		return len(l.entries) == 0
	})
}
