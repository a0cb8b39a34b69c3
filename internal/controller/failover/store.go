package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Health is the controller's opinion of a store.
type Health string

// The opinions. Only a store that is up is given a part in a plan.
const (
	// HealthUnknown is that of a store not declared dead, of which this member
	// has no recent and whole account.
	HealthUnknown Health = "unknown"
	HealthUp      Health = "up"
	// HealthStalled is that of a store that beats, but whose disk or work has stopped.
	HealthStalled Health = "stalled"
	HealthDead    Health = "dead"
)

const (
	// maxFormerBoots is how many ended lives of a store are remembered.
	maxFormerBoots = 8
	// bootSilence is how long a boot must be silent before an earlier one that
	// still beats is believed instead.
	bootSilence = 500 * time.Millisecond
	// loadedShare is low, since on a small machine the kernel's work for a process takes as much again.
	loadedShare = 0.2
)

// store is what a member has heard from one store in its present life.
type store struct {
	cell.Node
	life
	former []life
	// beat is the latest, which arrived at beatAt. leavingAt is when it first
	// said Leaving.
	beat              msg.Beat
	beatAt, leavingAt time.Duration
	// wholeSeq is the latest whole beat, if whole says that there has been one.
	whole    bool
	wholeSeq uint64
	reports  [cell.Count]report
	// reserved and revision are from that beat.
	reserved msg.Reservation
	revision uint64
	usage

	health Health
	stalls detect.Peak
	// calmSince is when a beat last said that the store was not keeping pace.
	calmSince time.Duration
	slowness
	contact
	fullness
}

// usage is a store's latest msg.Usage, if measured says that there has been one.
type usage struct {
	measured    bool
	cores       uint32
	busyPercent uint32
	freeBytes   uint64
	copies      [cell.Count]msg.CopyUsage
}

func (u *usage) note(m *msg.Usage) {
	*u = usage{measured: true, cores: m.Cores, busyPercent: m.BusyPercent, freeBytes: m.FreeBytes}
	for _, c := range m.Copies {
		u.copies[c.Cell] = c
	}
}

// life is a boot of a store, and the highest Seq heard from it.
type life struct {
	boot cell.BootID
	seq  uint64
}

// report is a store's latest word on one cell. Its Boot is zero if there is none.
type report struct {
	msg.Report
	seq uint64
	at  time.Duration
}

// hear takes in a beat, which may be late or repeated, and reports whether a
// move may be waiting for something in it.
func (s *store) hear(now time.Duration, b *msg.Beat) (urgent bool) {
	if b.Boot != s.boot {
		if !s.reboot(now, b) {
			return false
		}
		urgent = true
	}
	if b.Seq >= s.seq {
		if b.Leaving && !s.beat.Leaving {
			s.leavingAt, urgent = now, true
		}
		s.timeBeat(now, b)
		s.seq, s.beat, s.beatAt = b.Seq, *b, now
		s.stalls.Note(now, b.Stall)
		if b.Stall >= calmStall {
			s.calmSince = now
		}
	}
	if b.Seq < s.wholeSeq {
		return urgent
	}
	if b.Usage != nil {
		s.note(b.Usage)
		s.noteRoom(now)
	}
	for _, r := range b.Reports {
		if r.Boot == 0 {
			r.Boot = b.Boot
		}
		if old := &s.reports[r.Cell]; b.Seq >= old.seq {
			urgent = urgent || r.Home == nil && isNews(old.Report, r)
			if r.Home != nil && old.Home == nil {
				s.warmAt = now + warmUp
			}
			*old = report{r, b.Seq, now}
		}
	}
	if b.Whole {
		if b.Seq > s.wholeSeq {
			s.wholeAt = now
		}
		s.whole, s.wholeSeq, s.reserved, s.revision = true, b.Seq, b.Reserved, b.Revision
		for id := range s.reports {
			if r := &s.reports[id]; r.Boot != 0 && r.seq < b.Seq {
				*r = report{}
			}
		}
	}
	return urgent
}

func isNews(old, r msg.Report) bool {
	return r.Epoch != old.Epoch || r.Boot != old.Boot ||
		r.Marked != old.Marked || r.LeaseOver != old.LeaseOver || r.Unreached != old.Unreached || r.StoodDown != old.StoodDown
}

// reboot starts afresh on a beat of another boot, unless the beat is a late one
// from a life that has ended. Boot ids have no order, so if the late beat was
// the first of its life to arrive, it wins until it is seen to have no successor.
func (s *store) reboot(now time.Duration, b *msg.Beat) bool {
	if i := slices.IndexFunc(s.former, func(l life) bool { return l.boot == b.Boot }); i >= 0 {
		if b.Seq <= s.former[i].seq || now-s.beatAt < bootSilence {
			return false
		}
		s.former = slices.Delete(s.former, i, i+1)
	}
	if s.boot != 0 {
		s.former = append(s.former[max(0, len(s.former)-maxFormerBoots+1):], s.life)
	}
	*s = store{Node: s.Node, life: life{boot: b.Boot}, former: s.former, health: HealthUnknown, contact: s.contact}
	return true
}

func (s *store) up() bool { return s.health == HealthUp }

// calm reports whether the store is up and keeping pace with its work.
func (s *store) calm() bool { return s.up() && s.beat.Stall < calmStall }

// loaded reports whether the store has so little time to spare that it should take over one cell at a time.
func (s *store) loaded() bool {
	return s.wait() >= sheddingWait || s.busy() >= loadedShare
}

// busy is the share of its cores that the store used in the last second, or zero if it has not said how many it has.
func (s *store) busy() float64 {
	if s.cores == 0 {
		return 0
	}
	return s.beat.Load.CPU.Seconds() / float64(s.cores)
}

// proc names the store's copy of a cell in its present life. Without a whole
// beat the copy might have a boot id of its own, so the Boot is then zero.
func (s *store) proc(id cell.ID) cell.Proc {
	p := cell.Proc{Store: s.ID, Boot: s.reports[id].Boot}
	if p.Boot == 0 && s.whole {
		p.Boot = s.boot
	}
	return p
}

// stoodDownSince reports whether the store's copy of a cell has met an error in an epoch, or a later one.
func (s *store) stoodDownSince(id cell.ID, epoch cell.Epoch) bool {
	return s.reports[id].StoodDown >= max(epoch, 1)
}

// hasCopy reports whether the store was last heard to hold all of some earlier
// state of the cell, so that it can catch up from the log.
func (s *store) hasCopy(id cell.ID) bool {
	r := &s.reports[id]
	return r.Complete && r.Last.Position > 0
}
