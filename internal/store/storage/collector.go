package storage

import (
	"context"
	"errors"
	"math"
	"math/bits"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
	"github.com/ferrowise/cellgate/internal/sys/clock"
)

const (
	collectInterval = 250 * time.Millisecond
	// A copy may hold back a due segment for this share of LogAge before its
	// entries are moved. Most let go long before, with their next flush.
	moveAfterShare = 10
	// It gets no such time once the log is this share above its limit.
	moveAboveShare = 2
	// A copy is asked to flush once its entries are within flushAheadShare of the log's limit. Flushes
	// stop giving way to callers once the log is hurryAboveShare above it.
	flushAheadShare, hurryAboveShare = 4, 32
	// A state is flushed at least once in this share of LogAge, or in twice that while callers need the machine.
	flushAfterShare = 2
)

// collectLog is the goroutine that keeps the log short, and watches over it.
func (e *Engine) collectLog(ctx context.Context) {
	for range clock.Every(ctx, collectInterval) {
		if err := e.collectOnce(); err != nil {
			e.log.Stop()
			if !errors.Is(err, wal.ErrStopped) {
				e.fail(err)
			}
			return
		}
	}
}

// collectOnce is one round of the log collector's work. After an error the store must stop.
func (e *Engine) collectOnce() error {
	if err := e.checkPlace(); err != nil {
		return err
	}
	e.checkRoom()
	e.holdBallast()
	// Copies that are overdue catch up at twice the usual pace, and not all at once.
	flushes := 1 + 2*cell.Count*flushAfterShare*collectInterval/e.opts.LogAge
	dueBy := time.Now()
	if e.opts.Slowdown != nil && e.opts.Slowdown() > 1 {
		dueBy = dueBy.Add(-e.opts.LogAge / flushAfterShare) // They wait for a lull, for up to one more period.
	}
	nearlyDue := e.log.Due(math.MaxInt64, e.opts.LogBytes-e.opts.LogBytes/flushAheadShare)
	for id := range e.copies {
		e.copies[id].recheckLog()
		e.copies[id].flushAhead(nearlyDue)
		if e.copies[id].flushIfOld(dueBy, flushes > 0) {
			flushes--
		}
	}
	defer e.log.Submit() // What it has moved or carried over.
	return errors.Join(e.eraseTraces(), e.shorten(), e.prepareLog())
}

// prepareLog only makes later syncs quicker, so it does without if there is no room.
func (e *Engine) prepareLog() error {
	if e.Room().Exhausted() {
		return nil
	}
	if err := e.log.Prepare(); !state.IsNoRoom(err) {
		return err
	}
	return nil
}

// flushIfOld bounds what a copy has applied and not flushed, however little the store
// writes. A crash leaves that to be applied again, and a difference repeats as much.
//
// The entries that a start found are flushed as soon as they have been applied. So a
// failover just after the next start has only this process's to wait for.
func (c *Copy) flushIfOld(dueBy time.Time, hasTime bool) (asked bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.state()
	switch applied, flushed := s.Applied().Position, s.Flushed().Position; {
	case flushed != c.flushed || applied == flushed || c.flushAt.IsZero():
		c.flushed, c.flushAt = flushed, c.nextTurn(time.Now())
	case flushed < c.found && c.found <= applied:
		s.FlushSoon()
	case hasTime && !dueBy.Before(c.flushAt):
		s.FlushSoon()
		return s.Sound()
	}
	return false
}

// flushAhead asks for a flush if nothing else would keep the copy's entries in the segments through nearlyDue.
func (c *Copy) flushAhead(nearlyDue uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	s := c.state()
	unflushed := s.Flushed().Position + 1
	var frees uint32
	if i := c.index.find(unflushed); i >= 0 && unflushed <= c.limit && c.index.needs(i) <= nearlyDue {
		frees = c.index.needs(i)
		s.FlushSoon()
	}
	c.flushFrees.Store(frees)
}

// logIsOverLimit reports whether flushes can no longer wait.
func (e *Engine) logIsOverLimit() bool {
	held, _, _ := e.log.Stats()
	return int64(held) > e.opts.LogBytes+e.opts.LogBytes/hurryAboveShare
}

// nextTurn spreads the cells' flushes evenly over their period. Copies that began to take writes together would otherwise always flush together.
func (c *Copy) nextTurn(now time.Time) time.Time {
	period := max(c.engine.opts.LogAge/flushAfterShare, 1)
	phase := period * time.Duration(bits.Reverse8(uint8(c.id))) / cell.Count
	return now.Add(period - (now.Sub(c.engine.opened)+phase)%period)
}

// shorten drops the segments that are due and that no copy needs, and works on
// freeing the others.
func (e *Engine) shorten() error {
	due := e.log.Due(e.opts.LogAge, e.opts.LogBytes)
	if !e.statesSynced.Load() && (due != 0 || e.statesSyncDue.Load()) {
		if err := e.states.SyncLoaded(); err != nil {
			return err
		}
		e.statesSynced.Store(true)
	}
	if due == 0 {
		return nil
	}
	free := due
	held, _, _ := e.log.Stats()
	urgent := e.log.Fault() != nil || int64(held) > e.opts.LogBytes+e.opts.LogBytes/moveAboveShare
	var stuck []*Copy
	for id := range e.copies {
		c := &e.copies[id]
		pinned, overdue := c.trim(due, urgent)
		if overdue {
			stuck = append(stuck, c)
		}
		if pinned != 0 {
			free = min(free, pinned-1)
		}
	}
	if err := e.moveAll(stuck); err != nil {
		return err
	}
	if free < e.log.Oldest() {
		return nil
	}
	for id := range e.copies {
		e.copies[id].carryOver(free)
	}
	return e.log.Drop(free)
}

// trim drops what it may of the entries in segments through due. If some remain
// it returns the oldest one's segment, and whether they should now be moved.
func (c *Copy) trim(due uint32, urgent bool) (pinned uint32, overdue bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if s := c.state(); s.Sound() { // Otherwise its flushes may not be on the disk.
		c.index.trim(min(c.limit, s.Flushed().Position), due)
	} else {
		c.limit = 0
	}
	if !c.index.pins(due) {
		c.pinnedSince = time.Time{}
		return 0, false
	}
	switch {
	case c.index.last(0) <= c.limit:
		c.state().FlushSoon()
		c.pinnedSince = time.Time{}
	case c.pinnedSince.IsZero():
		c.pinnedSince = time.Now()
	case urgent || time.Since(c.pinnedSince) >= c.engine.opts.LogAge/moveAfterShare:
		overdue = true
	}
	return c.index.needs(0), overdue
}

// carryOver writes again what only the segments through free say about a copy:
// its record, and where its log stands if that is empty.
func (c *Copy) carryOver(free uint32) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.recordIn != 0 && c.recordIn <= free {
		c.writeLocked(op{kind: opRecord, record: c.record})
	}
	if c.logIn != 0 && c.logIn <= free {
		c.writeLocked(op{kind: opReset, prev: c.index.span.Beneath})
	}
}
