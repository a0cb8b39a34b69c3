package replica

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/kv"
)

// Copy is one store's copy of one cell. A store has one for every cell, if only
// to keep its record.
type Copy struct {
	id     cell.ID
	self   cell.Proc
	host   Host
	drafts *drafts
	screen *Screen
	disk   Disk
	schema kv.Schema
	// guesser may be nil.
	guesser kv.KeyGuesser
	// hashKey is for the copy's overlays.
	hashKey func(key []byte) uint64
	// now is the time of the event being handled.
	now time.Duration
	// These are its group's.
	postponement Postponement
	diskFull     bool

	record cell.Record
	// saving is the ticket of the record until that is durable. Meanwhile the
	// copy reports nothing. It takes no message and sends nothing either, unless one of the next two is set.
	saving Ticket
	// eager says that it took its roles as it learned the record; see mayJoinEagerly.
	eager bool
	// opening is the record being saved, if that opens the copy's plan. The copy stays in the plan until then.
	opening *cell.Record
	log     log
	// applied is the state's last entry, and commit how far this log is known
	// to be committed.
	applied cell.Mark
	commit  cell.Position
	// unsound says that the disk has failed the copy. It then counts as a tail,
	// and keeps its state unused until the disk recovers or a snapshot replaces it.
	unsound bool
	// stoodDown is the last epoch in which the copy met an error, or zero.
	stoodDown cell.Epoch
	// promise is when the last read lease that this process granted, as home or as standby, runs out. It is kept through
	// every change of epoch and role.
	promise time.Duration
	// seq numbers the Appends and OutboxBatches sent.
	seq uint64
	// announced is the controller's latest cut.
	announced uint64
	// origin is its own cell's as last read, and leastOrigin is for the marker of a forced plan; see origin.go.
	origin, leastOrigin cell.Epoch
	// unsought is the next position to search for an origin, or zero.
	unsought cell.Position

	// The roles. With none the copy is sealed.
	home     *home
	follower *follower
	// querier runs the standby's queries, once there has been one.
	querier *guard
	// handover sends the source's log to the next home.
	handover *sender
	// unreached says that this copy, as next home, cannot bring its state to the end of the source's log.
	unreached bool
	// planMarker keeps the result of markerInLog through a trim, or is zero.
	planMarker cell.Mark
	// led is the marker of this process's latest term as home.
	led     cell.Mark
	doubts  Doubts
	auditor auditor
	// refused is an entry of the term refusedIn that this copy's state contradicts.
	refused   msg.Refusal
	refusedIn cell.Epoch
	// provisional is that of the state's digests, and digestsDiffered the last term in which the pair's were disputed, or zero.
	provisional     bool
	digestsDiffered cell.Epoch
	// backed is the last epoch in which this process let a next home commit jointly, or zero.
	backed cell.Epoch
	// haltedUntil is the epoch of a leap, short of which the copy takes no record. A lost promotion could
	// otherwise reach it after the controller has decided to go on without that.
	haltedUntil cell.Epoch
	// askAroundAt is zero until a message has waited in vain for a later record.
	askAroundAt time.Duration

	parked   parking
	arrivals arrivals
	crowded  crowdedBatches
	cold     coldMessages
	history  historyWaiters
	// fetching is the wait for cold rows of all work but timers.
	fetching historyWork
	// eventRows is the fetching of cold rows that pages of events will need.
	eventRows historyWork
	// unapplied is the wait for entries that are to be applied, and are only on disk.
	unapplied coldWork
	reported  signal
	// lastReported is the Applied of the latest report.
	lastReported cell.Mark
}

func (g *Group) open(now time.Duration, self cell.Proc, s Stored) *Copy {
	c := &Copy{
		id: s.Cell, self: self, host: g.host, drafts: g.drafts, screen: g.screen, disk: s.Disk, schema: s.Schema, guesser: s.Guesser, now: now,
		record: s.Saved.Record, applied: s.Saved.Applied, doubts: s.Saved.Doubts, unsound: s.Saved.Unsound,
		log: log{disk: s.Disk, span: s.Saved.Log.Clone(), durable: s.Saved.Log.Last().Position},
		// The last process may have made a promise just before it died.
		promise: now + MaxLease,
	}
	c.record.Cell = c.id
	c.noteNewState()
	c.meetState()
	if c.record.Names(self.Store) {
		// It may be the only log source, and the disk, which has just read these, may not do so again.
		c.log.preload(c.applied.Position, c.mayLeadBy())
	}
	c.host.Learned(c.record)
	c.takeRoles()
	c.report()
	return c
}

// mayLeadBy is how many bytes of this copy's log a partner may lack. Entries reach a standby's disk first, so that can be ahead
// by all that a home keeps in memory, as can any member in a move. An active cell's other copies lead only an old disk.
func (c *Copy) mayLeadBy() int {
	if r := &c.record; r.State.Active() && r.Standby.Store != c.self.Store && r.Second.Store != c.self.Store {
		return nearBytes
	}
	return maxCacheBytes
}

// joined reports whether the log carries on from the state without a gap.
func (c *Copy) joined() bool { return c.log.span.Contains(c.applied) }

// complete reports whether the copy can bring its state to the end of its log.
func (c *Copy) complete() bool { return c.joined() && !c.unsound }

// meetState restarts the log at the applied state, if the state is ahead of the log or contradicts it, as
// after a snapshot. A log that begins above the state is kept.
func (c *Copy) meetState() {
	if !c.joined() && c.log.span.Beneath.Position <= c.applied.Position {
		c.resetLog(c.applied)
	}
}

// resetLog drops every entry, and all that was known about them.
func (c *Copy) resetLog(beneath cell.Mark) {
	c.log.restart(beneath, c.disk.Reset(beneath))
	c.commit, c.led = 0, cell.Mark{} // It no longer knows how far it committed as home.
	if c.follower != nil {
		c.follower.matched = 0
	}
}

// learn takes a record, from whichever node brought it.
func (c *Copy) learn(r cell.Record) {
	if r.Epoch <= c.latestEpoch() || r.Epoch < c.haltedUntil {
		return
	}
	c.haltedUntil = 0
	c.maybeEnterOpening()
	if c.mayStayInPlan(r) {
		c.opening, c.eager = new(r), false
		if c.home != nil {
			c.home.hearOpening()
		}
	} else {
		c.enter(r)
		c.eager = c.mayJoinEagerly()
	}
	// The disk makes writes durable in order. So once the record that ends a term is durable, every entry of
	// the log is too.
	c.log.write()
	c.saving = c.disk.SaveRecord(r)
	c.host.Learned(r)
	if c.eager {
		c.takeRoles()
	}
}

// latestEpoch is that of the latest record that the copy has learned.
func (c *Copy) latestEpoch() cell.Epoch {
	if c.opening != nil {
		return c.opening.Epoch
	}
	return c.record.Epoch
}

func (c *Copy) maybeEnterOpening() {
	if r := c.opening; r != nil {
		c.opening = nil
		c.enter(*r)
	}
}

// enter makes a record the copy's own, and ends the roles that do not go on under it.
func (c *Copy) enter(r cell.Record) {
	invariant.Check(r.Epoch > c.record.Epoch, "a copy's epoch only rises")
	c.maybeDropHeld(r)
	c.maybeUnmark(r)
	c.maybeSetAside(r)
	keepsPair := c.record.State.Active() && r.State.Active() && c.record.Marker == r.Marker
	opens := c.home != nil && r.State.Active() && r.Marker.Epoch == c.home.term
	if opens {
		c.home.hearOpening()
	}
	c.record, c.askAroundAt = r, 0
	if !keepsPair && !opens {
		c.keepOwedAck()
		c.seal()
	} else if c.home != nil {
		c.home.turnAwayStaleReads()
	}
}

// awaitsRecord reports whether the copy may do nothing until its record is durable.
func (c *Copy) awaitsRecord() bool { return c.saving != 0 && !c.eager && c.opening == nil }

// seal ends every role. Stopping is always safe, so it need not wait for the disk.
func (c *Copy) seal() {
	if c.home != nil {
		c.home.resign()
	}
	c.home, c.follower, c.handover, c.unreached = nil, nil, nil, false
}

// takeRoles does what the record, now durable, asks of this copy.
func (c *Copy) takeRoles() {
	r := &c.record
	switch {
	case c.sitsOut():
	case r.Stuck:
		c.readOrigin()
	case r.State == cell.CatchingUp:
		c.joinPlan()
	case !r.State.Active():
	case r.Home == c.self:
		c.lead()
	case r.HasStandby(c.self):
		c.follower = &follower{Copy: c, source: r.Home.Store, part: asStandby}
	case r.Spare == c.self.Store:
		c.follower = &follower{Copy: c, source: r.Home.Store, part: asSpare}
	default:
		c.follower = nil
		if r.State == cell.Serving && !r.Names(c.self.Store) && c.hasData() {
			c.erase(c.holdsLostState())
		}
	}
}

func (c *Copy) hasData() bool { return c.applied != cell.Mark{} || c.log.last() > 0 }

func (c *Copy) erase(aside bool) {
	c.log.restart(cell.Mark{}, c.disk.Erase(aside))
	c.applied, c.commit, c.led, c.unsound = cell.Mark{}, 0, cell.Mark{}, false
	c.noteNewState()
}

func (c *Copy) synced(ticket Ticket) {
	c.log.synced(ticket)
	if c.saving != 0 && c.saving <= ticket {
		c.saving = 0
		c.maybeEnterOpening()
		if !c.eager {
			c.takeRoles()
		}
		c.unpark()
	}
}

// waiting reports whether the copy has a disk write under way.
func (c *Copy) waiting() bool { return c.saving != 0 || len(c.log.writes) > 0 || c.log.lowering != 0 }

// flush does the work that the last events made due, and reports whether more is left.
func (c *Copy) flush() (more bool) {
	if c.cold.ready {
		c.retryCold()
	}
	if c.history.ready {
		c.retryHistory()
	}
	if c.arrivals.due {
		c.runArrivals()
	}
	if c.crowdedAreDue() {
		c.runCrowded()
	}
	if c.awaitsRecord() {
		return false
	}
	if c.home != nil {
		c.home.flush()
	}
	if c.handover != nil {
		c.handover.send(maxWindowBytes)
	}
	c.log.write()
	if c.follower != nil {
		c.follower.flush()
	}
	if c.follower == nil || c.follower.applyDue {
		more = c.apply()
	}
	if c.home != nil && c.home.awaited.due {
		c.home.rerunAwaited(promptRuns)
		more = true // A query may have made an entry.
	}
	if c.home != nil {
		c.home.sendFresh()
	}
	more = c.seekOrigin() || more || c.arrivals.due || c.crowdedAreDue()
	c.log.release(c.done())
	if c.saving == 0 && c.signal() != c.reported {
		c.report()
	}
	return more
}

// done is the position through which no role needs the entries in memory.
func (c *Copy) done() cell.Position {
	switch {
	case !c.complete() && (c.follower == nil || !c.record.State.Active()):
		// As a log source it may have to hand over what its partner lacks, and be unable to read that.
		// In a plan it may be the next standby too, or the source of the plan after.
	case !c.complete():
		return c.log.last()
	case c.home != nil && c.home.spare != nil && c.home.spare.flowing() && c.home.spare.next > c.log.cached():
		return min(c.applied.Position, c.home.spare.next-1)
	}
	return c.applied.Position
}

// apply adds one batch of committed entries to the state, and reports whether more wait.
func (c *Copy) apply() (more bool) {
	to := min(c.commit, c.log.durable)
	if to > c.applied.Position && c.complete() {
		entries, err := c.readLog(&c.unapplied, c.applied.Position+1, to, maxApplyBytes)
		if len(entries) == 0 && err == nil {
			return false
		}
		last := c.applied
		if err == nil {
			last = c.log.mark(c.applied.Position + cell.Position(len(entries)))
			err = c.disk.Apply(entries, last)
		}
		if err != nil {
			c.discard(err)
			return false
		}
		c.applied, more = last, last.Position < to
		if c.provisional || slices.ContainsFunc(entries, lacksDigest) {
			c.provisional = c.disk.Digests().Provisional
		}
		if c.provisional && slices.ContainsFunc(entries, c.hasPresentDigest) {
			c.discard(ErrOverruled)
			return false
		}
		if c.home != nil {
			c.home.answer(entries)
		}
		if c.follower != nil {
			c.follower.ahead.pending.dropThrough(last.Position)
		}
	}
	if c.follower != nil {
		c.follower.applyDue = more
	}
	return c.home != nil && c.home.maybeStart() || more
}

// pulse is the copy's periodic work.
func (c *Copy) pulse() {
	c.expireParked()
	c.retryCold()
	c.retryHistory()
	c.runArrivals()
	c.recheck()
	if err := c.pollAudits(); err != nil {
		c.discard(err)
	}
	if c.awaitsRecord() {
		return
	}
	// After any of these the copy may have stood down.
	for _, work := range [...]func(*home){(*home).answerAwaited, (*home).fireTimers, (*home).markAnnounced, (*home).indexEarlierRows, (*home).pulse} {
		if c.home != nil {
			work(c.home)
		}
	}
	if c.handover != nil {
		c.handover.pulse()
		c.handover.feedGap()
	}
	if c.follower != nil {
		c.follower.pulse()
	}
	if c.saving == 0 {
		c.planMarker, _ = c.markerInLog()
		c.log.trim(c.trimLimit())
		c.report()
	}
}

// trimLimit keeps what is not applied, and what a tail may be asked for.
func (c *Copy) trimLimit() cell.Position {
	switch {
	case !c.complete():
		return 0
	case c.record.Forcing():
		return 0 // The force may need these entries, or lose them.
	case c.steady() && c.home == nil && c.follower == nil:
		return 0 // It has restarted, and may yet learn that a force has lost its entries.
	case c.steady():
		return c.applied.Position
	}
	return min(c.applied.Position, c.record.Base)
}

// lead makes this copy the home, or carries its term into a new epoch.
func (c *Copy) lead() {
	invariant.Check(c.complete() && c.log.durable >= c.record.Marker.Position, "a home is complete and holds its marker")
	if c.home == nil {
		c.home = newHome(c, c.record.Marker.Epoch)
	}
	c.home.enterEpoch()
}

func (c *Copy) notify(to msg.Addr) { c.host.Send(to, &msg.Notice{Record: c.record}) }
