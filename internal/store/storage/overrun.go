package storage

import (
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	// minLogSlack is several of the largest records, so that a log which has been trimmed is never overrun.
	minLogSlack = 16 << 20
	// Records that wait for the disk may take this share of the slack, up to maxQueuedBytes. No
	// segment is dropped until they are all durable, and the log grows by as much again meanwhile.
	queueShare, maxQueuedBytes = 4, 64 << 20
	// paceWait is how long an append waits before it looks at the flushes again.
	paceWait = 10 * time.Millisecond
)

// logSlack is how far the log may pass its limit while it is being trimmed.
func (e *Engine) logSlack() int64 { return max(e.opts.LogBytes/4, minLogSlack) }

// LogOverrun reports whether writes have outrun the trimming of the log, by all of its slack.
func (e *Engine) LogOverrun() bool {
	held, _, _ := e.log.Stats()
	return int64(held) > e.opts.LogBytes+e.logSlack()
}

// flushBacklog is the flushes that the log needs, and that no flusher is free to begin. It leaves out what a wait
// might not end: a cell that cannot trim, a state with a fault or without room, and a flush that has begun and may hang.
type flushBacklog struct {
	copies int
	// slackUsed is the part of the log's slack that their entries keep in use.
	slackUsed float64
}

func (e *Engine) flushBacklog() (b flushBacklog) {
	oldest := uint32(math.MaxUint32)
	for id := range e.copies {
		c := &e.copies[id]
		if segment := c.flushFrees.Load(); segment != 0 && c.state().AwaitsFlusher() {
			b.copies, oldest = b.copies+1, min(oldest, segment)
		}
	}
	b.slackUsed = float64(e.log.BytesFrom(oldest)-e.opts.LogBytes) / float64(e.logSlack())
	return b
}

func (b flushBacklog) isLate() bool { return b.slackUsed > 0.5 }

// holdsAppends shares the second half of the slack among the flushes. No segment is freed until all
// have ended, but each that begins lets some entries in, so that no append waits for them all.
func (b flushBacklog) holdsAppends() bool { return b.slackUsed > 1-0.5*float64(b.copies)/cell.Count }

// keepPace is the backpressure from flushes to the log. Late flushes get more flushers, and if
// that is not enough, the log grows only as fast as they go.
func (e *Engine) keepPace() {
	for e.flushesLate.Load() {
		b := e.flushBacklog()
		if b.isLate() {
			e.states.AddFlusher()
		}
		if !b.holdsAppends() {
			return
		}
		time.Sleep(paceWait)
	}
}
