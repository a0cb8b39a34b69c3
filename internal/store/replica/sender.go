package replica

import (
	"errors"
	"sort"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// sender streams this copy's log to one follower for one epoch. It assumes that
// each Append arrives. If one does not, the follower rejects the next, a probe
// at the latest, and the sender goes back to where the two logs meet.
type sender struct {
	*Copy
	to   cell.NodeID
	part part
	// next is the first position not yet sent, and start goes with it.
	next  cell.Position
	start msg.Start
	// rewound is the last Seq sent before next was moved back. Rejections up
	// to it have been dealt with.
	rewound  uint64
	probeDue bool
	// began is when the sender was made, and sentAt when it last sent.
	began, sentAt time.Duration
	// sentSeq is the Seq of that Append.
	sentSeq uint64
	// idle says that the cell has no requests, so its standby is probed less often. The next probe can wait
	// until restUntil without the lease running out.
	idle      bool
	restUntil time.Duration
	// window has the Appends not yet acknowledged, oldest first.
	window      []batch
	windowBytes int
	room        room[batch]
	parcel      catchUp
	gap         gapFeed
	coldLog     coldWork

	// settleBy is until when a holder gets only probes, so that it can settle and then skip. It is zero until one is asked to.
	settleBy time.Duration

	// answered says that the follower has this epoch's record.
	answered bool
	// backs says that it has agreed to joint commits.
	backs   bool
	request leaseRequest
	progress
}

type batch struct {
	through cell.Position
	bytes   int
	seq     uint64
}

// sendFrom starts a sender that guesses the follower to hold the log through p.
func (c *Copy) sendFrom(p cell.Position, to cell.NodeID, part part) *sender {
	return &sender{Copy: c, to: to, part: part, next: p + 1, probeDue: true, began: c.now, progress: progress{heard: c.now}}
}

// handOver starts a plan's sender. It begins at the record's base rather than
// first asking what the follower has, which takes a round trip off the outage:
// a spare holds the base already, and any other store can start a tail there.
func (c *Copy) handOver(to cell.NodeID, part part) *sender {
	base, last := c.base(), c.log.last()
	if c.unsound {
		// A read that fails would end the plan, so it asks first, and reads only what is missing.
		return c.sendFrom(last, to, part)
	}
	// Much is not sent on a guess: the follower most likely has it.
	guess := base
	if _, held := c.log.span.At(base); !held || last-base > 2*nearEntries {
		guess = last - min(last-c.log.span.Beneath.Position, nearEntries/8)
	}
	if !c.log.fits(guess, last, 2*nearBytes) {
		guess = last
	}
	s := c.sendFrom(guess, to, part)
	if part == asNextStandby && guess == base {
		s.start = msg.StartTailIfFar
	}
	// A store with no copy will say so in a round trip, in which the home's own check and its audits can run.
	s.cannotCheck = part == asNextStandby && !c.record.HasStore(to) && c.record.Spare != to
	return s
}

// base is the record's, but under a forced plan, whose log may not hold that.
func (c *Copy) base() cell.Position {
	if c.record.ForcedPlan() {
		return c.applied.Position
	}
	return c.record.Base
}

// send sends new entries, up to about budget bytes, or a probe if one is due.
func (s *sender) send(budget int) {
	for {
		if beneath := s.log.span.Beneath.Position; s.next <= beneath {
			// Whatever has been trimmed, the follower will say that it lacks.
			s.next, s.start = beneath+1, msg.StartNone
		}
		var entries []cell.Entry
		if s.next <= s.end() && budget > 0 && s.flowing() && !s.settling() {
			var ok bool
			entries, ok = s.readFrom(s.next, budget)
			if !ok {
				return
			}
		}
		if len(entries) == 0 && !s.probeDue {
			return
		}
		budget -= s.emit(entries)
	}
}

// readFrom returns the entries of one Append, or none while the disk reads them. If they have just been trimmed, the next pulse learns how far.
func (s *sender) readFrom(from cell.Position, budget int) (_ []cell.Entry, ok bool) {
	entries, err := s.readLog(&s.coldLog, from, s.end(), min(budget, maxAppendBytes))
	if err != nil && !errors.Is(err, ErrTrimmed) {
		s.discard(err)
	}
	if s.part == asSpare {
		entries = s.drafts.withoutReads(entries)
	}
	return entries, err == nil
}

// end is the last entry that the follower may be sent. A spare checks none, so it gets only what the standby has [spare-last].
func (s *sender) end() cell.Position {
	if s.part == asSpare {
		return s.log.passed()
	} else if s.cannotCheck {
		return s.checkedByOthers()
	}
	return s.log.last()
}

// flowing reports whether the follower is taking entries. If not, it is only probed.
func (s *sender) flowing() bool {
	return s.windowBytes < maxWindowBytes && s.now-s.heard <= maxQuiet
}

func (s *sender) draftAppend(from cell.Position, entries []cell.Entry) *msg.Append {
	s.seq++
	m := &s.drafts.append
	*m = msg.Append{
		Cell: s.id, Epoch: s.record.Epoch, Seq: s.seq, Prev: s.log.mark(from - 1), Entries: entries,
		Commit: max(s.commit, s.applied.Position), Start: s.start, ToSpare: s.part == asSpare, Sent: s.now,
	}
	m.Joint = s.home != nil && s.home.joint != nil && s.part != asSpare
	m.Settle = s.settling()
	if s.part == asNextHome {
		m.First = s.log.span.Beneath.Position + 1
	}
	if !s.answered {
		record := s.record
		m.Record = &record
	}
	m.Checked = s.checkedByOthers()
	m.Upheld = s.home != nil && s.home.dispute != nil && s.to == s.home.dispute.by && s.home.dispute.upheld // [upheld-refuser]
	return m
}

func (s *sender) emit(entries []cell.Entry) (bytes int) {
	m, probeGap := s.draftAppend(s.next, entries), pulseInterval
	if s.part == asStandby {
		m.Lease, s.restUntil = s.leaseToAsk(pulseInterval), 0
	}
	if long := s.leaseToAsk(idleProbeInterval); s.idle && long <= ShortLease {
		m.Lease, s.restUntil = long, s.now.Truncate(idleProbeInterval)+idleProbeInterval
		probeGap = idleProbeInterval
	}
	if h := s.home; h != nil && s.part != asSpare {
		h.lend(s, m, probeGap)
		m.Traces = h.tracesOfEntries(m)
	}
	s.next += cell.Position(len(entries))
	m.Final = s.part == asNextHome && s.next > s.log.last()
	bytes = sizeOf(entries)
	if bytes > 0 {
		s.window = s.room.append(s.window, batch{s.next - 1, bytes, m.Seq})
		s.windowBytes += bytes
	}
	s.start, s.probeDue, s.sentAt, s.sentSeq = msg.StartNone, false, s.now, m.Seq
	s.drafts.send(msg.To(s.to), m)
	return bytes
}

func (s *sender) pulse() {
	s.probeDue = s.probeDue || s.now-s.sentAt > max(pulseInterval/2, s.backoff()) && s.now >= s.restUntil
	s.sample(s.now, s.commit)
}

// backoff is the least time between probes that may be queueing. Those of hundreds of cells can fill a thin link, whose
// queue then outlasts every plan. Before the first answer it doubles. After that it is the part of a round trip that no lease could cover.
func (s *sender) backoff() time.Duration {
	if !s.answered && s.part != asSpare { // A spare that returns may be needed at once.
		return min(s.sentAt-s.began, maxBackoff)
	}
	return min(s.lastTrip-MaxLease, maxBackoff)
}

// resting reports whether a spare can be skipped at this pulse: it was sent something lately, and few
// entries have been added since.
func (s *sender) resting() bool {
	interval := spareInterval
	if s.level() {
		interval = idleSpareInterval
	}
	return !s.probeDue && s.now/interval == s.sentAt/interval && s.end() < s.next+spareBatchEntries
}

// level reports whether the follower has applied the whole log.
func (s *sender) level() bool { return s.theirsComplete && s.theirApplied == s.log.last() }

func (s *sender) acked(m *msg.Ack) {
	s.answered = true
	s.note(s.now, m)
	s.request.hear(s.now, m)
	if m.Seq == s.seen {
		s.gap.wanted = m.Gap
	}
	for len(s.window) > 0 && s.window[0].through <= m.Durable {
		s.windowBytes -= s.window[0].bytes
		s.window = s.room.drop(s.window, 1)
	}
	s.noteReceived(m)
	if m.Rejected == nil {
		s.next = max(s.next, min(m.Durable, s.parcel.through)+1)
	} else if m.Seq > s.rewound {
		s.rewind(*m.Rejected, m.Complete)
	}
	if ahead, ok := s.skipTo(); ok && m.Settled && s.settling() {
		s.settleBy = 0 // It is asked again if the start of the tail is lost.
		s.goOnFrom(ahead+1, msg.StartTail)
	}
}

func (s *sender) settling() bool { return s.now < s.settleBy }

// noteReceived finds how much the follower has, if only in memory. It answers no Append without all that came before.
func (s *sender) noteReceived(m *msg.Ack) {
	s.theirReceived = max(s.theirReceived, m.Durable)
	n := sort.Search(len(s.window), func(i int) bool { return s.window[i].seq > m.Seq })
	if n > 0 && m.Rejected == nil && m.Refusal == nil {
		s.theirReceived = max(s.theirReceived, s.window[n-1].through)
	}
}

// rewind chooses where to go on from, given the follower's log.
func (s *sender) rewind(theirs cell.Span, complete bool) {
	match, met := s.log.span.Match(theirs)
	tail, mayTail := s.tailStart()
	if ahead, ok := s.skipTo(); ok && !s.near(max(tail, match.Position), ahead) {
		mayDrop := !s.record.Holders.MayHave(s.to) || theirs.Last().Position == 0
		if mayDrop {
			tail, mayTail = ahead, true
		} else if complete && met && match.Position >= tail && s.settleBy == 0 { // [holder-settles]
			s.settleBy = s.now + settlePatience
		}
	}
	far := s.part == asNextStandby && met && mayTail && !s.near(match.Position, tail)
	switch {
	case mayTail && (!met || far):
		s.goOnFrom(tail+1, msg.StartTail)
	case met:
		s.goOnFrom(match.Position+1, msg.StartNone)
	default:
		s.goOnFrom(s.end()+1, msg.StartSnapshot)
	}
}

// goOnFrom forgets all that is on its way.
func (s *sender) goOnFrom(next cell.Position, start msg.Start) {
	s.next, s.start = next, start
	// A follower that waits for a snapshot is asked again only at the next pulse.
	s.probeDue = s.start != msg.StartSnapshot
	s.rewound, s.window, s.windowBytes, s.parcel = s.seq, nil, 0, catchUp{}
}

// tailStart is the position above which the follower may begin a tail. Both
// members of the last serving pair must hold it, or a tail could be all that is
// left of the newest writes, with no complete copy that reaches it.
func (s *sender) tailStart() (cell.Position, bool) {
	p := s.base()
	if s.part == asSpare && s.steady() {
		p = s.commit
	}
	_, held := s.log.span.At(p)
	return p, held && (s.part == asSpare || s.part == asNextStandby)
}

// skipTo is a later position at which a next standby may begin its tail, so that a cell need not stay closed for
// all the log since the base. What it skips is committed, and stays in the holders' logs or states [holders-keep].
func (s *sender) skipTo() (cell.Position, bool) {
	p := s.applied.Position
	_, held := s.log.span.At(p)
	return p, held && s.part == asNextStandby && p > s.base()
}

// near reports whether the entries between two positions are better sent than left to a snapshot.
func (s *sender) near(above, through cell.Position) bool {
	return above+nearEntries >= through && s.log.fits(above, through, nearBytes)
}
