package storage

import (
	"math"
)

const (
	// minLogSlack is several of the largest records, so that a log which has been trimmed is never overrun.
	minLogSlack = 16 << 20
	// Records that wait for the disk may take this share of the slack, up to maxQueuedBytes. No
	// segment is dropped until they are all durable, and the log grows by as much again meanwhile.
	queueShare, maxQueuedBytes = 4, 64 << 20
)

// logSlack is how far the log may pass its limit while it is being trimmed.
func (e *Engine) logSlack() int64 { return max(e.opts.LogBytes/4, minLogSlack) }

// LogOverrun reports whether writes have outrun the trimming of the log, by all of its slack.
func (e *Engine) LogOverrun() bool {
	held, _, _ := e.log.Stats()
	return int64(held) > e.opts.LogBytes+e.logSlack()
}

// flushesAreLate reports whether flushes that no flusher is free to begin keep over half of the log's slack in use.
// It leaves out what more flushers would not end: a cell that cannot trim, a state with a fault or without room, and a flush that has begun.
func (e *Engine) flushesAreLate() bool {
	oldest := uint32(math.MaxUint32)
	for id := range e.copies {
		c := &e.copies[id]
		if segment := c.flushFrees.Load(); segment != 0 && c.state().AwaitsFlusher() {
			oldest = min(oldest, segment)
		}
	}
	return e.log.BytesFrom(oldest) > e.opts.LogBytes+e.logSlack()/2
}

// hurryFlushes gives late flushes one more flusher. No append waits for them: that would stall its worker, and fail a sound store over.
func (e *Engine) hurryFlushes() {
	if e.flushesLate.Load() && e.flushesAreLate() {
		e.states.AddFlusher()
	}
}
