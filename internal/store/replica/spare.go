package replica

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A spare is sent new entries as a standby is. Those that it has missed are bulk, like a snapshot, and a returning
// site has many such spares at once. So the host carries them, in parcels, as fast as the link and both stores can bear.
//
// A spare has one parcel on its way at a time, and its sender's next position moves only with the spare's answers.
// Probes can therefore overtake a parcel: they go on from what the spare has, and keep showing that it is there.

const (
	// An entry is old once it has been in the log for between one and two times oldAfter.
	oldAfter = 500 * time.Millisecond
	// Parcels double between these sizes. The first are small, since every cell reads one from the disk in the same pulse.
	firstParcelBytes, fullParcelBytes = 8 << 10, 256 << 10
)

// Parcel is a stretch of old log.
type Parcel struct {
	Cell    cell.ID
	To      cell.NodeID
	Appends []*msg.Append
	// Earned says that it is no more than the spare needs to outrun the cell's writes, and so must not wait for a pace.
	Earned bool
	// Urgent says that it is for the gap in a member's log; see gap.go. It must not wait either.
	Urgent bool
}

// catchUp is a sender's account of its latest parcel.
type catchUp struct {
	through cell.Position
	bytes   int
	// The parcel is lost if the follower still lacks it when it answers a probe that was sent after due.
	due time.Duration
}

// ageing tells a home's old entries from the new.
type ageing struct {
	// old is the last old entry, and next will be at the time at.
	old, next cell.Position
	at        time.Duration
}

func (a *ageing) advance(now time.Duration, last cell.Position) {
	if now >= a.at {
		*a = ageing{a.next, last, now + oldAfter}
	}
}

// feedSpare does a pulse's work for the spare.
func (h *home) feedSpare() {
	h.ageing.advance(h.now, h.log.passed())
	switch s := h.spare; {
	case s == nil, h.commit < h.confirmation: // A copy of an unconfirmed state would seem to bear it out.
		h.freshBytes = 0
	case s.resting():
		s.sample(h.now, h.commit)
	case s.next > max(h.ageing.old, s.parcel.through):
		s.pulse()
		s.send(maxWindowBytes)
		h.freshBytes, s.parcel = 0, catchUp{}
	default:
		s.pulse()
		s.send(0)
		if !h.deposed() && s.wantsParcel() {
			s.sendParcel(min(2*h.freshBytes, maxWindowBytes))
			h.freshBytes = 0
		} else if !s.flowing() {
			h.freshBytes = 0 // One that is away earns nothing.
		}
	}
}

// wantsParcel reports whether the spare is known to stand at next, and to have no parcel coming.
func (s *sender) wantsParcel() bool {
	if s.next > s.parcel.through {
		return s.answered && s.seen > s.rewound && s.flowing()
	}
	return s.isLost(&s.parcel)
}

// isLost reports whether a parcel that the follower still lacks is to be sent again.
func (s *sender) isLost(p *catchUp) bool {
	if s.host.CarriesParcel(s.id, s.part != asSpare) {
		p.due = s.now + maxQuiet
	}
	return s.heard-s.lastTrip > p.due
}

func (p *catchUp) nextBytes() int { return min(max(2*p.bytes, firstParcelBytes), fullParcelBytes) }

// sendParcel sends earnedBytes at least, if the spare lacks as much.
func (s *sender) sendParcel(earnedBytes int) {
	size := s.parcel.nextBytes()
	p, from := Parcel{Cell: s.id, To: s.to, Earned: earnedBytes >= size}, s.next
	for left := max(size, earnedBytes); left > 0 && from <= s.end(); {
		entries, ok := s.readFrom(from, left)
		if !ok {
			return
		} else if len(entries) == 0 {
			break
		}
		p.Appends = append(p.Appends, Keep(s.draftAppend(from, entries)).(*msg.Append))
		from, left = from+cell.Position(len(entries)), left-sizeOf(entries)
	}
	if p.Appends != nil {
		s.parcel = catchUp{from - 1, size, s.now + maxQuiet}
		s.host.SendParcel(p)
	}
}
