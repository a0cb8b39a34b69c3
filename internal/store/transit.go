package store

import (
	"time"

	"github.com/ferrowise/cellgate/internal/replica"
	"github.com/ferrowise/cellgate/internal/throttle"
)

const (
	// A gateway's usual transit is its shortest in the last floorLife or two, so a
	// delay that no throttling removes is taken to be the new distance.
	floorLife = 15 * time.Second
	// A transit that is off by restartJump is from a new process, with a new clock.
	restartJump = time.Minute
	// A delay may leap by mostLeap over what a queue could have grown to, and still be believed.
	mostLeap = 500 * time.Millisecond
	// A delays counts in steps of delayStep, up to maxDelay.
	delayStep, maxDelay = 4 * time.Millisecond, 4096 * time.Millisecond
	// A delay's growth goes growthStep of the way to what an interval showed, and is believed up to maxGrowth.
	growthStep, maxGrowth = 0.35, 0.8
	// Patient callers who lose a draw come back, so they are held back by what
	// a delay will be after foresight. Growth under noiseGrowth is left out.
	foresight, noiseGrowth = 2 * time.Second, 0.1
	// A stop counts for maxStop at most, and is forgotten over stopFading times its length.
	maxStop, stopFading = 50 * time.Millisecond, 20
	// floorEasing is the most that a floor falls in an interval. It is small, as
	// nothing shows how many writes it is keeping from a standby.
	floorEasing = throttle.Halving / 4
)

// transit follows how long one gateway's requests take to be read. The two clocks
// share no origin, so only the rise over the usual is known. It covers every queue
// on the way: in a tunnel, the kernel, a socket or the scheduler.
type transit struct {
	// least and earlier are the shortest until turnAt, and in the floorLife before.
	// They are in milliseconds, and wrap round.
	least, earlier uint32
	turnAt         time.Duration
}

// delay takes a request's stamp. The first from a gateway only sets its floor, and
// not even that if there is known to be a queue.
func (t *transit) delay(now time.Duration, sent uint32, queued bool) (_ time.Duration, known bool) {
	took := uint32(now.Milliseconds()) - sent
	over := func(floor uint32) time.Duration { return time.Duration(int32(took-floor)) * time.Millisecond }
	switch {
	case t.turnAt == 0 || over(t.least).Abs() > restartJump:
		if !queued {
			*t = transit{took, took, now + floorLife}
		}
		return 0, false
	case now >= t.turnAt:
		*t = transit{took, t.least, now + floorLife}
	case over(t.least) < 0:
		t.least = took
	}
	return max(over(t.least), over(t.earlier)), true
}

// delays counts an interval's requests by their delay.
type delays struct {
	counts [maxDelay / delayStep]int32
	total  int32
}

func (d *delays) add(delay time.Duration) {
	d.counts[min(int(delay/delayStep), len(d.counts)-1)]++
	d.total++
}

// shared is the delay that three quarters of the requests had. A stall, a slow
// gateway or a lossy link leaves more than the rest unharmed, and so does not count.
func (d *delays) shared() time.Duration {
	var seen int32
	for i, n := range d.counts {
		if seen += n; seen > d.total/4 {
			return time.Duration(i) * delayStep
		}
	}
	return 0
}

// sceptic passes on only the delays that could be a queue's, which grows no faster than time passes.
// A link that heals delivers seconds of one site's requests at once, while the others' had no wait.
type sceptic struct {
	// believed is the last delay that was passed on, and since the time that has passed.
	believed, since time.Duration
	// peak is the longest delay or stop of late.
	peak time.Duration
}

// weigh returns the delay of an interval that lasted for span.
func (s *sceptic) weigh(d *delays, span time.Duration) time.Duration {
	s.since += span
	if delay := d.shared(); d.total == 0 {
		s.believed = 0
	} else if delay <= s.peak+s.since+mostLeap {
		*s = sceptic{believed: delay, peak: max(delay, min(span, maxDelay), s.peak-s.since)}
	}
	return s.believed
}

// approach is the queue before the inboxes, which all of a store's work passes.
type approach struct {
	delay time.Duration
	// growth is how fast delay rises, in seconds a second.
	growth float64
	// inHost says that the kernel's round trips show it too.
	inHost bool
	// floor holds back the callers who cannot wait that long, whatever their cell.
	floor throttle.Level
	// stop is the longest that the process has lately stood still, as under a CPU quota.
	stop time.Duration
}

// noteTick takes the time since the last tick. Only one that was missed shows a stop.
func (a *approach) noteTick(gap time.Duration) {
	if a.stop = max(a.stop-gap/stopFading, 0); gap > 2*replica.TickInterval {
		a.stop = max(a.stop, min(gap, maxStop))
	}
}

func (a *approach) follow(arrivalDelay, hostDelay, span time.Duration) {
	delay := max(arrivalDelay, hostDelay)
	a.inHost = hostDelay > 0
	standing := min(delay, a.delay) > targetWait
	a.growth += growthStep * (min(max(float64(delay-a.delay)/float64(span), -1), 1) - a.growth)
	if a.delay, a.floor = delay, a.floor.Less(floorEasing); standing {
		a.floor = max(a.floor, throttle.ForDelay(a.queue()))
	}
}

// surge is how many requests enter the queue for each that leaves it. Those that
// leave show only its capacity, and the rest shows in the growth of their delay.
func (a *approach) surge() float64 { return 1 / (1 - min(a.growth, maxGrowth)) }

// queue is the wait of a request that enters now.
func (a *approach) queue() time.Duration { return scaled(a.delay, a.surge()) }

// pastFar is the part of it that counts for patient callers.
func (a *approach) pastFar() time.Duration { return max(a.queue()-farWait, 0) }

// forPatient is the queue that counts for patient callers who wait so long in the inbox. A store
// that runs in jerks needs a stop's worth at hand, or it is idle for some of the time that it has.
func (a *approach) forPatient(wait time.Duration) time.Duration {
	return a.pastFar() + max(wait-a.stop, 0)
}

// onlyStops reports whether stops account for the queue, as they leave one at any load.
func (a *approach) onlyStops(wait time.Duration) bool {
	return a.stop > 0 && !a.inHost && a.pastFar() == 0 && a.forPatient(wait) <= targetWait
}

// outlook is how much it may grow before a level has had its effect.
func (a *approach) outlook() time.Duration { return scaled(foresight, max(a.growth-noiseGrowth, 0)) }

func scaled(d time.Duration, by float64) time.Duration { return time.Duration(float64(d) * by) }
