package storage

import (
	"errors"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
)

const (
	moveChunkBytes = maxBetweenBytes
	// So many copies are moved at once, to share their syncs. The log is not trimmed until all have been.
	movers = 16
	// After a round of moves the log takes movePause times as many new bytes
	// before the next, so that moving is never most of what it writes.
	movePause = 2
)

var errRewritten = errors.New("the log has lost entries since the move began")

// moveAll writes some copies' entries again at the end of the log, so that a cell
// that cannot trim does not keep every other cell's old entries on the disk.
func (e *Engine) moveAll(copies []*Copy) error {
	if _, written, _ := e.log.Stats(); len(copies) == 0 || written < e.moveAt && e.log.Fault() == nil && e.traces.purgeEnd == 0 {
		return nil
	}
	var bytes atomic.Uint64
	var moves errgroup.Group
	moves.SetLimit(movers)
	for _, c := range copies {
		moves.Go(func() error {
			moved, err := c.move()
			bytes.Add(moved)
			return err
		})
	}
	err := moves.Wait()
	e.moveAt = e.log.Written() + movePause*bytes.Load()
	return err
}

// move returns the bytes that it has written. It fails only if the log has stopped.
func (c *Copy) move() (bytes uint64, _ error) {
	if c.logIsBad() || !c.engine.hasRoomToMove() {
		return 0, nil // Its entries stay where they are until they can be moved, or are dropped.
	}
	m := mover{Copy: c}
	switch err := m.run(); {
	case errors.Is(err, wal.ErrStopped):
		return m.bytes, err
	case err != nil && !errors.Is(err, errRewritten) && !errors.Is(err, state.ErrNoRoom):
		c.engine.opts.Damaged(c.id, err)
	}
	return m.bytes, nil
}

func (e *Engine) hasRoomToMove() bool {
	r := e.Room()
	return r.Free >= r.ForLog()+movers*moveChunkBytes
}

// mover moves one copy's entries. The copy may go on appending meanwhile.
type mover struct {
	*Copy
	// began is the copy's rewrites at the start.
	began uint64
	// seen is where the log ended at the last step. A sync lies between two
	// steps, so the next may read that far.
	seen  cell.Position
	bytes uint64
}

func (m *mover) run() (err error) {
	m.start()
	defer m.end()
	for near := false; !near && err == nil; {
		err = m.engine.log.Sync()
		if err == nil {
			m.preload()
			near, err = m.step()
		}
	}
	if err == nil {
		err = m.engine.log.Sync()
	}
	if err != nil {
		return err
	}
	return m.finish()
}

func (m *mover) start() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.began, m.seen, m.pinnedSince = m.rewrites, m.index.span.Last().Position, time.Time{}
	m.beingMoved = true
	m.writeLocked(op{kind: opMove, prev: m.index.span.Beneath})
}

func (m *mover) end() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.beingMoved = false
}

// preload brings the next step's entries into memory, since the copy's worker may have to wait for that step.
func (m *mover) preload() {
	m.mu.Lock()
	after, last := m.moving.span.Last(), m.index.span.Last()
	m.mu.Unlock()
	m.engine.ReadBetween(m.id, after, last)
}

// step moves one chunk, and reports whether only the newest appends are left.
func (m *mover) step() (near bool, err error) {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rewrites != m.began {
		return false, errRewritten
	}
	if !m.engine.hasRoomToMove() {
		return false, state.ErrNoRoom
	}
	through := m.seen
	m.seen = m.index.span.Last().Position
	if m.moved() < through {
		err = m.chunkLocked(through)
	}
	return m.moved() == through, err
}

// finish points the index at the moved entries, which must all be durable. If the
// copy has appended more, it is held up for two syncs while those are moved too.
func (m *mover) finish() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.rewrites != m.began {
		return errRewritten
	}
	last := m.index.span.Last()
	if m.moved() < last.Position {
		err := m.engine.log.Sync()
		for err == nil && m.moved() < last.Position {
			err = m.chunkLocked(last.Position)
		}
		err = errors.Join(err, m.engine.log.Sync())
		if err != nil {
			return err
		}
	}
	m.writeLocked(op{kind: opMoved, prev: last})
	return nil
}

func (m *mover) moved() cell.Position { return m.moving.span.Last().Position }

func (m *mover) chunkLocked(through cell.Position) error {
	prev := m.moving.span.Last()
	entries, err := m.entriesLocked(m.engine.log.Read, prev.Position+1, through, moveChunkBytes)
	if err != nil {
		return err
	}
	m.writeLocked(op{kind: opMove, prev: prev, entries: entries})
	for _, e := range entries {
		m.bytes += uint64(len(e.Changes) + len(e.Digest) + entryBytes)
	}
	return nil
}
