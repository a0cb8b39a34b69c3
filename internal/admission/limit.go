package admission

import (
	"cmp"
	"math"
	"time"

	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// Step is how often a limit moves.
	Step = 50 * time.Millisecond
	// Target is the standing wait that a limit steers to. It is over twice the longest
	// time for which a node gathers its work, so gathering never passes for a queue.
	Target = 25 * time.Millisecond
	// A limit gains this part in a step with no wait, and loses maxCut at most.
	gain, maxCut = 0.05, 0.15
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
	rate float64
	// idle counts the steps in a row that have had no wait at all.
	idle float64
}

// step is the control law. most is at least the busiest sender's rate, and mean at most the senders' mean.
func (l *limit) step(wait time.Duration, most, mean float64) {
	switch {
	case l.rate == 0 && wait <= Target:
		return
	case l.rate == 0 || wait > Target:
		l.rate = min(cmp.Or(l.rate, most), headroom*most)
	}
	change := max(gain*(1-float64(wait)/float64(Target)), -maxCut)
	if l.idle++; wait > 0 {
		l.idle = 0
	}
	// Capacity that stays unused is claimed ever faster.
	change *= max(l.idle*Step.Seconds()/meterTime.Seconds(), 1)
	// While a backlog drains, the rate served is the capacity, and far less than a share of that would be too little.
	l.rate = max(l.rate*(1+change), mean/headroom, leastRate)
	if wait < Target && l.rate > headroom*headroom*most {
		*l = limit{}
	}
}

// leastRate keeps every sender in touch.
const leastRate = 1 / float64(longestRest/time.Second)

func (l *limit) grant() msg.Rate { return msg.Rate(l.rate * msg.PerSecond) }
