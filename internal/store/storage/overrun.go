package storage

import (
	"math"
	"time"
)

const (
	// minLogSlack is several of the largest records, so that a log which has been trimmed is never overrun.
	minLogSlack = 16 << 20
	// Records that wait for the disk may take this share of the slack, up to maxQueuedBytes. No
	// segment is dropped until they are all durable, and the log grows by as much again meanwhile.
	queueShare, maxQueuedBytes = 4, 64 << 20
	// A disk that has been outrun for hopelessAfter on end counts as having no room, so that its cells can fail over in time.
	hopelessAfter = 15 * time.Second
)

// logSlack is how far the log may pass its limit while it is being trimmed.
func (e *Engine) logSlack() int64 { return max(e.opts.LogBytes/4, minLogSlack) }

// LogOverrun reports whether writes have outrun the trimming of the log, by all of its slack.
func (e *Engine) LogOverrun() bool {
	held, _, _ := e.log.Stats()
	return int64(held) > e.opts.LogBytes+e.logSlack()
}

// flusherShare is the share of the further flushers that should run. Those that wait for a slow disk cost nothing. On a full machine, all at once
// would starve replication until its cells failed over. So there they are let in only as the log nears its ceiling, and mostly late.
func (e *Engine) flusherShare() float64 {
	from := e.opts.LogBytes + e.logSlack()/2
	switch late := float64(e.heldByFlushes()-from) / float64(e.logCeiling()-from); {
	case late <= 0:
		return 0
	case e.opts.ShortOfCores != nil && e.opts.ShortOfCores():
		return late * late
	}
	return 1
}

// logCeiling is the size past which a log that waits for flushes takes no more writes. On a slow disk a round of flushes
// outlasts the slack, and yet ends. A limit holds a minute of writes or more, so this gives the round that long.
func (e *Engine) logCeiling() int64 { return e.opts.LogBytes + max(e.opts.LogBytes, minLogSlack) }

// isOutrun reports whether flushes keep the log above its ceiling.
func (e *Engine) isOutrun() bool { return e.LogOverrun() && e.heldByFlushes() > e.logCeiling() }

// outrunFor is how long they have done so, and whether they do now.
func (e *Engine) outrunFor() (_ time.Duration, outrun bool) {
	if !e.isOutrun() {
		e.outrunSince.Store(nil)
		return 0, false
	}
	since := e.outrunSince.Load()
	if since == nil {
		since = new(time.Now())
		e.outrunSince.Store(since)
	}
	return time.Since(*since), true
}

// heldByFlushes is how much of the log is kept for flushes that no flusher is free to begin. It leaves out what a quicker
// disk would not end: a cell that cannot trim, a state with a fault or without room, and a flush that has begun.
func (e *Engine) heldByFlushes() int64 {
	oldest := uint32(math.MaxUint32)
	for id := range e.copies {
		c := &e.copies[id]
		if segment := c.flushFrees.Load(); segment != 0 && c.state().AwaitsFlusher() {
			oldest = min(oldest, segment)
		}
	}
	return e.log.BytesFrom(oldest)
}

// hurryFlushes gives late flushes one more flusher. No append waits for them: that would stall its worker, and fail a sound store over.
// If all flushers are too few, the disk is state.Room.Outrun, and homes refuse new writes.
func (e *Engine) hurryFlushes() {
	if e.flushesLate.Load() {
		e.states.AddFlusher(e.flusherShare)
	}
}
