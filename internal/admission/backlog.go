package admission

import (
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

const (
	// DefaultPatience is how long a caller is counted on to wait, unless it declares a timeout.
	DefaultPatience = time.Second
	// A far write needs travelTime of that for its way. No caller is counted as having less than leastPatience.
	travelTime, leastPatience = 190 * time.Millisecond, 250 * time.Millisecond
	// capacityTime is how far back a queue looks for what it can serve.
	capacityTime = time.Second
)

// burstShare is the part of its callers' patience that a burst may take to serve.
const burstShare = 0.6

// A load that has been surgeFactor times the capacity for surgeTime is allowed half as much.
const surgeFactor, surgeTime = 2.2, 300 * time.Millisecond

// A growing queue has outlasted its callers, whatever their patience was taken to be, once returnedShare of what comes is their next tries.
const returnedShare = 0.1

// backlog tells an overload from a burst. In an overload the queue holds more than its callers will wait for, and is
// growing. What a pause or a failover releases may be as much, but shrinks.
type backlog struct {
	served meter
	// came is the cost that has arrived in this step, and haste the sum of each cost over its patience.
	came, haste float64
	// returned is the part of came whose callers had given up on an earlier try.
	returned float64
	// overflowed says that a queue has had no room in this step.
	overflowed bool
	// The queue has stood for so many steps. Since the first ended, so much time has passed, in which it
	// has served worked, and growth more than that has come.
	steps          int
	stood          time.Duration
	worked, growth float64
	surged         time.Duration
}

func (b *backlog) arrived(r *msg.Request) {
	cost, patience := float64(charge(r.Cost)), DefaultPatience
	if r.Patience > 0 {
		patience = min(max(r.Patience, leastPatience), msg.PatientTimeout)
	}
	b.came, b.haste = b.came+cost, b.haste+cost/patience.Seconds()
}

// step ends a step, after which so much cost is queued. What leaves the queue is answered so much later.
// It reports whether that is an overload.
func (b *backlog) step(length time.Duration, queued int, later time.Duration, stood bool) (overload bool) {
	b.steps++
	if !stood {
		b.steps, b.stood, b.worked, b.growth = 0, 0, 0, 0
	} else if b.steps > 1 {
		b.stood, b.worked, b.growth = b.stood+length, b.worked+b.served.count, max(b.growth+b.came-b.served.count, 0)
	}
	b.served.step(intervalOf(length, capacityTime))
	capacity := max(b.served.rate, b.worked/max(b.stood, step).Seconds())
	if b.came > surgeFactor*capacity*length.Seconds() {
		b.surged += min(length, surgeTime/2)
	} else {
		b.surged = 0
	}
	if b.growth > 0 && b.came > 0 {
		patience := b.came / b.haste
		rest := max(travelTime, travelTime/2+later).Seconds()
		burst := capacity * min(burstShare*patience, max(patience-rest, patience/5))
		if b.surged >= surgeTime {
			burst /= 2
		}
		overload = b.overflowed || b.returned > returnedShare*b.came || float64(queued) > burst && b.growth > burst/3
	}
	b.came, b.haste, b.returned, b.overflowed = 0, 0, 0, false
	return overload
}
