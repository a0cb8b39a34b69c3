package health

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file keeps overload from passing for a fault. A home times its followers through the queues of both stores, so
// what those queues account for is taken off a delay before the link is blamed for it. See journal/return.md.

const (
	// waitsPerCommit is how often a write waits at each store of its pair: to be read, run, synced and sent on.
	waitsPerCommit = 4
	// A store's wait is remembered for one to two times queueMemory, since a delay is known only after the waits that made it.
	queueMemory = time.Second
	// Its usual wait is a mean over about usualMemory, to which no report adds more than longWait.
	usualMemory = 4 * time.Second
)

// queue has the longest waits that a store has reported in the present period of queueMemory, and in the one before.
type queue struct {
	period, latest, earlier time.Duration
	// usual is as of notedAt.
	usual, notedAt time.Duration
}

func (q *queue) note(now, wait time.Duration) {
	if period := now / queueMemory; period != q.period {
		q.period, q.latest, q.earlier = period, 0, q.latest
	}
	q.latest = max(q.latest, wait)
	weight := min(max(now-q.notedAt, 0), wholeMissed).Seconds() / usualMemory.Seconds()
	q.usual, q.notedAt = q.usual+time.Duration(weight*float64(min(wait, longWait)-q.usual)), now
}

// delay is how long the store's own queue may have held up an exchange with another.
func (q *queue) delay() time.Duration { return waitsPerCommit * max(q.latest, q.earlier) }

// QueueDelay is how much of the silence or lag that a home reports of its followers may be its own.
func (j *Judge) QueueDelay(home cell.NodeID) time.Duration { return j.store(home).queue.delay() }

// onPath returns the part of a delay between two stores that their queues do not account for.
func onPath(delay time.Duration, a, b *store) time.Duration {
	return delay - a.queue.delay() - b.queue.delay()
}
