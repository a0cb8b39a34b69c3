package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

// Stored is a copy as a driver found it on disk.
type Stored struct {
	Cell   cell.ID
	Disk   Disk
	Saved  Saved
	Schema kv.Schema
	// Guesser is the application's, if it has one.
	Guesser kv.KeyGuesser
}

// Group is the copies that one loop drives. It ignores messages for other cells.
type Group struct {
	host   Host
	drafts *drafts
	screen *Screen
	copies [cell.Count]*Copy
	all    []*Copy
	// dirty has the copies that need a flush, and waiting those with disk
	// writes under way.
	dirty, waiting copySet
	synced         Ticket
	// dormant has the copies that need no pulse until their next event. In a large
	// cluster that is nearly all.
	dormant [cell.Count]bool
	// rest is how many pulses each copy leaves out after each that it takes.
	rest [cell.Count]uint8
	// ticks counts the TickIntervals that have been dealt with.
	ticks int64
	// together says that the copies do not take turns to pulse.
	together bool
	awake    []*Copy

	postponement Postponement
	diskFull     bool
	visits       visits
	sweep        sweepPace
}

// NewGroup opens copies for a store whose process has just started.
func NewGroup(now time.Duration, self cell.Proc, host Host, stored []Stored) *Group {
	g := &Group{host: host, drafts: newDrafts(host), screen: noScreen(), ticks: int64(now / TickInterval)}
	for _, s := range stored {
		c := g.open(now, self, s)
		g.copies[s.Cell], g.all = c, append(g.all, c)
		g.dirty.add(c)
	}
	return g
}

// Holds reports whether the group has a cell's copy.
func (g *Group) Holds(id cell.ID) bool { return g.copies[id] != nil }

// Empty reports whether it has none.
func (g *Group) Empty() bool { return len(g.all) == 0 }

// Remove takes a copy out of the group, for another of the same store to Add.
func (g *Group) Remove(id cell.ID) *Copy {
	c := g.copies[id]
	g.copies[id], g.dirty.has[id], g.waiting.has[id] = nil, false, false
	for _, list := range []*[]*Copy{&g.all, &g.awake, &g.dirty.copies, &g.waiting.copies} {
		*list = slices.DeleteFunc(*list, func(other *Copy) bool { return other == c })
	}
	return c
}

// Add takes a copy from another group. A Flush must follow.
func (g *Group) Add(c *Copy) {
	c.host, c.drafts, c.screen = g.host, g.drafts, g.screen
	g.copies[c.id], g.all, g.awake = c, append(g.all, c), append(g.awake, c)
	g.touch(c.now, c.id)
}

// HashKeysWith gives the copies a hash with a secret seed, which this package cannot draw. Call it before the first event.
func (g *Group) HashKeysWith(hash func(key []byte) uint64) {
	for _, c := range g.all {
		c.hashKey = hash
	}
}

// PulseTogether says whether all copies do their periodic work at the same tick, so that they
// share a wake-up and packets. On a store that carries much, that makes a long turn.
func (g *Group) PulseTogether(together bool) { g.together = together }

// CellOf returns the cell that a message for a Group is about. Records, which
// are about many, and messages that are not for a Group give false.
func CellOf(m msg.Message) (cell.ID, bool) {
	switch m := m.(type) {
	case *msg.Request:
		return m.Cell, true
	case *msg.EpochQuery:
		return m.Cell, true
	case *msg.Append:
		return m.Cell, true
	case *msg.Ack:
		return m.Cell, true
	case *msg.OutboxBatch:
		return m.Cell, true
	case *msg.OutboxAck:
		return m.Cell, true
	case *msg.Restore:
		return m.Cell, true
	case *msg.Notice:
		return m.Record.Cell, true
	}
	return 0, false
}

// touch returns a copy, or nil, ready for an event at time now.
func (g *Group) touch(now time.Duration, id cell.ID) *Copy {
	c := g.copies[id]
	if c != nil {
		c.now, c.postponement, c.diskFull, g.dormant[id] = now, g.postponement, g.diskFull, false
		g.dirty.add(c)
	}
	return c
}

// Step takes a message.
func (g *Group) Step(now time.Duration, from msg.Addr, m msg.Message) {
	if records, ok := m.(*msg.Records); ok {
		g.hearOrigin(records.Origin)
		for _, r := range records.Records {
			if c := g.copies[r.Cell]; c != nil && r.Epoch > c.record.Epoch {
				g.touch(now, r.Cell).learn(r)
			}
		}
	} else if reserve, ok := m.(*msg.Reserve); ok {
		for _, h := range reserve.Halts {
			if c := g.copies[h.Cell]; c != nil && c.record.Epoch == h.Epoch && c.record.State == cell.CatchingUp && c.opening == nil {
				g.touch(now, h.Cell).haltedUntil = max(c.haltedUntil, reserve.Epoch) // [halt-lasts]
			}
		}
	} else if id, ok := CellOf(m); ok && g.copies[id] != nil {
		g.step(now, id, from, m)
	}
}

// step leaves out the flush after a read that is answered at once, or an acknowledgement that waits for company.
// Most messages are such, and they make nothing due in a copy that is not resting.
func (g *Group) step(now time.Duration, id cell.ID, from msg.Addr, m msg.Message) {
	c := g.copies[id]
	c.now, c.postponement, c.diskFull, g.drafts.done = now, g.postponement, g.diskFull, nil
	c.step(from, m)
	if g.drafts.done != m || g.rest[id] > 0 || c.record.State != cell.Serving {
		g.touch(now, id)
	}
}

// Synced says that the disk's writes are durable through a ticket.
func (g *Group) Synced(now time.Duration, ticket Ticket) {
	g.synced = ticket
	for _, c := range g.waiting.take() {
		use := UseLog
		if c.home != nil {
			use |= UseApply
		}
		g.visits.add(now, c.id, use)
		g.touch(now, c.id)
	}
	g.Prefetch()
}

// ReadDone says that a read which a copy started has ended.
func (g *Group) ReadDone(now time.Duration, r DiskRead, err error) {
	g.touch(now, r.Cell).readDone(r.message, err)
}

// HistoryReadDone says that a read of cold history which a copy started has ended.
func (g *Group) HistoryReadDone(now time.Duration, id cell.ID, r HistoryRead, err error) {
	g.touch(now, id).historyReadDone(r, err)
}

// Install offers a copy the snapshot that it asked for.
func (g *Group) Install(now time.Duration, id cell.ID, s Snapshot) {
	if c := g.touch(now, id); c != nil {
		c.install(s)
	}
}

// RejectSnapshot says that the snapshot which a copy asked for has failed its audit.
func (g *Group) RejectSnapshot(now time.Duration, id cell.ID) {
	if c := g.touch(now, id); c != nil && c.follower != nil {
		c.follower.badSnapshot = true
	}
}

// Discard gives up a copy whose disk was found damaged in the background.
func (g *Group) Discard(now time.Duration, id cell.ID, cause error) {
	if c := g.touch(now, id); c != nil {
		c.discard(cause)
	}
}

// TickDue reports whether Tick would do anything.
func (g *Group) TickDue(now time.Duration) bool { return int64(now/TickInterval) != g.ticks }

// Tick does periodic work. It may be called late, or more often than needed.
func (g *Group) Tick(now time.Duration) {
	ticks := int64(now / TickInterval)
	if ticks == g.ticks {
		return
	}
	g.awake = g.awake[:0]
	for id, c := range &g.copies {
		if c != nil && !g.dormant[id] && (g.rest[id] == 0 || g.pulseDue(cell.ID(id), ticks)) {
			g.awake = append(g.awake, c)
			if g.pulseDue(cell.ID(id), ticks) {
				g.visits.add(now, cell.ID(id), UseLog|UseApply)
			}
		}
	}
	g.Prefetch()
	g.shareBacklogReads(now)
	g.shareSweep(now)
	for _, c := range g.awake {
		if g.pulseDue(c.id, ticks) {
			g.touch(now, c.id).pulse()
			g.dormant[c.id] = c.onlyKeepsRecord()
		} else if !c.record.State.Active() || c.home != nil && len(c.home.reads)+len(c.home.fresh.cells) > 0 {
			g.touch(now, c.id) // a promise may have run out, or a probe or a batch be due
		}
	}
	g.ticks = ticks
}

// pulseDue reports whether a copy's turn has come since the last Tick. One that rests takes the first in each of its intervals.
func (g *Group) pulseDue(id cell.ID, ticks int64) bool {
	const turns = int64(pulseInterval / TickInterval)
	interval, phase := turns*int64(g.rest[id]+1), (turns-int64(id)%turns)%turns
	if g.together {
		phase = 0
	}
	return (ticks+interval-phase)/interval != (g.ticks+interval-phase)/interval
}

// pulseEvery is how often the copy needs a pulse. In a cell that has no requests, that is as often as it is probed.
func (c *Copy) pulseEvery() time.Duration {
	switch h := c.home; {
	case c.record.State != cell.Serving || c.waiting() || !c.complete() || c.applied.Position < c.log.last() || len(c.parked.envelopes) > 0:
	case h != nil && h.standbys.every(func(s *sender) bool { return s.restUntil != 0 }) && c.now-h.usedAt > idleAfter && c.now >= h.backlog.until && (h.spare == nil || h.spare.next > c.log.last()):
		return idleProbeInterval
	case c.follower != nil && c.lastReported == c.applied:
		return idleSpareInterval
	}
	return pulseInterval
}

// onlyKeepsRecord reports whether the copy is empty, of a cell that serves elsewhere.
func (c *Copy) onlyKeepsRecord() bool {
	return c.record.State == cell.Serving && !c.record.Names(c.self.Store) && !c.hasData() &&
		!c.waiting() && !c.unsound && len(c.parked.envelopes)+len(c.history.all) == 0
}

// Flush writes, applies and sends what the calls since the last Flush made due.
// It reports whether it should be called again without waiting for an event.
func (g *Group) Flush(now time.Duration) (more bool) {
	for _, c := range g.dirty.take() {
		c.now = now
		c.synced(g.synced)
		if c.flush() {
			g.dirty.add(c)
		}
		if c.waiting() {
			g.waiting.add(c)
		}
		g.rest[c.id] = uint8(c.pulseEvery()/pulseInterval - 1)
	}
	return len(g.dirty.copies) > 0
}

// copySet is a set of copies that keeps their order.
type copySet struct {
	copies, spare []*Copy
	has           [cell.Count]bool
}

func (s *copySet) add(c *Copy) {
	if !s.has[c.id] {
		s.has[c.id], s.copies = true, append(s.copies, c)
	}
}

// take empties the set. Its result is valid until the next take.
func (s *copySet) take() []*Copy {
	taken := s.copies
	s.copies, s.spare, s.has = s.spare[:0], taken, [cell.Count]bool{}
	return taken
}
