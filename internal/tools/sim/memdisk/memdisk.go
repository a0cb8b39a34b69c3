// Package memdisk is a store's disk in memory, for the simulator and for traces.
// It keeps the weakest promises that replica.Disk allows: nothing is durable
// until the test says so, and a crash undoes all that was applied since the last
// flush.
package memdisk

import (
	"errors"
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/kv"
)

// ErrDamaged is what a damaged copy's state answers.
var ErrDamaged = errors.New("damaged block")

// Disk holds one store's copies. The zero Disk is empty.
type Disk struct {
	// Reserved is durable as soon as it is set.
	Reserved msg.SavedReservation
	Schema   kv.Schema

	copies map[cell.ID]*Copy
	// pending has the writes above the ticket synced, in order.
	pending []func()
	synced  replica.Ticket
}

// Copy returns a cell's share of the disk.
func (d *Disk) Copy(id cell.ID) *Copy {
	if d.copies[id] == nil {
		if d.copies == nil {
			d.copies = map[cell.ID]*Copy{}
		}
		d.copies[id] = &Copy{disk: d}
		d.copies[id].replace(NewState(nil, cell.Mark{}, false))
	}
	return d.copies[id]
}

// Stored returns a copy as a starting store finds it.
func (d *Disk) Stored(id cell.ID) replica.Stored {
	c := d.Copy(id)
	return replica.Stored{Cell: id, Disk: c, Schema: d.Schema, Saved: replica.Saved{Record: c.Record, Log: c.Span.Clone(), Applied: c.state.Mark, Doubts: c.Doubts}}
}

// Pending returns the number of writes that are not durable.
func (d *Disk) Pending() int { return len(d.pending) }

// Sync makes the oldest n pending writes durable, and returns the last ticket.
func (d *Disk) Sync(n int) replica.Ticket {
	for _, write := range d.pending[:n] {
		write()
	}
	d.pending, d.synced = d.pending[n:], d.synced+replica.Ticket(n)
	return d.synced
}

// Image returns what a crash at this moment would leave. It shares nothing that
// changes, so it also serves as an old disk later on.
func (d *Disk) Image() *Disk {
	image := &Disk{Reserved: d.Reserved, Schema: d.Schema}
	for id, c := range d.copies {
		to := image.Copy(id)
		to.Record, to.Doubts, to.Span, to.Log = c.Record, c.Doubts, c.Span.Clone(), slices.Clone(c.Log)
		to.prepended = c.prepended
		to.flushed, to.state, to.Damaged, to.wrong = c.flushed, c.flushed.clone(), c.Damaged, c.wrong
	}
	return image
}

func (d *Disk) write(do func()) replica.Ticket {
	d.pending = append(d.pending, do)
	return d.synced + replica.Ticket(len(d.pending))
}

// Copy implements replica.Disk. Its exported fields show what is durable.
type Copy struct {
	Record cell.Record
	Doubts replica.Doubts
	Span   cell.Span
	Log    []cell.Entry
	// Damaged makes each use of the state fail, until it is erased or replaced.
	Damaged bool
	// Trickle makes Entries return one at a time, as if each were large.
	Trickle bool
	// Unloaded keeps the hot state out of memory, so that no read is proven.
	Unloaded bool
	// Unsettled keeps Settle from flushing.
	Unsettled bool
	// AuditPolls is how often an audit says that it is not done.
	AuditPolls int
	// rewrites counts the flushes and compactions.
	rewrites int
	// Misses, if set, says whether a read that is tried misses in memory.
	Misses func() bool
	// Collides, if set, says whether the index of cold keys matches a new key by chance.
	Collides func(key []byte) bool
	// Unindexed has it find no answer for any append-only key that it lacks, as a copy does that has yet to index what it has inherited.
	Unindexed bool

	try
	volatile
	// wrong says that the state has failed a check.
	wrong          bool
	disk           *Disk
	state, flushed State
	trimLimit      cell.Position
	// prepended is the last entry that was.
	prepended cell.Position
	// restarts counts the pending writes that move the log's start.
	restarts int
}

// State returns the applied state itself, for looking at.
func (c *Copy) State() State { return c.state }

// Snapshot returns the applied state as it is now.
func (c *Copy) Snapshot() State { return c.state.clone() }

// Flush makes the applied state durable.
func (c *Copy) Flush() { c.flushed, c.rewrites = c.state.clone(), c.rewrites+1 }

// Flushed is the last applied entry that is durable.
func (c *Copy) Flushed() cell.Mark { return c.flushed.Mark }

// Settle implements replica.Disk. The flush is done by the next call.
func (c *Copy) Settle() bool {
	settled := c.flushed.Mark == c.state.Mark
	if !settled && !c.Unsettled {
		c.Flush()
	}
	return settled
}

// Compact trims as much of the log as the copy has allowed.
func (c *Copy) Compact() {
	through := min(c.trimLimit, c.flushed.Mark.Position, c.Span.Last().Position)
	if c.restarts == 0 && through > c.Span.Beneath.Position {
		c.Log = c.Log[through-c.Span.Beneath.Position:]
		c.Span.Trim(through)
	}
}

// SaveRecord implements replica.Disk.
func (c *Copy) SaveRecord(r cell.Record) replica.Ticket {
	return c.disk.write(func() { c.Record = r })
}

// SaveDoubts implements replica.Disk.
func (c *Copy) SaveDoubts(d replica.Doubts) { c.Doubts = d }

// Append implements replica.Disk.
func (c *Copy) Append(first cell.Position, entries []cell.Entry) replica.Ticket {
	entries = asLogged(entries)
	return c.disk.write(func() {
		_, held := c.Span.At(first - 1)
		invariant.Check(held, "an append meets the log")
		c.Span.Truncate(first - 1)
		c.Log = append(c.Log[:first-1-c.Span.Beneath.Position], entries...)
		for _, e := range entries {
			c.Span.Append(e.Epoch)
		}
	})
}

// Prepend implements replica.Disk.
func (c *Copy) Prepend(prev cell.Mark, entries []cell.Entry) replica.Ticket {
	entries = asLogged(entries)
	c.restarts++
	return c.disk.write(func() {
		span, meets := c.Span.Lowered(prev, entries)
		invariant.Check(meets, "prepended entries meet the log")
		c.prepended = max(c.prepended, c.Span.Beneath.Position)
		c.Span, c.Log, c.restarts = span, append(entries, c.Log...), c.restarts-1
	})
}

// NeedsPrepended implements replica.Disk. The flush is done by the next call.
func (c *Copy) NeedsPrepended() bool {
	needs := c.flushed.Mark.Position < c.prepended
	if needs && c.state.Mark.Position >= c.prepended {
		c.Settle()
	}
	return needs
}

func asLogged(entries []cell.Entry) []cell.Entry {
	entries = slices.Clone(entries)
	for i := range entries {
		entries[i].Changes, entries[i].Reads = slices.Clone(entries[i].Changes), nil // A real log has no reads.
	}
	return entries
}

// Reset implements replica.Disk.
func (c *Copy) Reset(beneath cell.Mark) replica.Ticket {
	c.restarts++
	return c.disk.write(func() { c.Span, c.Log, c.prepended, c.restarts = cell.Span{Beneath: beneath}, nil, 0, c.restarts-1 })
}

// Entries implements replica.Disk.
func (c *Copy) Entries(from, to cell.Position, maxBytes int) ([]cell.Entry, error) {
	entries, err := c.Logged(from, to, maxBytes)
	if err == nil {
		err = c.maybeMiss()
	}
	if err != nil {
		return nil, err
	}
	return entries, nil
}

// Logged is Entries for a checker: it never misses.
func (c *Copy) Logged(from, to cell.Position, maxBytes int) ([]cell.Entry, error) {
	beneath := c.Span.Beneath.Position
	if from <= beneath {
		return nil, replica.ErrTrimmed
	}
	invariant.Check(from <= to && to <= c.Span.Last().Position, "only durable entries are read")
	var entries []cell.Entry
	for p := from; p <= to && (maxBytes > 0 && !c.Trickle || p == from); p++ {
		entries = append(entries, c.Log[p-beneath-1])
		maxBytes -= len(c.Log[p-beneath-1].Changes)
	}
	return entries, nil
}

// Trim implements replica.Disk.
func (c *Copy) Trim(limit cell.Position) cell.Position {
	c.trimLimit = limit
	if c.restarts > 0 {
		return 0
	}
	return c.Span.Beneath.Position
}

// Erase implements replica.Disk.
func (c *Copy) Erase(bool) replica.Ticket {
	c.replace(NewState(nil, cell.Mark{}, false))
	c.trimLimit = 0
	return c.Reset(cell.Mark{})
}
