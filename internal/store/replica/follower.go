package replica

import (
	"errors"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/integrity"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/sys/invariant"
)

// part is the role in which a copy follows another's log.
type part uint8

const (
	asStandby part = iota
	asSpare
	asNextHome
	asNextStandby
	// asOutgoing is a member of the pair that has no place in the next; see joint.go.
	asOutgoing
)

// follower copies one sender's log for one epoch.
type follower struct {
	*Copy
	source cell.NodeID
	part   part
	// matched is how far this log is known to equal the sender's. Nothing
	// above it is acknowledged or applied, whatever the sender has committed.
	matched cell.Position
	// latest is the answer to the newest Append, which is owed until sent.
	latest msg.Ack
	owed   bool
	// told is the durable position last acknowledged.
	told cell.Position
	// applyDue is set at each pulse. Applying entries in such batches costs far less than one by one.
	applyDue bool
	// stranded says that this log shares no entry with the sender's and cannot start a tail, so only a
	// snapshot will do.
	stranded bool
	// bridging says that a next home waits for the log in its gap. offBranch says that such log does not lead on from its state.
	bridging, offBranch bool
	checker
	// readsUntil is the end of a standby's lease, which goes with the follower [ends-at-seal]. untouched is reused by its reads.
	readsUntil time.Duration
	untouched  untouched
	// currentAt is when it last had all that its sender had committed.
	currentAt time.Duration
	// garbled and badSnapshot are for the next Ack.
	garbled     cell.Position
	badSnapshot bool
}

func (f *follower) take(m *msg.Append) {
	ack := msg.Ack{Cell: f.id, Epoch: m.Epoch, Seq: m.Seq, Sent: m.Sent}
	if f.part == asStandby {
		invariant.Check(f.record.HasStandby(f.self), "only the process that the record names acknowledges as standby [boot-standby]")
		ack.Opened = m.Epoch < f.record.Epoch
		ack.Lease = min(max(m.Lease, 0), MaxLease)
		f.promise = max(f.promise, f.now+ack.Lease)
	}
	if m.Joint {
		f.back(&ack)
	}
	// The next home has sent its log, so it needs no more from this log source.
	f.handover = nil

	if m.Upheld && f.refuses() {
		f.concede()
		return
	}
	n, ok := f.meet(m)
	if !ok && f.maybeStart(m) {
		n, ok = 0, true
	}
	if f.follower != f {
		return // the copy was discarded
	}
	if !ok {
		f.reject(ack)
		return
	}
	end := m.Prev.Position + cell.Position(n)
	if n < len(m.Entries) {
		entries, err := f.accept(end, m.Entries[n:], m.Checked)
		if err != nil {
			f.discard(err)
			return
		}
		if len(entries) > 0 && !f.overwrite(end, entries) {
			return
		}
		if len(entries) > 0 {
			f.led = cell.Mark{} // Another home may now commit what this copy did not [joint-forgets].
		}
		end += cell.Position(len(entries))
	}
	f.matched, f.stranded = max(f.matched, end), false
	f.commit = max(f.commit, min(m.Commit, f.matched))
	if m.Commit <= f.matched {
		f.currentAt = f.now
	}
	f.applyDue = f.applyDue || f.commit > f.applied.Position+nearEntries/4 || m.Settle
	ack.Settled = m.Settle && f.complete() && f.applied.Position >= f.matched && f.disk.Settle()
	if ack.Seq > f.latest.Seq {
		f.latest, f.owed = ack, true
		f.borrow(m)
	}
	if end < m.Prev.Position+cell.Position(len(m.Entries)) {
		f.reject(ack)
	} else if f.part == asNextHome && m.Final {
		f.maybeMark(end, m.First)
	}
}

// reject has the sender go back to where this log ends.
func (f *follower) reject(ack msg.Ack) {
	ack.Rejected = new(f.log.span.Clone())
	f.send(ack)
}

// meet finds the highest point at which an Append agrees with the log, and
// returns how many of its entries the log therefore has already.
func (f *follower) meet(m *msg.Append) (int, bool) {
	last := f.log.last()
	if m.Prev.Position > last {
		return 0, false
	}
	for n := min(len(m.Entries), int(last-m.Prev.Position)); n > 0; n-- {
		if f.log.span.Contains(cell.Mark{Epoch: m.Entries[n-1].Epoch, Position: m.Prev.Position + cell.Position(n)}) {
			return n, true
		}
	}
	return 0, f.log.span.Contains(m.Prev)
}

// maybeStart handles an Append that does not meet the log, and reports whether
// it began a tail that the Append does meet.
func (f *follower) maybeStart(m *msg.Append) bool {
	switch {
	case m.Start == msg.StartNone || f.part == asStandby || f.part == asOutgoing:
	case f.part == asNextHome:
		f.unreached = m.Start == msg.StartSnapshot
	case m.Start == msg.StartSnapshot:
		f.stranded = f.matched == 0
		if f.stranded && f.part == asSpare && f.holdsLostState() {
			f.erase(true) // The snapshot would replace it.
		}
		f.host.Fetch(f.id, f.source, 0, f.part != asSpare)
	case m.Prev.Position < f.log.span.Beneath.Position:
		// The log is further on than the tail would be, and may hold writes
		// that this copy acknowledged; unless they predate a forced promotion.
		if m.Start == msg.StartTail && f.log.span.Last().Epoch < f.force().Epoch {
			f.discard(ErrDiverged)
		}
	case m.Prev.Position <= f.applied.Position:
		f.discard(ErrDiverged)
	case m.Start == msg.StartTailIfFar && f.hasData() && f.joined() && f.log.last()+nearEntries > m.Prev.Position:
	default:
		// Prev is committed and this log lacks it, so all that is dropped here
		// is either divergent or held by both of the last serving pair.
		if f.holdsLostState() {
			f.erase(true) // The snapshot that fills the gap would replace it.
		}
		f.resetLog(m.Prev)
		return true
	}
	return false
}

// flush acknowledges what has become durable. An Append that brought entries is
// answered after their sync, which saves a message.
func (f *follower) flush() {
	if f.durable() > f.told || f.owed && f.log.settled() {
		f.answer()
	}
}

func (f *follower) pulse() {
	f.applyDue = f.applyDue || !f.postponement.All
	if f.owed {
		f.answer()
	}
	// A tail's gap is filled only once the cell has reopened, and a spare's only after the standby's.
	// A spare with a whole log need only have heard from its home, which is silent until its digests are confirmed.
	mayFill := f.record.State.Active()
	if f.part == asSpare { // A plan feeds it only once that is steady.
		mayFill = f.record.State != cell.Open || f.joined() && f.matched > 0
	}
	if !f.complete() && mayFill {
		f.host.Fetch(f.id, f.source, f.log.span.Beneath.Position, f.part != asSpare)
	}
}

func (f *follower) durable() cell.Position { return min(f.matched, f.log.durable) }

func (f *follower) answer() {
	f.owed, f.told = false, f.durable()
	f.send(f.latest)
}

func (f *follower) send(ack msg.Ack) {
	ack.Durable, ack.Applied, ack.Complete = f.durable(), f.applied.Position, f.complete() && !f.restsOnGap()
	ack.Refusal, ack.CannotCheck, ack.DiskFull = f.refusal(), f.checks() && !f.canCheck(), f.diskFull
	ack.Garbled, ack.BadSnapshot, f.garbled, f.badSnapshot = f.garbled, f.badSnapshot, 0, false
	ack.Gap = f.wantedGap()
	if f.part == asStandby {
		ack.Asked = f.now
	}
	f.drafts.ack = ack
	f.drafts.send(msg.To(f.source), &f.drafts.ack)
}

// install fills the gap beneath a tail, or stands in for a trimmed log or an unsound state.
func (c *Copy) install(s Snapshot) {
	at := s.Applied()
	useful := (c.applied.Less(at) || c.unsound && at == c.applied) && at.Position >= c.log.span.Beneath.Position
	if c.follower == nil || c.saving != 0 || !useful {
		return
	}
	// A snapshot from a later epoch may hold what this epoch's home has never
	// seen, and one from before a force what the log has lost. A stranded copy
	// has nothing to lose by the second, and a next home has no newer state to give.
	if at.Epoch > c.record.Epoch || at.Epoch < c.force().Epoch && !c.follower.stranded {
		return
	}
	if err := c.disk.Install(s); err != nil {
		c.follower.badSnapshot = errors.Is(err, integrity.ErrWrong)
		return // The next pulse asks for another.
	}
	c.applied = at
	c.noteNewState()
	c.clearSuspect()
	c.recheck()
	c.meetState()
	c.follower.applyDue = true
}
