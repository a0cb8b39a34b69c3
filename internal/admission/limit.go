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
	// A limit of under steadyRate moves more slowly, as its senders take that much longer to hear of it.
	steadyRate = 7
	// overshoot is how far a limit may stay above the busiest sender's rate while there is a queue.
	overshoot = 1.2
	// leastQueue is the fewest waiting requests, by Little's law, that make a queue. Fewer are only late.
	leastQueue = 8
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
	// delivered is the rate served over about the second before at.
	delivered float64
	at        time.Duration
	// busiest is at least the rate of any sender that was served in this step.
	busiest float64
	// idle is how long the wait has been under half of the target, and over how long above the target.
	idle, over time.Duration
	// held is how far it is from being lifted, from 0 to under 1.
	held float64
	// full says that the next hop has a limit, so that even a few waiting requests are a queue.
	full bool
}

// step is the control law. A wait over Target counts once it has lasted for standing.
func (l *limit) step(now, wait, standing time.Duration, senders int) {
	served, gap := l.served.rate(now), now-l.at
	l.delivered, l.at = served+(l.delivered-served)*math.Exp(-float64(gap)/float64(memory)), now
	busiest := min(cmp.Or(l.busiest, served), served)
	// A limit begins at the present rate, which says nothing of the capacity unless requests are queued.
	if l.rate == 0 && !l.full && served*wait.Seconds() < leastQueue {
		wait = 0
	}
	// A wait must be seen twice, so that a stall alone limits nobody.
	l.busiest, l.idle, l.over = 0, l.idle+Step, l.over+max(min(gap, standing-Step), Step)
	if wait > Target/2 {
		l.idle = 0
	}
	if wait <= Target {
		l.over = 0
	}
	if l.over < standing && (l.rate == 0 || wait > Target) {
		return
	}
	change := min(l.rate/steadyRate, 1) * max(gain*(1-float64(wait)/float64(Target)), -maxCut)
	if wait > Target {
		// A window of what the node delivers holds little more than the round trip, so no smaller one is needed.
		share := max(served, l.delivered) / float64(max(senders, 1))
		// The busiest sender's meter is a request or two high.
		was := cmp.Or(l.rate, max(busiest-headroom/meterTime.Seconds(), share))
		l.rate = max(min(was, overshoot*busiest)*(1+change), min(was, share), leastRate)
	} else {
		// Capacity that stays unused is claimed ever faster.
		l.rate *= 1 + change*max(float64(l.idle)/float64(standing), 1)
	}
	lifted := headroom * headroom * max(busiest, leastRate)
	l.held = 1 - min(l.rate/lifted, 1-gain)
	if wait <= Target && l.rate > lifted {
		l.rate, l.held = 0, 0
	}
}

// leastRate keeps every sender in touch.
const leastRate = 1 / float64(longestRest/time.Second)

func (l *limit) grant() msg.Rate { return msg.Rate(l.rate * msg.PerSecond) }
