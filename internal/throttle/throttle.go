// Package throttle is what stores and gateways must agree on under overload: a
// Level gives each request its chance of being sent, and a Board spreads the levels.
// It is pure.
package throttle

import (
	"math"
	"math/bits"
	"time"
)

// Level says how hard a cell is throttled. At zero every request is sent.
type Level uint8

// Odds is one over a request's chance of being sent, on Level's scale.
type Odds uint8

// Class ranks a request by the time that it can spend in queues.
type Class uint8

const (
	// Halving is the rise in a Level that halves a chance.
	Halving = 8
	// MaxLevel leaves the most patient callers one chance in 2,000.
	MaxLevel Level = math.MaxUint8

	// Class 0 has under leastTime. Each later one has twice the time and eight
	// times the chance, so a storm of short timeouts cannot crowd out those who wait.
	// The top class has a second or more.
	Classes   = 8
	leastTime = 16 * time.Millisecond
	classStep = 3 * Halving
	// Patient is the highest level that holds back no patient caller: one with half a second or more.
	Patient Level = (Classes - 2) * classStep
)

// ClassOf ranks a request. A write has two round trips to make, and so half the time for each.
func ClassOf(left time.Duration, write bool) Class {
	if write {
		left /= 2
	}
	return Class(min(bits.Len64(uint64(max(left, 0)/leastTime)), Classes-1))
}

// ForDelay returns the level that holds back those who have under about four times the delay.
func ForDelay(delay time.Duration) Level {
	return Level(min(max(classStep*math.Log2(4*float64(delay)/float64(leastTime)), 0), float64(MaxLevel)))
}

// Less lowers a level, to zero at the least.
func (l Level) Less(by int) Level { return Level(max(int(l)-by, 0)) }

// Against returns the odds that the level sets against a class.
func (l Level) Against(c Class) Odds { return Odds(l.Less(classStep * int(c))) }

// Weight is how many requests were offered for each one sent at these odds.
func (o Odds) Weight() float64 { return weights[o] }

var weights = func() (w [math.MaxUint8 + 1]float64) {
	for o := range w {
		w[o] = math.Exp2(float64(o) / Halving)
	}
	return w
}()
