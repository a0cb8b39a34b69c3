package replica

import (
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
	"github.com/ferrowise/cellgate/kv"
)

// home is one term of a copy as its cell's home. It begins with the marker, and
// lasts while the record keeps the pair, through any number of epochs.
//
// Until the cell opens, the home only runs early writes: those that gateways have
// stamped with the epoch in which this plan would open. They go to the next
// standby while the controller agrees on the promotion, which takes the pair's
// round trip out of the outage. Nothing commits before the cell is open, so a plan
// that fails leaves them as any seal leaves writes: in one log, and in doubt. Only if the
// promotion is overdue does the home open without it; see joint.go.
type home struct {
	*Copy
	// term is the epoch of the plan and its marker, and began is when this home took it up.
	term  cell.Epoch
	began time.Duration
	// machine is nil until every entry that is not applied is in tx.
	machine Machine
	// preloader and stream are the same, if it is one of those.
	preloader cellgate.Preloader
	stream    cellgate.StreamingOutbox
	// dry is the preloader's Tx, once one has been needed.
	dry *overlay
	// meta is as of the end of the log, once there is a machine.
	meta Meta
	// open says that the cell is, and that the marker is applied. Until then
	// all but early writes are parked.
	open     bool
	tx       overlay
	standbys standbys
	spare    *sender
	// standbyRoom holds standbys, which saves each write a miss of the cache.
	standbyRoom [2]*sender
	// joint is set only until the promotion.
	joint *joint
	// heardOpening says that the plan has been opened, though the record may not have come.
	heardOpening bool

	// waiters has the answers held back for their entries, in log order.
	waiters        []waiter
	waitingRoom    room[waiter]
	unappliedBytes int
	uncommitted    backlog
	undelivered    backlog
	recent         recentWrites
	writes         openWrites
	// commitTime is how long the latest commit took. The first is that of the marker.
	commitTime time.Duration
	// freshBytes is what the standby has taken since the spare was last fed.
	freshBytes int
	ageing     ageing
	// deferrable counts the entries at the end of the log that no caller waits for, and that were appended
	// since the last pulse.
	deferrable cell.Position
	// traced is in log order.
	traced []*tracedWrite

	reads []waitingRead
	lending
	// awaited has the reads that have no result yet.
	awaited awaitedReads
	// usedAt is about when the cell was last read or written.
	usedAt time.Duration
	// roomAt is when there was last room for a write.
	roomAt time.Duration

	// dispute, once set, stops all work for callers.
	dispute *dispute
	// confirmation is the entry that confirms provisional digests, if there is one.
	confirmation cell.Position
	// loaded is what the machine read as it opened, until the next entry takes that to the
	// standby. It has all been checked once the entry at loadChecked is applied.
	loaded      kv.Changes
	loadChecked cell.Position
	// witness is the applied state as queries and batches read it.
	witness witness
	own     selfCheck
	// highestRestored has the highest key of each table that a restore has loaded. It is nil unless its loading began in this term.
	highestRestored *[256][]byte

	ackTime  ackTime
	lanes    lanes
	fresh    freshMessages
	ripening ripening
	exchange exchange
	backlog  backlogPace
	stalled  stalledCells
	timers   timers
	periods  periods
	indexing indexing
	// outbox is large, and comes last so that all the rest can be prefetched.
	outbox [cell.Count]outboxSender
}

func newHome(c *Copy, term cell.Epoch) *home {
	return &home{
		Copy: c, term: term, began: c.now, usedAt: c.now, roomAt: c.now, ageing: ageing{next: c.applied.Position},
		recent:  recentWrites{results: pending{hash: c.hashKey}},
		witness: witness{disk: c.disk, schema: c.schema}, own: selfCheck{audits: map[byte]*ownAudit{}},
	}
}

// deposed reports whether the term has ended. Any call that reads the disk can end it, so a caller that goes on asks first.
func (h *home) deposed() bool { return h.home != h }

// enterEpoch starts the senders afresh, since what was in flight in the last
// epoch may be refused. The entries themselves are sent again unchanged.
func (h *home) enterEpoch() {
	invariant.Check(h.term == h.record.Marker.Epoch, "a term lasts only while the record keeps its marker")
	h.joint = nil
	from := max(h.commit, h.record.Marker.Position)
	for i, p := range h.record.Standbys() {
		h.standbyRoom[i] = h.resume(h.standbyRoom[i], from, p.Store, asStandby)
		h.standbys = h.standbyRoom[:i+1]
	}
	if h.record.Spare == 0 {
		h.spare = nil
		return
	}
	h.spare = h.resume(h.spare, from, h.record.Spare, asSpare)
}

func (h *home) resume(old *sender, from cell.Position, to cell.NodeID, part part) *sender {
	s := h.sendFrom(from, to, part)
	switch {
	case old == nil || old.to != to:
	case old.part == part:
		s.progress = old.progress
	default:
		// A next standby's other answers may predate its tail, and so its gap.
		s.theirDurable, s.opened, s.next = old.theirDurable, old.opened, max(from, old.theirDurable)+1
		s.cannotCheck = old.cannotCheck
	}
	return s
}

// runsEarly reports whether a message is an early write that can be run now.
func (h *home) runsEarly(m msg.Message) bool {
	r, ok := m.(*msg.Request)
	return ok && r.Write && r.Epoch == h.term.Opening() && h.machine != nil && h.mayWrite()
}

// resign ends the term. An appended write may yet be committed by the next
// pair, so it is never refused.
func (h *home) resign() {
	for _, w := range h.waiters {
		if reply, ok := w.answer.(*msg.Reply); ok && !w.read {
			h.fail(w.to, reply.ID, msg.Unknown)
		}
	}
	h.turnAwayReads()
	h.waiters, h.log.pinned = nil, 0
}

func (h *home) acked(from cell.NodeID, m *msg.Ack) {
	if h.joint != nil {
		h.ackedJointly(from, m)
	}
	switch s := h.standbys.find(from); {
	case s != nil:
		s.acked(m)
		h.noteOpened(s, m)
		if m.BadSnapshot {
			h.hearBadSnapshot(s)
		}
		if m.Refusal == nil {
			h.confirmed(s, m)
		} else if err := h.hearRefusal(s, *m.Refusal); err != nil {
			h.discard(err)
		}
	case h.spare != nil && from == h.spare.to:
		h.spare.acked(m)
		if m.BadSnapshot {
			h.hearBadSnapshot(h.spare)
		}
	}
}

// ackedEarlier takes an Ack from an earlier epoch of this term. Its durable position still holds, since
// the standby follows no other log until there is a new plan.
func (h *home) ackedEarlier(from cell.NodeID, m *msg.Ack) {
	if s := h.standbys.find(from); s != nil && m.Epoch >= h.term {
		s.theirDurable = max(s.theirDurable, m.Durable)
		h.noteOpened(s, m)
	}
}

// noteOpened takes a standby's Ack. Every epoch of a term but its first follows the promotion.
func (h *home) noteOpened(s *sender, m *msg.Ack) {
	s.opened = s.opened || m.Opened || m.Epoch > h.term
}

// maybeCommit is the one place where a write commits: once it is on this disk and on each standby's, or in
// joint service on those of both pairs. theirs is how far every standby has the log on disk.
func (h *home) maybeCommit(theirs cell.Position) {
	var safe cell.Position
	if h.record.State.Active() && h.standbys.every(func(s *sender) bool { return s.opened }) { // [promotion-on-both]
		safe = max(h.record.Marker.Position, min(h.log.durable, theirs))
	} else if h.joint != nil {
		safe = h.joint.durable(h.log.durable, h.led.Position)
	} else {
		return
	}
	limit := h.undisputed()
	invariant.Check(h.commit <= limit, "a committed entry stays in the home's log, and is never disputed")
	h.commit = min(max(h.commit, safe), limit)
	invariant.Check(safe == 0 || h.applied.Position <= h.commit, "a home has applied only what is committed")
}

func (h *home) flush() {
	theirs := h.standbys.durable()
	h.freshBytes += sizeOf(h.log.pass(theirs))
	h.maybeCommit(theirs)
	for _, s := range h.standbys {
		if n := len(h.reads); n > 0 && h.reads[n-1].after >= s.sentSeq && h.now-s.sentAt >= minProbeGap {
			s.probeDue = true
		}
	}
	if h.noneChecks() && !h.disputed() {
		if err := h.checkOwn(h.log.last()); err != nil {
			h.discard(err)
			return
		}
	}
	if h.dispute != nil {
		// The standby has all beneath the refused entry, and is only probed.
		h.standbys.find(h.dispute.by).next = h.dispute.Position
		h.sendToStandbys(0)
	} else if !h.gathering() {
		h.deferrable = 0
		h.sendToStandbys(maxWindowBytes)
		if j := h.joint; j != nil && !h.deposed() {
			j.send()
		}
	}
}

func (h *home) sendToStandbys(budget int) {
	for _, s := range h.standbys {
		if !h.deposed() { // A failed read ends the term.
			s.send(budget)
		}
	}
}

// gathering reports whether every unsent entry can wait for the next write or pulse. Settlements
// are not worth a packet each way and two syncs of their own.
func (h *home) gathering() bool {
	return h.deferrable > 0 && h.standbys.every(func(s *sender) bool { return !s.probeDue && s.next+h.deferrable > h.log.last() })
}

func (h *home) pulse() {
	if err := h.maybeSettle(); err != nil {
		h.discard(err)
		return
	}
	h.maybeServeJointly()
	h.maybeStartSpare()
	h.deferrable = 0
	h.timeCommits()
	if !h.standbys.every((*sender).level) {
		h.usedAt = h.now
	}
	for _, s := range h.standbys {
		s.idle = h.record.State == cell.Serving && h.now-h.usedAt > idleAfter
		s.pulse()
		s.feedGap()
	}
	h.expireReads()
	h.recent.expire(h.now)
	h.ripen()
	h.sendOutbox()
	if !h.deposed() && !h.postponement.All {
		h.feedSpare()
	}
}

func (h *home) describe() *msg.HomeReport {
	r := &msg.HomeReport{Base: h.commit, Ready: h.ready(), Standby: h.standbys.view(h.now, h.commit), Disputed: h.inQuestion()}
	r.Uncommitted, r.Restoring, r.SecondIsSlower = h.describeUncommitted(), h.meta.Closed, h.slowerStandby() != h.standbys[0]
	if !h.mayWrite() {
		r.Refusing, r.DiskFull = h.now-h.roomAt, h.lacksDisk()
	}
	if h.spare != nil {
		r.Spare = h.spare.view(h.now, h.commit)
		if r.Spare.Current {
			// A base that the spare holds lets it take a handover at first try.
			r.Base = min(r.Base, h.spare.theirDurable)
		}
	}
	return r
}

func (h *home) ready() bool {
	return h.open && !h.restsOnGap() && h.standbys.view(h.now, h.commit).Current
}
