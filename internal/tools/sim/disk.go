package sim

import (
	"cmp"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

// drive is a store's disk, and the fsync under way on it.
type drive struct {
	disk *memdisk.Disk
	// engine, if the run has one, does the real work, and disk is its model.
	engine *engineHost
	// falsified says that a state on the disk has been changed behind its copy's back.
	falsified bool
	unseen    []unseenRow
	// backups are earlier images of the disk.
	backups []*memdisk.Disk
	// syncSince is when the fsync began, or zero if there is none.
	syncSince time.Duration
	// waitingSince is when the oldest write that it covers was made, and nextSince the oldest that it does not, or zero.
	waitingSince, nextSince time.Duration
	covers                  int
	// stalls counts the faults that keep any fsync from ending.
	stalls int
	// slowBy is added to each fsync.
	slowBy   time.Duration
	unsynced []unsynced
}

type unsynced struct {
	ticket replica.Ticket
	entry  *entry
}

func (s *storeHost) stall() time.Duration {
	if s.syncSince == 0 {
		return 0
	}
	return s.w.now - s.waitingSince
}

// maybeSync starts an fsync of some or all of the writes made so far.
func (s *storeHost) maybeSync() {
	n := s.disk.Pending()
	if s.syncSince != 0 && n > s.covers {
		s.nextSince = cmp.Or(s.nextSince, s.w.now)
	}
	if n == 0 || s.syncSince != 0 {
		return
	}
	if s.w.chance(0.2) && s.slowBy == 0 {
		n = 1 + s.w.rand.IntN(n)
	}
	s.syncSince, s.waitingSince, s.nextSince, s.covers = s.w.now, cmp.Or(s.nextSince, s.w.now), 0, n
	var finish func()
	finish = func() {
		if s.stalls > 0 {
			s.later(20*time.Millisecond, finish)
			return
		}
		s.syncSince = 0
		s.engine.sync()
		s.group.Synced(s.clock(), s.sync(n))
	}
	s.later(s.slowBy+s.w.upTo(2*s.w.syncTime), finish)
}

func (s *storeHost) sync(n int) replica.Ticket {
	ticket := s.disk.Sync(n)
	for ; len(s.unsynced) > 0 && s.unsynced[0].ticket <= ticket; s.unsynced = s.unsynced[1:] {
		s.unsynced[0].entry.syncedBy.add(s.ID)
	}
	return ticket
}

// loseUnsynced keeps a random prefix of the writes under way.
func (s *storeHost) loseUnsynced() {
	n := s.disk.Pending()
	kept := pick(s.w, 0, s.w.rand.IntN(n+1))
	s.sync(kept)
	s.w.result.Counts["unsynced writes lost"] += n - kept
	for _, c := range s.copies {
		if s.w.chance(0.3) {
			c.Flush()
		}
	}
	s.disk, s.syncSince, s.nextSince, s.unsynced = s.disk.Image(), 0, 0, nil
	s.engine.crash()
}

// tidy is the storage engine's background work. It trims far sooner than the real one.
func (s *storeHost) tidy() bool {
	if s.copies != nil {
		c := pick(s.w, s.copies...)
		c.Flush()
		c.Compact()
	}
	return true
}

// copyDisk is a copy's replica.Disk. It lets the process crash at each write,
// and shows the cell's history what is appended and applied.
type copyDisk struct {
	*memdisk.Copy
	store   *storeHost
	history *history
	self    cell.Proc
	// record and span are as the copy has them, with the writes under way.
	record cell.Record
	span   cell.Span

	// fetching is the store that a snapshot is coming from.
	fetching   cell.NodeID
	flowsUntil time.Duration
	// building says that the store has a volume of the cell under way.
	building bool
}

// acts checks that the copy may speak in an epoch.
func (c *copyDisk) acts(epoch cell.Epoch) {
	if c.Record.Epoch < epoch {
		c.store.w.fail("record-not-durable", "%s acts in epoch %d of cell %d with epoch %d on disk", c.store.Name, epoch, c.history.id, c.Record.Epoch)
	}
}

// replicates is like acts, for an Append or an Ack. A next pair whose home is a verified member and its
// own log source need not wait for the record, unless the message asks for a promise or gives one [eager].
func (c *copyDisk) replicates(epoch cell.Epoch, to cell.NodeID, binds bool) {
	r := c.history.records[epoch]
	home := r.Plan.Home
	usual := r.State == cell.CatchingUp && !r.Forcing() && r.Plan.Source == home && r.Has(home)
	inPair := c.self == home && r.Plan.HasStore(to) || r.Plan.Has(c.self) && to == home.Store
	if !usual || !inPair || binds {
		c.acts(epoch)
	}
}

// scrub has the storage engine come upon damage, unless the copy does so first.
func (c *copyDisk) scrub() {
	s := c.store
	if !c.Damaged {
		return
	}
	s.later(s.w.upTo(2*time.Second), func() {
		if c.Damaged {
			s.group.Discard(s.clock(), c.history.id, memdisk.ErrDamaged)
		}
	})
}

// flushTime is how long a flush takes that a copy is waiting for.
const flushTime = 300 * time.Millisecond

func (c *copyDisk) Sound() bool {
	if !c.Copy.Sound() {
		return false
	}
	flushed := c.Flushed().Position >= min(c.span.Beneath.Position, c.State().Mark.Position)
	if !flushed {
		c.store.later(flushTime, c.Flush)
	}
	return flushed
}

func (c *copyDisk) Settle() bool {
	settled := c.Flushed() == c.State().Mark
	if !settled {
		c.store.later(flushTime, c.Flush)
	}
	return settled
}

func (c *copyDisk) SaveRecord(r cell.Record) replica.Ticket {
	c.store.effect()
	return c.Copy.SaveRecord(r)
}

func (c *copyDisk) Append(first cell.Position, entries []cell.Entry) replica.Ticket {
	c.store.effect()
	ticket := c.Copy.Append(first, entries)
	if first <= c.span.Last().Position {
		c.store.w.count("logs cut back")
	}
	c.span.Truncate(first - 1)
	for _, e := range entries {
		c.store.unsynced = append(c.store.unsynced, unsynced{ticket, c.history.appended(c, c.span.Last(), e)})
		c.span.Append(e.Epoch)
	}
	return ticket
}

func (c *copyDisk) Prepend(prev cell.Mark, entries []cell.Entry) replica.Ticket {
	c.store.effect()
	c.store.w.logf("%s extends the log of cell %d down to %v", c.store.Name, c.history.id, prev)
	c.store.w.count("logs extended downwards")
	ticket := c.Copy.Prepend(prev, entries)
	c.span, _ = c.span.Lowered(prev, entries) // The disk checks that they meet.
	for _, e := range entries {
		known := c.history.appended(c, prev, e)
		c.store.unsynced, prev = append(c.store.unsynced, unsynced{ticket, known}), known.Mark
	}
	return ticket
}

func (c *copyDisk) Reset(beneath cell.Mark) replica.Ticket {
	c.store.effect()
	c.store.w.logf("%s restarts the log of cell %d above %v", c.store.Name, c.history.id, beneath)
	c.store.w.count("logs restarted")
	if r := c.Record; r.State == cell.CatchingUp && !r.Forcing() && beneath.Position > max(r.Base, c.State().Mark.Position) {
		c.store.w.count("tails above the base")
		if r.Holders.MayHave(c.store.ID) && c.span.Last().Position > 0 {
			c.store.w.count("tails of holders above the base")
		}
	}
	c.span = cell.Span{Beneath: beneath}
	return c.Copy.Reset(beneath)
}

// Entries often returns fewer than it could, so that short logs too are sent and applied in parts.
func (c *copyDisk) Entries(from, to cell.Position, maxBytes int) ([]cell.Entry, error) {
	if c.Damaged && !c.store.w.logsSurvive {
		return nil, errLogDamaged
	}
	if c.Damaged && from <= c.history.unreadable {
		return nil, memdisk.ErrDamaged
	}
	return c.Copy.Entries(from, to, pick(c.store.w, 1, 500, maxBytes))
}

func (c *copyDisk) Apply(entries []cell.Entry, last cell.Mark) error {
	c.store.effect()
	at := c.State().Mark
	for _, e := range entries {
		at = c.history.applied(c, at, e)
	}
	return c.Copy.Apply(entries, last)
}

func (c *copyDisk) Install(s replica.Snapshot) error {
	c.store.effect()
	c.store.w.logf("%s installs a snapshot of cell %d at %v", c.store.Name, c.history.id, s.Applied())
	c.store.w.count("snapshots installed")
	return c.Copy.Install(s)
}

func (c *copyDisk) Erase(aside bool) replica.Ticket {
	c.store.effect()
	c.store.w.logf("%s erases cell %d", c.store.Name, c.history.id)
	c.store.w.count("copies erased")
	c.span = cell.Span{}
	return c.Copy.Erase(aside)
}
