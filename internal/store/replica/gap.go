package replica

import (
	"slices"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// The log that a next standby has skipped may be on no live disk but the home's, and a snapshot can take hours. So once
// the cell is open, the standby extends its log downwards to the base, a parcel at a time. Its log is in one piece
// throughout, and every parcel brings it within the reach of more of the older copies.
//
// If the home is lost first, the only state may be beneath such a gap. That copy then takes the log from a plan's source, as next home.

// firstGapEntries is the first guess at how many entries make a parcel.
const firstGapEntries = 32

// gapFeed is a sender's account of the log that lies beneath its follower's.
type gapFeed struct {
	// wanted is from the follower's latest answer.
	wanted msg.Gap
	sent   catchUp
	// count is how many entries the next parcel is to have. It ends at through, and has the entries that are read so far.
	count, through cell.Position
	entries        []cell.Entry
	cold           coldWork
}

// feedGap sends the entries just beneath the follower's log, unless they are on their way.
func (s *sender) feedGap() {
	g := &s.gap
	above := max(g.wanted.Above, s.log.span.Beneath.Position)
	if g.wanted.Through <= above || g.wanted.Through > s.log.durable {
		g.entries = nil
		return
	}
	if g.sent.through == g.wanted.Through && !s.isLost(&g.sent) {
		return
	}
	size := g.sent.nextBytes()
	done, err := s.gatherGap(above, size)
	if done {
		m := &msg.Append{Cell: s.id, Epoch: s.record.Epoch, Prev: s.log.mark(g.through - g.count), Entries: g.entries, Beneath: true}
		s.host.SendParcel(Parcel{Cell: s.id, To: s.to, Appends: []*msg.Append{m}, Urgent: true})
		g.count = min(2*g.count, msg.MaxAppendEntries)
	}
	// A failed read counts as a lost parcel. This may be the only complete copy, and its state has no need of those entries.
	if done || err != nil {
		g.sent, g.entries = catchUp{g.through, size, s.now + maxQuiet}, nil
	}
}

// gatherGap reads on for the next parcel, and reports whether that is whole. A log is read upwards, so
// it guesses where the parcel begins, and starts again with half as many entries if they come to over maxBytes.
func (s *sender) gatherGap(above cell.Position, maxBytes int) (done bool, _ error) {
	g := &s.gap
	if g.count == 0 {
		g.count = firstGapEntries
	}
	if most := g.wanted.Through - above; g.through != g.wanted.Through || g.count > most {
		g.count, g.through, g.entries = min(g.count, most), g.wanted.Through, nil
	}
	for bytes := sizeOf(g.entries); cell.Position(len(g.entries)) < g.count; {
		if bytes >= maxBytes {
			g.count, g.entries, bytes = g.count/2, nil, 0
		}
		more, err := s.readLog(&g.cold, g.through-g.count+cell.Position(len(g.entries))+1, g.through, maxBytes-bytes)
		if err != nil || len(more) == 0 {
			return false, err
		}
		more = s.drafts.withoutReads(more)
		g.entries, bytes = append(g.entries, more...), bytes+sizeOf(more)
	}
	return true, nil
}

// wantedGap returns the log that this copy asks for beneath its own.
func (f *follower) wantedGap() msg.Gap {
	gap := msg.Gap{Above: f.applied.Position, Through: f.log.span.Beneath.Position}
	if f.part == asStandby && f.record.State == cell.Open {
		gap.Above = max(gap.Above, f.record.Base)
	} else if !f.bridging {
		return msg.Gap{}
	}
	if gap.Through <= gap.Above || f.diskFull || f.offBranch {
		return msg.Gap{}
	}
	return gap
}

// takeBeneath takes a parcel of that log, or else drops it. The sender sees which from later answers.
func (f *follower) takeBeneath(m *msg.Append) {
	gap := f.wantedGap()
	if gap.Through == 0 || m.Prev.Position < gap.Above || slices.ContainsFunc(m.Entries, isGarbled) {
		return
	}
	// The parcel that reaches the state makes the copy complete, which no crash may then undo.
	reaches := m.Prev.Position == f.applied.Position
	f.offBranch = reaches && m.Prev != f.applied
	settled := f.disk.Settle()
	if !reaches || settled && !f.offBranch {
		f.log.prepend(m.Prev, m.Entries)
	}
}

// restsOnGap reports whether an open cell's copy is complete only by such log. A store that went back to
// 7952cbfe would not find that, so the cell does not serve, and its holders keep theirs, until the state has it.
func (c *Copy) restsOnGap() bool { return c.record.State == cell.Open && c.disk.NeedsPrepended() }
