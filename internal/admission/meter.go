package admission

import (
	"math"
	"time"
)

// A path's rate looks about rateTime back. A store's rates look servedTime back, or quickTime while they change.
const rateTime, servedTime, quickTime = 300 * time.Millisecond, 500 * time.Millisecond, 150 * time.Millisecond

// usualTime is how far back a path looks for its usual rate.
const usualTime = 4 * time.Second

// interval is a time over which something has been counted. It moves rates towards what it saw.
type interval struct{ kept, perCount float64 }

func intervalOf(length, memory time.Duration) interval {
	length = max(length, time.Microsecond)
	kept := math.Exp(-float64(length) / float64(memory))
	return interval{kept, (1 - kept) / length.Seconds()}
}

// smooth returns a rate, in counts a second, after the interval.
func (i interval) smooth(rate, count float64) float64 {
	const negligible = 0.01
	rate = rate*i.kept + count*i.perCount
	if rate < negligible {
		return 0
	}
	return rate
}

// meter is a rate, and the count since it was last brought up to date.
type meter struct{ rate, count float64 }

func (m *meter) step(i interval) { m.rate, m.count = i.smooth(m.rate, m.count), 0 }
