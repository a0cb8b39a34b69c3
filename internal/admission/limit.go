package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// Step is how often a limit moves.
	Step = 50 * time.Millisecond
	// Target is the standing wait that a limit steers to. It is twice the longest
	// time for which a node gathers its work, so gathering never passes for a queue.
	Target = 20 * time.Millisecond
	// A limit gains this part in a step with no wait, and loses maxCut at most.
	gain, maxCut = 0.05, 0.15
	// leastShare is the part of the senders' mean rate below which it is not cut for the first second. After that it is half as much.
	leastShare = 0.8
	// leastQueue is the fewest waiting requests, by Little's law, that make a queue. Fewer are only late.
	leastQueue = 8
	// pauses is how many of its pauses a node must be idle for, before its limits grow faster.
	pauses = 10
	// headroom is how many times its present rate a sender may have on its way.
	headroom = 2
	// meterTime is about how far back a rate looks.
	meterTime = 250 * time.Millisecond
)

// meter measures a rate, for each second.
type meter struct {
	value float64
	at    time.Duration
}

func (m *meter) add(now time.Duration, n float64) float64 {
	if now > m.at {
		m.value, m.at = m.value*math.Exp(-float64(now-m.at)/float64(meterTime)), now
	}
	m.value += n / meterTime.Seconds()
	return m.value
}

func (m *meter) rate(now time.Duration) float64 { return m.add(now, 0) }

// limit is the rate that each sender is granted, or zero for no limit.
type limit struct {
	rate   float64
	served meter
	// busiest is at least the rate of any sender that was served in this step.
	busiest float64
	// idle is how long the wait has been under half of the target, and over how long above the target.
	idle, over time.Duration
	// held is how far it is from being lifted, from 0 to under 1.
	held float64
}

// step is the control law.
func (l *limit) step(now, wait, pause time.Duration, senders int) {
	served := l.served.rate(now)
	// A limit begins at the present rate, which says nothing of the capacity unless requests are queued.
	if l.rate == 0 && served*wait.Seconds() < leastQueue {
		wait = 0
	}
	most := min(cmp.Or(l.busiest, served), served)
	l.busiest, l.idle = 0, l.idle+Step
	if wait > Target/2 {
		l.idle = 0
	}
	l.over += Step
	if wait <= Target {
		l.over = 0
	}
	// A wait must be seen twice, so that a stall alone limits nobody.
	if l.rate == 0 && l.over <= Step {
		return
	}
	if wait > Target {
		l.rate = min(cmp.Or(l.rate, most), headroom*most)
	}
	// Capacity that stays unused is claimed ever faster. Between its pauses, a full host only seems to have some.
	l.rate *= 1 + max(gain*(1-float64(wait)/float64(Target)), -maxCut)*max(float64(l.idle)/float64(headroom*Step+pauses*pause), 1)
	// A backlog takes time to drain, and meanwhile the rate served is the capacity. Far less
	// than a share of that would leave the node idle afterwards, with its senders resting.
	floor := leastShare * served / float64(max(senders, 1))
	if l.over >= memory {
		floor /= 2
	}
	l.rate = max(l.rate, floor, leastRate)
	lifted := headroom * headroom * max(most, leastRate)
	l.held = 1 - min(l.rate/lifted, 1-gain)
	if wait <= Target && l.rate > lifted {
		l.rate, l.held = 0, 0
	}
}

// leastRate keeps every sender in touch.
const leastRate = 1 / float64(longestRest/time.Second)

func (l *limit) grant() msg.Rate { return msg.Rate(l.rate * msg.PerSecond) }
