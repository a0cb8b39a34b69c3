package failover

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate/internal/controller/failover/detect"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// This file tells a slow store from a busy one. Both are strained: their work
// waits, or they shed it. But a busy store gets more done than the calm ones do,
// so its cells would strain any other store too. A slow one gets less done.

const (
	weighEvery = 50 * time.Millisecond
	// A store is strained if it sheds while work waits for sheddingWait: a level
	// alone may have outlived its cause. Without shedding it takes longWait, and
	// stallFactor times the median store's wait.
	sheddingWait, longWait = 25 * time.Millisecond, 200 * time.Millisecond
	// A store lags if it gets under lagShare of the work done that a quarter of the
	// calm stores do, or of the CPU time that half of them get. The margin is for
	// stores that are all near their limit, of which one must be the first to reach it.
	// One that does busyFactor times that work never lags: its processor may be fast.
	lagShare = 0.8
	// Once the median store uses fullShare of its cores, the others have no room for all of a
	// store's cells. They get them only if it is under fullLagShare. The planner moves a few otherwise.
	fullShare, fullLagShare = 0.3, 0.4
	// slowAfter is how long a store must be strained and lag. It outlasts what a
	// pause leaves behind. Other time counts against it, at half the rate.
	slowAfter = 1500 * time.Millisecond
	// warmUp is the time after a home opens in which it may be loading accounts.
	warmUp = 2 * time.Second
	// No store is found slow while over one in troubledShare is in trouble, or
	// while one in slowShare is slow already. Each allows for one store at least.
	troubledShare, slowShare = 8, 10
	// troubleMemory makes stores that are strained by turns count together.
	troubleMemory = time.Second
	// A store is saturated while it is strained or its machine is saturatedPercent busy,
	// and for as long afterwards as it takes to measure load.
	saturatedPercent, saturatedMemory = 70, windowSamples * sampleEvery
	// slowProbation stretches a Trust's times. A store without cells shows little of
	// its health, and each try that fails makes callers wait again.
	slowProbation = 8
	// clockDrift: a store's clock and a member's part by less than one in so many.
	clockDrift = 1000
	// Lateness that lasts fades by a factor of e in each lateMemory. It is more
	// likely a longer way, or a clock that stood still, than a queue.
	lateMemory = 30 * time.Second
)

// slowness is what a member makes of a store's Loads. Its times are on the
// attentive clock, but for those that hear notes.
type slowness struct {
	// transit is the least that a beat has taken, plus the difference between the
	// clocks, and late is how much longer the latest took.
	transit, late time.Duration
	// warmAt is warmUp after the store last opened a cell as its home.
	warmAt time.Duration

	strained                      bool
	troubledUntil, saturatedUntil time.Duration
	// evidence runs from zero to slowAfter. ailing is set at the top and cleared at
	// the bottom, and slow lasts on through the probation that follows.
	evidence     time.Duration
	ailing, slow bool
	ailingFor    time.Duration
	recovery     detect.Trust
}

// timeBeat sees the queues outside the store's process, which the store cannot.
func (s *store) timeBeat(now time.Duration, b *msg.Beat) {
	took, passed := now-b.Load.At, now-s.beatAt
	faded := time.Duration(float64(s.late) * passed.Seconds() / lateMemory.Seconds())
	s.transit += passed/clockDrift + faded
	if s.seq == 0 || took < s.transit {
		s.transit = took
	}
	s.late = took - s.transit
}

func (s *store) wait() time.Duration { return max(s.beat.Load.Wait, s.late) }

// slowFor returns how much longer a slow store must be well.
func (s *store) slowFor(clock time.Duration) time.Duration {
	return slowProbation * s.recovery.Wait(clock/slowProbation)
}

// relapsed reports whether the store has been found slow again since it got its cells back.
func (s *store) relapsed(clock time.Duration) bool { return s.recovery.Flaps(clock/slowProbation) > 1 }

// weighStores brings the verdicts of slowness up to date.
func (b *Coordinator) weighStores(now time.Duration) {
	clock := b.detector.Attentive()
	passed := clock - b.weighedAt
	if passed < weighEvery {
		return
	}
	b.weighedAt = clock
	f := b.survey(clock)
	for _, s := range b.stores {
		suspect := s.slow || s.beat.Paired && now >= s.warmAt && f.troubled <= max(f.paired/troubledShare, 1) && f.lags(s)
		if s.strained && suspect {
			s.evidence = min(s.evidence+passed, slowAfter)
		} else {
			s.evidence = max(s.evidence-passed/2, 0)
		}
		switch {
		case s.evidence == 0:
			s.ailing = false
		case s.evidence < slowAfter:
		case s.slow:
			s.ailing = true
		case f.slow < max(f.up/slowShare, 1):
			s.ailing = true
			f.slow++
		}
		s.ailingFor += passed
		if !s.ailing {
			s.ailingFor = 0
		}
		s.recovery.Set(clock/slowProbation, s.ailing)
		s.slow = s.slowFor(clock) > 0
	}
}

// field is the stores that are up, taken together.
type field struct {
	// Only stores that are in a pair, and not slow, count as paired or troubled.
	up, slow, paired, troubled int
	// These are sorted, and come from the paired stores that are not troubled.
	busy []float64
	work []uint64
	cpu  []time.Duration
}

// survey also says which stores are strained or saturated.
func (b *Coordinator) survey(clock time.Duration) (f field) {
	waits := []time.Duration{0}
	for _, s := range b.stores {
		if s.up() {
			waits = append(waits, s.wait())
		}
	}
	slices.Sort(waits)
	long := max(longWait, stallFactor*waits[len(waits)/2])
	for _, s := range b.stores {
		s.strained = s.up() && (s.wait() >= long || s.beat.Load.Shedding && s.wait() >= sheddingWait)
		if !s.up() {
			continue
		}
		f.up++
		if s.strained || s.beat.Crowded {
			s.troubledUntil = clock + troubleMemory
		}
		if s.strained || s.busyPercent >= saturatedPercent {
			s.saturatedUntil = clock + saturatedMemory
		}
		switch {
		case s.slow:
			f.slow++
		case !s.beat.Paired:
		case clock < s.troubledUntil:
			f.paired, f.troubled = f.paired+1, f.troubled+1
		default:
			f.paired++
			f.busy = append(f.busy, s.busy())
			f.work, f.cpu = append(f.work, s.beat.Load.Work), append(f.cpu, s.beat.Load.CPU)
		}
	}
	slices.Sort(f.work)
	slices.Sort(f.cpu)
	slices.Sort(f.busy)
	return f
}

// lags looks at the work done for a processor that is slow, and at the CPU time for
// one that is taken away: a starved store can refuse more than a calm one answers.
func (f *field) lags(s *store) bool {
	if len(f.work) < 2 {
		return false
	}
	last, own := len(f.work)-1, &s.beat.Load
	work, cpu := float64(f.work[last*3/4]), float64(f.cpu[last/2])
	share := lagShare
	if f.busy[last/2] >= fullShare {
		share = fullLagShare
	}
	return float64(own.Work) < share*work || float64(own.CPU) < share*cpu && float64(own.Work) < busyFactor*work
}
