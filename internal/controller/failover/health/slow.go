package health

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file tells a slow store from a full one. Both are strained: their work waits, or they
// shed it. A full one is working about as hard as the others, so a failover of all its cells would
// only fill them too, and the planner relieves it of a few. A slow one is hardly working at all.

const (
	weighEvery = 50 * time.Millisecond
	// A store is strained if it sheds while work waits for sheddingWait: a level
	// alone may have outlived its cause. Without shedding it takes longWait, and
	// stallFactor times the median store's wait.
	sheddingWait, longWait = 25 * time.Millisecond, 200 * time.Millisecond
	// A strained store is feeble at cpuShare of the median calm store's CPU time, or at workShare of
	// its work. Work has the wider margin, as it also depends on which cells a store has.
	cpuShare, workShare = 0.5, 0.25
	// slowAfter is how long a store must be strained and feeble, or out of room. It outlasts what a pause
	// leaves behind, and one reading of a machine's load.
	slowAfter = 1500 * time.Millisecond
	// warmUp is the time after a home opens in which it may be loading accounts.
	warmUp = 2 * time.Second
	// No store is found slow while over one in troubledShare is in trouble, or
	// while one in slowShare is slow and still in trouble. Each allows for one store at least. Neither
	// holds for a store that is starved, which is no doing of load that has moved.
	troubledShare, slowShare = 8, 10
	// troubleMemory makes stores that are strained by turns count together.
	troubleMemory = time.Second
	// A store is saturated while it is strained or its machine is saturatedPercent busy,
	// and for as long afterwards as it takes to measure load.
	saturatedPercent, saturatedMemory = 70, LoadWindow
	// clockDrift: a store's clock and a member's usually part by less than one in so many. The guarantees allow
	// one in worstDrift, and chrony comes near that while it corrects the time.
	clockDrift, worstDrift = 1000, 10
	// Lateness that lasts fades by a factor of e in each lateMemory. It is more
	// likely a longer way, or a clock that stood still, than a queue.
	lateMemory = 30 * time.Second
)

// slowness is what a member makes of a store's Loads. Its times are on the
// attentive clock, but for those that hear notes.
type slowness struct {
	// transit is how long the latest beat took, plus the difference between the clocks. late is how much of that
	// is put down to a queue, and sudden how much came on faster than clocks can part.
	transit, late, sudden time.Duration
	// mostLate bounds late. Only sudden raises it, so a slow clock adds nothing, and it falls as the queue drains.
	mostLate time.Duration
	// warmAt is warmUp after the store last opened a cell as its home.
	warmAt time.Duration

	strained                      bool
	troubledUntil, saturatedUntil time.Duration
	// ailing says that the evidence is proven, and slow lasts on through the probation that follows.
	evidence     evidence
	ailing, slow bool
	ailingFor    time.Duration
}

// timeBeat sees the queues outside the store's process, which the store cannot.
func (s *store) timeBeat(now time.Duration, b *msg.Beat) {
	took, passed := now-b.Load.At, now-s.beatAt
	rise := took - s.transit
	s.transit = took
	if s.beat.Seq == 0 {
		return
	}
	faded := passed/clockDrift + time.Duration(float64(s.late)*passed.Seconds()/lateMemory.Seconds())
	late := max(s.late+rise-faded, 0)
	s.sudden = min(max(s.sudden+rise-passed/worstDrift, 0), late)
	s.mostLate = max(min(s.mostLate-faded, 2*late), s.sudden)
	s.late = min(late, s.mostLate)
}

// wait leaves out the time for which this member may have left a beat unread.
func (s *store) wait() time.Duration { return max(s.beat.Load.Wait, s.late-detect.CalmTick) }

// weighStores brings the verdicts of slowness up to date.
func (m *Monitor) weighStores(now time.Duration) {
	clock := m.detector.Attentive()
	passed := clock - m.weighedAt
	if passed < weighEvery {
		return
	}
	m.weighedAt = clock
	f := m.survey(clock)
	m.storm = f.overloaded > max(f.up/troubledShare, 1)
	for _, s := range m.stores {
		starved := f.starved(s)
		suspect := s.slow || s.beat.Paired && now >= s.warmAt && (starved || f.troubled <= max(f.paired/troubledShare, 1) && f.feeble(s))
		if s.strained && suspect {
			s.evidence.fill(passed, slowAfter)
		} else {
			s.evidence.drain(passed)
		}
		s.ailing = s.evidence.proven && (s.slow || starved || f.slow < max(f.up/slowShare, 1))
		if s.ailing && !s.slow {
			f.slow++
		}
		s.ailingFor += passed
		if !s.ailing {
			s.ailingFor = 0
		}
		m.penalties.set(offenceSlow.by(s), s.ailing)
		s.slow = m.penalties.inForce(offenceSlow.by(s))
	}
	m.weighRoom(now, clock, passed, &f)
}

// field is the stores that are up, taken together.
type field struct {
	// Only stores that are in a pair, and not slow, count as paired or troubled.
	up, slow, paired, troubled int
	// overloaded counts those that shed or are strained at this moment.
	overloaded int
	// These are sorted, and come from the paired stores that are not troubled.
	work []uint64
	cpu  []time.Duration
	busy []uint32
}

// survey also says which stores are strained or saturated.
func (m *Monitor) survey(clock time.Duration) (f field) {
	waits := []time.Duration{0}
	for _, s := range m.stores {
		if s.Up() {
			waits = append(waits, s.wait())
		}
	}
	slices.Sort(waits)
	long := max(longWait, stallFactor*waits[len(waits)/2])
	for _, s := range m.stores {
		s.strained = s.Up() && (s.wait() >= long || s.beat.Load.Shedding && s.wait() >= sheddingWait)
		if !s.Up() {
			continue
		}
		f.up++
		if s.strained || s.beat.Load.Shedding {
			f.overloaded++
		}
		if s.strained || s.beat.Crowded {
			s.troubledUntil = clock + troubleMemory
		}
		if s.strained || s.busyPercent >= saturatedPercent {
			s.saturatedUntil = clock + saturatedMemory
		}
		switch {
		case s.slow && (s.ailing || clock < s.troubledUntil):
			f.slow++
		case s.slow || !s.beat.Paired:
		case clock < s.troubledUntil:
			f.paired, f.troubled = f.paired+1, f.troubled+1
		default:
			f.paired++
			f.work, f.cpu = append(f.work, s.beat.Load.Work), append(f.cpu, s.beat.Load.CPU)
			f.busy = append(f.busy, s.busyPercent)
		}
	}
	slices.Sort(f.work)
	slices.Sort(f.cpu)
	slices.Sort(f.busy)
	return f
}

// feeble looks at the CPU time for a processor that is taken away, and at the work done for one
// that gets nowhere. A store that does busyFactor times the usual work has a fast processor, or a hot cell.
//
// On a small host, packets take the core before the store does, so a full one also shows little CPU time.
// But it does about as much as the median machine would if that were full, and a starved one far less.
// That cannot be asked of one that mostly follows, since the homes decide how much it does.
func (f *field) feeble(s *store) bool {
	if len(f.work) < 2 {
		return false
	}
	median := (len(f.work) - 1) / 2
	work, cpu := float64(s.beat.Load.Work)/float64(max(f.work[median], 1)), float64(s.beat.Load.CPU)/float64(max(f.cpu[median], 1))
	ofFull := work * float64(f.busy[median]) / 100
	return work <= workShare || cpu <= cpuShare && work < busyFactor && (ofFull <= cpuShare || s.mostlyFollows())
}

// starved reports whether a store's work waits long while it gets next to no CPU time, and most stores are well.
func (f *field) starved(s *store) bool {
	return 2*len(f.cpu) > f.paired && s.wait() >= longWait && float64(s.beat.Load.CPU) <= workShare*float64(f.cpu[(len(f.cpu)-1)/2]) && f.feeble(s)
}

// mostlyFollows reports whether the store is home to under half the usual third of its copies.
// To leave it costs the others little: the spares that take its place are sent those entries already.
func (s *store) mostlyFollows() bool {
	var homes, copies int
	for id := range cell.Count {
		if s.HasCopy(cell.ID(id)) {
			copies++
		}
		if s.Report(cell.ID(id)).Home != nil {
			homes++
		}
	}
	return 6*homes < copies
}
