package storage

import (
	"sync"
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/store/storage/state"
	"github.com/ferrowise/cellgate/internal/store/storage/wal"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/internal/sys/prefetch"
	"github.com/ferrowise/cellgate/kv"
)

// maxScratchBytes bounds an encoding buffer that is kept.
const maxScratchBytes = 1 << 20

// Copy is one cell's share of the disk. One goroutine uses it at a time.
type Copy struct {
	engine *Engine
	id     cell.ID
	// trying says that reads are not to wait for the disk, and missed is what they lacked of the log.
	trying bool
	missed replica.Miss
	// savingDoubts is held to write the doubts' file, and with mu to change them.
	savingDoubts sync.Mutex
	// salvaged waits to be installed.
	salvaged atomic.Pointer[state.Snapshot]
	// flushFrees is the oldest segment that the copy keeps only for want of a flush, as the log collector last saw. Zero is none that is nearly due.
	flushFrees atomic.Uint32

	// mu guards the rest against the engine's log collector. It is held from queueing
	// an op until it is indexed, so memory and log agree on the order.
	mu     sync.Mutex
	record cell.Record
	doubts replica.Doubts
	index  index
	// moving is the second log of opMove.
	moving index
	// beingMoved says that a mover is building it.
	beingMoved bool
	limit      cell.Position
	// recordIn and logIn are the segments of the latest op that set the record,
	// and that changed the log. Zero is none.
	recordIn, logIn uint32
	// hasLogged says that the log has had entries of the copy since takeTraces.
	hasLogged bool
	// rewrites counts the ops that did more to the log than extend it.
	rewrites uint64
	// bad is the chunk that a read has failed on, until it is read or dropped.
	bad *chunk
	// damagedAtStart says that Open could not use all of the copy.
	damagedAtStart bool
	// found is where the log ended at the start. flushed is how far the log collector has seen
	// the state flushed, and flushAt its next turn after that was last new, or all there was.
	found, flushed cell.Position
	flushAt        time.Time
	// pinnedSince is when the copy began to hold back a segment that is due.
	pinnedSince time.Time
}

var (
	_ replica.Disk    = (*Copy)(nil)
	_ replica.Audited = (*Copy)(nil)
	_ kv.Layered      = (*Copy)(nil)
)

func (c *Copy) state() *state.State { return c.engine.states.Current(c.id) }

// writeLocked queues an op and gives it effect in memory.
func (c *Copy) writeLocked(o op) replica.Ticket {
	at, ticket := c.queueLocked(&o)
	c.replay(&o, at)
	return ticket
}

// encoders are shared by all copies, and so stay in the processor's cache.
var encoders = sync.Pool{New: func() any { return new(codec.Coder) }}

func (c *Copy) queueLocked(o *op) (wal.Addr, replica.Ticket) {
	o.cell = c.id
	w := encoders.Get().(*codec.Coder)
	*w = codec.Writer(w.Buffer()[:0])
	o.code(w)
	at, ticket := c.engine.log.Append(w.Buffer())
	if cap(w.Buffer()) <= maxScratchBytes {
		encoders.Put(w)
	}
	return at, replica.Ticket(ticket)
}

// replay gives an op effect in memory, both when it is written and in recovery.
func (c *Copy) replay(o *op, at wal.Addr) {
	c.hasLogged = c.hasLogged || len(o.entries) > 0
	switch o.kind {
	case opRecord:
		c.record, c.recordIn = o.record, at.Segment
		return
	case opMove:
		if len(o.entries) == 0 {
			c.moving = index{}
		}
		c.moving.put(o.prev, o.entries, at)
		c.index.putBeneath(o.prev, o.entries, at, c.logIn)
		return
	case opMoved:
		c.moving.put(o.prev, nil, at)
		c.index, c.moving = c.moving, index{}
	case opAppend:
		if o.prev != c.index.span.Last() {
			c.rewrites++
		}
		c.index.put(o.prev, o.entries, at)
	case opReset:
		c.index = index{span: cell.Span{Beneath: o.prev}}
		c.rewrites++
	}
	c.logIn = at.Segment
}

// SaveRecord implements replica.Disk.
func (c *Copy) SaveRecord(r cell.Record) replica.Ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.writeLocked(op{kind: opRecord, record: r})
}

// Append implements replica.Disk.
func (c *Copy) Append(first cell.Position, entries []cell.Entry) replica.Ticket {
	c.engine.hurryFlushes()
	c.mu.Lock()
	defer c.mu.Unlock()
	prev, ok := c.index.span.At(first - 1)
	invariant.Check(ok, "an append meets the log")
	return c.writeLocked(op{kind: opAppend, prev: prev, entries: entries})
}

// Prepend implements replica.Disk.
func (c *Copy) Prepend(prev cell.Mark, entries []cell.Entry) replica.Ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	if _, meets := c.index.span.Lowered(prev, entries); !meets || c.beingMoved || !c.engine.hasRoomToMove() {
		return 0
	}
	return c.writeLocked(op{kind: opMove, prev: prev, entries: entries})
}

// NeedsPrepended implements replica.Disk.
func (c *Copy) NeedsPrepended() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.index.prepended == 0 {
		return false
	}
	s, last := c.state(), c.index.last(c.index.prepended-1)
	needs := s.Flushed().Position < last
	if needs && s.Applied().Position >= last {
		s.FlushNow()
	}
	return needs
}

// Reset implements replica.Disk.
func (c *Copy) Reset(beneath cell.Mark) replica.Ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	// What was applied from the dropped entries now has no other home here.
	c.state().FlushSoon()
	return c.writeLocked(op{kind: opReset, prev: beneath})
}

// Trim implements replica.Disk. The engine's log collector does the trimming.
func (c *Copy) Trim(limit cell.Position) cell.Position {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.limit = limit
	return c.index.span.Beneath.Position
}

// Get implements kv.Reader.
func (c *Copy) Get(key []byte) ([]byte, error) { return c.state().Get(key) }

// Scan implements kv.Reader.
func (c *Copy) Scan(from, to []byte, visit func(key, value []byte) bool) error {
	return c.state().Scan(from, to, visit)
}

// GetNewer implements kv.Layered.
func (c *Copy) GetNewer(key []byte) []byte { return c.state().GetNewer(key) }

// ScanOlder implements kv.Layered.
func (c *Copy) ScanOlder(from, to []byte, visit func(key, value []byte) bool) error {
	return c.state().ScanOlder(from, to, visit)
}

// BeginTry implements replica.Cached.
func (c *Copy) BeginTry() {
	c.trying, c.missed = true, nil
	c.state().BeginTry()
}

// EndTry implements replica.Cached.
func (c *Copy) EndTry() replica.Miss {
	c.trying = false
	if miss := c.state().EndTry(); miss != nil {
		return miss
	}
	return c.missed
}

// MayMiss implements replica.Cached.
func (c *Copy) MayMiss() bool { return c.engine.states.MayMiss() }

// Prefetch implements replica.Cached.
func (c *Copy) Prefetch(step int, use replica.Use) {
	if step == 0 {
		prefetch.Value(c)
		return
	}
	if step == 1 && use&replica.UseLog != 0 && c.mu.TryLock() {
		prefetch.Ends(c.index.span.Ends)
		prefetch.Ends(c.index.chunks[len(c.index.chunks):])
		c.mu.Unlock()
	}
	if use&replica.UseApply != 0 {
		c.state().PrefetchApply(step - 1)
	}
}

// Digests implements replica.Audited.
func (c *Copy) Digests() integrity.Digests { return c.state().Digests() }

// Prove implements replica.Audited.
func (c *Copy) Prove(key []byte) (value []byte, proven bool, err error) { return c.state().Prove(key) }

// Reread implements replica.Audited.
func (c *Copy) Reread(key []byte) ([]byte, error) { return c.state().Reread(key) }

// Audit implements replica.Audited.
func (c *Copy) Audit(first, last byte) replica.Audit { return c.state().Audit(first, last) }

// Apply implements replica.Disk.
func (c *Copy) Apply(entries []cell.Entry, last cell.Mark) error {
	return c.state().Apply(entries, last)
}

// Settle implements replica.Disk.
func (c *Copy) Settle() bool {
	s := c.state()
	s.FlushNow()
	c.engine.statesSyncDue.Store(true)
	return c.engine.statesSynced.Load() && s.Flushed() == s.Applied() && s.Sound()
}

// Install implements replica.Disk, for a snapshot from this engine's States. It
// waits for one sync of a folder.
func (c *Copy) Install(s replica.Snapshot) error {
	snapshot, ok := s.(*state.Snapshot)
	invariant.Check(ok, "a snapshot comes from this engine")
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.engine.states.Install(c.id, snapshot); err != nil {
		return err
	}
	c.dropBadLocked()
	return nil
}

// Erase implements replica.Disk. If the state has files, it waits for one sync
// of a folder, so that no later write can be durable while they still count.
func (c *Copy) Erase(aside bool) replica.Ticket {
	c.mu.Lock()
	defer c.mu.Unlock()
	if err := c.engine.states.Erase(c.id, aside); err != nil {
		c.engine.log.Stop()
		c.engine.fail(err)
	}
	c.limit, c.bad = 0, nil
	return c.writeLocked(op{kind: opReset})
}
