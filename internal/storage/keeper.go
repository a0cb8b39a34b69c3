package storage

import (
	"context"
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/storage/wal"
)

const (
	keepInterval = 250 * time.Millisecond
	// A copy may hold back a due segment for this share of LogAge before its
	// entries are moved. Most let go long before, with their next flush.
	moveAfterShare = 10
	moveChunkBytes = 256 << 10
)

// keep is the goroutine that keeps the log short.
func (e *Engine) keep(ctx context.Context) {
	tick := time.NewTicker(keepInterval)
	defer tick.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-tick.C:
		}
		e.checkRoom()
		if err := errors.Join(e.shorten(), e.log.Prepare()); err != nil {
			if !errors.Is(err, wal.ErrStopped) {
				e.fail(err)
			}
			return
		}
	}
}

// shorten drops the segments that are due and that no copy needs, and works on
// freeing the others.
func (e *Engine) shorten() error {
	due := e.log.Due(e.opts.LogAge, e.opts.LogBytes)
	if due == 0 {
		return nil
	}
	free := due
	for id := range e.copies {
		c := &e.copies[id]
		pinned, overdue := c.trim(due)
		if overdue {
			if err := c.move(); err != nil {
				return err
			}
		}
		if pinned != 0 {
			free = min(free, pinned-1)
		}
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
func (c *Copy) trim(due uint32) (pinned uint32, overdue bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.index.trim(min(c.limit, c.state().Flushed().Position), due)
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
	case time.Since(c.pinnedSince) >= c.engine.opts.LogAge/moveAfterShare:
		c.pinnedSince, overdue = time.Time{}, true
	}
	return c.index.chunks[0].at.Segment, overdue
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

// move writes a copy's entries again at the end of the log, so that one stuck
// cell cannot keep every other cell's old entries on the disk. It gives up if the
// copy's log changes: that cell is not stuck.
func (c *Copy) move() error {
	c.mu.Lock()
	changes := c.changes
	c.writeLocked(op{kind: opMove, prev: c.index.span.Beneath})
	c.mu.Unlock()
	for {
		// A step reads only durable entries, and the last points the index
		// only at durable ones.
		if err := c.engine.log.Sync(); err != nil {
			return err
		}
		more, damage := c.moveStep(changes)
		if damage != nil {
			c.engine.opts.Damaged(c.id, damage)
		}
		if !more {
			return nil
		}
	}
}

func (c *Copy) moveStep(changes uint64) (more bool, damage error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.changes != changes {
		return false, nil
	}
	prev, last := c.moving.span.Last(), c.index.span.Last()
	if prev == last {
		c.writeLocked(op{kind: opMoved, prev: last})
		return false, nil
	}
	entries, err := c.entriesLocked(prev.Position+1, last.Position, moveChunkBytes)
	if err != nil {
		return false, err
	}
	c.writeLocked(op{kind: opMove, prev: prev, entries: entries})
	return true, nil
}
