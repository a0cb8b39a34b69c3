package health

import (
	"fmt"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/facts"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// LoadWindow is how long it takes to measure a store's load.
const LoadWindow = 20 * time.Second

// nearFullPercent is how busy a machine is before its host may be keeping the processor from the store.
const nearFullPercent = 85

// NearFull is that as a share.
const NearFull = nearFullPercent / 100.0

// Judge gives the verdicts of one moment.
type Judge struct {
	*facts.Moment
	*monitor
	clock time.Duration
	// These are worked out when first needed.
	usual  *usual
	blames *blames
}

// monitor lets a Judge embed the Monitor without handing it out.
type monitor = Monitor

// Judge returns the judge of a moment. Any earlier one must not be used again.
func (m *Monitor) Judge(at *facts.Moment) *Judge {
	m.generation++
	return &Judge{Moment: at, monitor: m, clock: m.detector.Attentive()}
}

// Clock returns the time on the attentive clock.
func (j *Judge) Clock() time.Duration { return j.clock }

// Grade says what a store may be given.
type Grade int

// The grades.
const (
	// Good stores may be given anything.
	Good Grade = iota
	// Busy stores keep their cells, and are given more with care.
	Busy
	// Avoid is for stores that are given nothing by choice. A failover takes one if it must.
	Avoid
	// Down stores are given nothing.
	Down
)

// Reason is one thing that can be held against a store.
type Reason uint16

// The reasons, the gravest first.
const (
	// Absent makes a store Down: it is dead, has stopped working, or has not been heard.
	Absent Reason = 1 << iota

	// These are the reasons to Avoid it.

	Unreadable // Its disk reads nothing back.
	NoRoom     // Its disk is into its reserve.
	Remote     // The controller cannot count on reaching it.
	BadLinks   // Its paths to several sites are late.
	Probation  // It has lately been down.
	Slow       // It has lately done far less than its peers, while its work waited.
	Crowded    // Many gateways are connecting to it.
	Leaving    // It is shutting down.
	Stalled    // Its oldest work has waited long.
	SetBack    // It has lately failed to exchange logs, alone or with several sites.

	// These make it Busy.

	Strained  // Its work waits long, or it sheds some while more waits.
	Shedding  // It refuses some requests, be it for a hot cell or a slow standby.
	Overtaxed // It has had no room for some time, while most stores keep up.
	Saturated // It has been strained within LoadWindow, or its machine nearly full, or it has lately been Overtaxed.
	Loaded    // It should take over only one cell at a time.
)

// Verdict is all that is held against a store.
type Verdict struct {
	reasons, repeated Reason
	// These say how long it has been Absent, had NoRoom, or shown that it is Slow, without a break.
	AbsentFor, NoRoomFor, SlowFor time.Duration
}

// Reason returns the gravest reason, or zero for a store that is Good.
func (v Verdict) Reason() Reason { return v.reasons & -v.reasons }

// Grade returns the grade that follows from Reason.
func (v Verdict) Grade() Grade {
	switch gravest := v.Reason(); {
	case gravest == 0:
		return Good
	case gravest >= Strained:
		return Busy
	case gravest > Absent:
		return Avoid
	}
	return Down
}

// Has reports whether any of the reasons holds, be it the gravest or not.
func (v Verdict) Has(reasons Reason) bool { return v.reasons&reasons != 0 }

// Repeats reports whether the store is on Probation, or Slow, and not for the first time.
func (v Verdict) Repeats(reason Reason) bool { return v.repeated&reason != 0 }

// Unreliable reports whether a pair with this store is likely to fail, or to be undone at once.
func (v Verdict) Unreliable() bool { return v.Has(Absent | Unreadable | Leaving | Stalled | SetBack) }

// Overworked reports whether the store is behind with the work that it has.
func (v Verdict) Overworked() bool { return v.Has(Slow | Strained) }

// Of returns the verdict on a store.
func (j *Judge) Of(heard *facts.Store) Verdict {
	s := j.store(heard.ID)
	if s.generation != j.generation {
		s.verdict, s.generation = j.sumUp(s), j.generation
	}
	return s.verdict
}

func (j *Judge) sumUp(s *store) Verdict {
	down := offenceDown.by(s)
	v := Verdict{AbsentFor: j.penalties.failingFor(down), SlowFor: s.ailingFor}
	if s.overfull {
		v.NoRoomFor = j.Now - s.overfullAt
	}
	if j.penalties.repeated(down) {
		v.repeated |= Probation
	}
	if j.penalties.repeated(offenceSlow.by(s)) {
		v.repeated |= Slow
	}
	note := func(r Reason, holds bool) {
		if holds {
			v.reasons |= r
		}
	}
	note(Absent, !s.Up())
	note(Unreadable, s.beat.Unreadable)
	note(NoRoom, s.overfull)
	note(Remote, s.remote)
	note(BadLinks, j.badlyLinked(s))
	note(Probation, j.penalties.inForce(down) && !s.lagging)
	note(Slow, s.slow)
	note(Crowded, s.beat.Crowded)
	note(Leaving, s.beat.Leaving)
	note(Stalled, !s.calm() || s.diskLags)
	note(SetBack, j.atFault(s))
	note(Strained, s.strained)
	note(Shedding, s.Up() && s.beat.Load.Shedding)
	note(Overtaxed, s.overtaxed)
	note(Saturated, j.clock < s.saturatedUntil || j.penalties.inForce(offenceOvertaxed.by(s)))
	note(Loaded, s.loaded())
	return v
}

// Describe words a reason to Avoid a store, as a clause to follow its name, and gives any remedy.
func (j *Judge) Describe(heard *facts.Store, why Reason) (clause, remedy string) {
	s := j.store(heard.ID)
	drain := ", or run `cellgate store drain " + s.Name + "`"
	switch why {
	case Unreadable:
		return "whose disk cannot be read", "mend its disk" + drain
	case NoRoom:
		return "whose disk has no room for it", "free some of its disk" + drain
	case Remote, BadLinks:
		return "whose links to other sites are failing", "mend its links" + drain
	case Probation:
		return fmt.Sprint("which must stay up for another ", j.penalties.left(offenceDown.by(s)).Round(time.Second)), ""
	case Slow:
		return fmt.Sprint("which was slow and must be well for another ", j.penalties.left(offenceSlow.by(s)).Round(time.Second)),
			"if its machine is well again, restart the store to end the wait"
	case Crowded:
		return "to which many gateways are connecting", ""
	case Leaving:
		return "which is shutting down", ""
	case Stalled:
		return fmt.Sprint("whose work has waited for ", s.beat.Stall.Round(time.Second)), ""
	case SetBack:
		return "which has lately failed to exchange a cell's log with other stores", ""
	}
	return "which is " + string(s.Health), ""
}

// Link is the verdict on the way between two stores. The zero Link is sound.
type Link struct {
	// Cut says that one's site does not hear the other's, and Probation that this is or has lately been so.
	Cut, Probation bool
	// Failing says that the two have lately failed together, or that others have between their sites.
	Failing bool
	// Unlinked says that the two have no connection, by their own word.
	Unlinked bool
}

// Between returns the verdict on the link between two stores.
func (j *Judge) Between(x, y *facts.Store) Link {
	a, b := j.store(x.ID), j.store(y.ID)
	return Link{j.cut(x.Site, y.Site), j.penalties.inForce(cutBetween(x.Site, y.Site)), j.apart(a, b), j.unlinked(a, b)}
}

// DescribeLink words what is held against the link between two stores, to follow its name.
func (j *Judge) DescribeLink(x, y *facts.Store) string {
	switch link := j.Between(x, y); {
	case link.Cut:
		return "is cut"
	case link.Probation && !link.Failing:
		return fmt.Sprint("is back, and must stay up for another ", j.penalties.left(cutBetween(x.Site, y.Site)).Round(time.Second))
	}
	return "has lately failed to carry a cell's log"
}

// Gauges is what a store has measured of its machine.
type Gauges struct {
	// Busy is the share of its Cores that the store used in the last second.
	Busy, Cores float64
	// NearFull says that the whole machine has little time to spare.
	NearFull bool
	// AtEase says that it has time to spare, and that the store has kept up for a second.
	AtEase bool
	// Paired says that the store was in some cell's pair meanwhile.
	Paired bool
	// Room is what more copies may take of its disk.
	Room uint64
	// Wait is how long its replication has usually waited in the last few seconds.
	Wait time.Duration
	// MachineBusy is like Busy, with the kernel's and other processes' work.
	MachineBusy float64
}

// Gauges returns a store's.
func (j *Judge) Gauges(heard *facts.Store) Gauges {
	s := j.store(heard.ID)
	return Gauges{s.busy(), float64(s.cores), s.busyPercent >= nearFullPercent, s.atEase, s.beat.Paired, s.room(), s.queue.usual, float64(s.busyPercent) / 100}
}

// SiteDead reports whether a majority of members hear nothing from a site.
func (j *Judge) SiteDead(site cell.Site) bool { return j.detector.SiteDead(site) }

// Storm reports whether more stores are overloaded than moves could relieve.
func (j *Judge) Storm() bool { return j.storm }
