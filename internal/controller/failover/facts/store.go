package facts

import (
	"slices"
	"time"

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
)

// Store is what one store has said of its copies in its present life.
type Store struct {
	cell.Node
	// Health is kept by package health. It is the only opinion that the safety rules consult.
	Health Health

	life
	former []life
	// beatAt is when its latest beat arrived, and firstAt the first of any life.
	beatAt, firstAt time.Duration
	// wholeSeq is the latest whole beat, if whole says that there has been one.
	whole    bool
	wholeSeq uint64
	// The next six are from that beat.
	reserved     msg.Reservation
	blank        bool
	logDamaged   bool
	vouched      bool
	file         File
	revisionID   string
	formerStates []msg.FormerState
	reports      [cell.Count]report
	// copies is from the latest msg.Usage, if measured says that there has been one.
	measured bool
	copies   [cell.Count]msg.CopyUsage
}

// Nobody stands in for a store that the topology does not list. It never changes.
var Nobody = &Store{Node: cell.Node{Site: cell.NoSite}, Health: HealthDead}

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

// Arrival says what was new in a beat. The zero Arrival is that of a beat which was ignored.
type Arrival struct {
	// Booted says that the beat is the first of a life, and Restarted that another life came before it.
	Booted, Restarted bool
	// Latest says that no later beat has been heard, and Current that no later whole one has.
	Latest, Current bool
	// Whole says that it is a whole beat, and no repeat.
	Whole bool
	// Opened says that the store has become some cell's home.
	Opened bool
	// Urgent says that a move may be waiting for it.
	Urgent bool
}

// Repeats reports whether a beat is the latest one over again.
func (s *Store) Repeats(b *msg.Beat) bool { return s.life == life{b.Boot, b.Seq} }

// hear takes in a beat, which may be late or repeated.
func (s *Store) hear(now time.Duration, b *msg.Beat) (a Arrival) {
	if before := s.boot; b.Boot != before {
		if !s.reboot(now, b) {
			return a
		}
		a.Booted, a.Restarted, a.Urgent = true, before != 0, true
	}
	a.Latest, a.Current = b.Seq >= s.seq, b.Seq >= s.wholeSeq
	if a.Latest {
		s.seq, s.beatAt = b.Seq, now
	}
	if !a.Current {
		return a
	}
	if b.Usage != nil {
		s.measured, s.copies = true, [cell.Count]msg.CopyUsage{}
		for _, c := range b.Usage.Copies {
			s.copies[c.Cell] = c
		}
	}
	for _, r := range b.Reports {
		if r.Boot == 0 {
			r.Boot = b.Boot
		}
		if old := &s.reports[r.Cell]; b.Seq >= old.seq {
			a.Urgent = a.Urgent || r.Home == nil && isNews(old.Report, r)
			a.Opened = a.Opened || r.Home != nil && old.Home == nil
			*old = report{r, b.Seq, now}
		}
	}
	if b.Whole {
		a.Whole = b.Seq > s.wholeSeq
		s.whole, s.wholeSeq, s.reserved, s.blank, s.file = true, b.Seq, b.Reserved, b.Blank, File{b.Revision, b.Localities}
		s.logDamaged, s.vouched, s.formerStates, s.revisionID = b.LogDamaged, b.Vouched, b.Former, b.RevisionID
		for id := range s.reports {
			if r := &s.reports[id]; r.Boot != 0 && r.seq < b.Seq {
				*r = report{}
			}
		}
	}
	return a
}

func isNews(old, r msg.Report) bool {
	return r.Epoch != old.Epoch || r.Boot != old.Boot ||
		r.Marked != old.Marked || r.LeaseOver != old.LeaseOver || r.Unreached != old.Unreached || r.StoodDown != old.StoodDown
}

// reboot starts afresh on a beat of another boot, unless the beat is a late one
// from a life that has ended. Boot ids have no order, so if the late beat was
// the first of its life to arrive, it wins until it is seen to have no successor.
func (s *Store) reboot(now time.Duration, b *msg.Beat) bool {
	if i := slices.IndexFunc(s.former, func(l life) bool { return l.boot == b.Boot }); i >= 0 {
		if b.Seq <= s.former[i].seq || now-s.beatAt < bootSilence {
			return false
		}
		s.former = slices.Delete(s.former, i, i+1)
	}
	if s.boot != 0 {
		s.former = append(s.former[max(0, len(s.former)-maxFormerBoots+1):], s.life)
	}
	if s.boot == 0 {
		s.firstAt = now
	}
	*s = Store{Node: s.Node, life: life{boot: b.Boot}, former: s.former, firstAt: s.firstAt, Health: HealthUnknown}
	return true
}

// Up reports whether the store is known to be working.
func (s *Store) Up() bool { return s.Health == HealthUp }

// KnownFor returns the time since this member first heard any life of the store, or zero if it has not.
func (s *Store) KnownFor(now time.Duration) time.Duration {
	if s.boot == 0 {
		return 0
	}
	return now - s.firstAt
}

// Life names the store's present process.
func (s *Store) Life() cell.Proc { return cell.Proc{Store: s.ID, Boot: s.boot} }

// Proc names the store's copy of a cell in its present life. Without a whole
// beat the copy might have a boot id of its own, so the Boot is then zero.
func (s *Store) Proc(id cell.ID) cell.Proc {
	p := cell.Proc{Store: s.ID, Boot: s.reports[id].Boot}
	if p.Boot == 0 && s.whole {
		p.Boot = s.boot
	}
	return p
}

// StoodDownSince reports whether the store's copy of a cell has met an error in an epoch, or a later one.
func (s *Store) StoodDownSince(id cell.ID, epoch cell.Epoch) bool {
	return s.reports[id].StoodDown >= max(epoch, 1)
}

// HasCopy reports whether the store was last heard to hold all of some earlier
// state of the cell, so that it can catch up from the log.
func (s *Store) HasCopy(id cell.ID) bool {
	r := &s.reports[id]
	return r.Complete && r.Last.Position > 0
}

// Report returns the store's latest word on a cell, which may be of any epoch. Its Boot is zero if there is none.
func (s *Store) Report(id cell.ID) *msg.Report { return &s.reports[id].Report }

// FormerState returns the last entry of a closed cell's state that the store has erased or set aside, or the zero Mark.
func (s *Store) FormerState(id cell.ID) cell.Mark {
	for _, state := range s.formerStates {
		if state.Cell == id {
			return state.Applied
		}
	}
	return cell.Mark{}
}

// ReportedAt returns when the report on a cell arrived.
func (s *Store) ReportedAt(id cell.ID) time.Duration { return s.reports[id].at }

// Whole reports whether the store has listed all its copies in this life.
func (s *Store) Whole() bool { return s.whole }

// Reserved returns the reservation on the store's disk.
func (s *Store) Reserved() msg.Reservation { return s.reserved }

// Blank reports whether that disk has been empty, and no controller has vouched for it since.
func (s *Store) Blank() bool { return s.blank }

// Vouched reports whether a controller has vouched for the store's present process.
func (s *Store) Vouched() bool { return s.vouched }

// LogDamaged reports whether the store is Blank because it found its log damaged.
func (s *Store) LogDamaged() bool { return s.logDamaged }

// Revision returns that of the store's configuration.
func (s *Store) Revision() uint64 { return s.file.Revision }

// Measured reports whether the store has measured its copies in this life.
func (s *Store) Measured() bool { return s.measured }

// Usage returns the size and the work of the store's copy of a cell.
func (s *Store) Usage(id cell.ID) *msg.CopyUsage { return &s.copies[id] }
