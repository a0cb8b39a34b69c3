package store

import (
	"sync/atomic"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/store/replica"
)

// About half of a transfer's cost comes after its payer has the answer: the credit, and its settlement. A store
// under pressure borrows that half to get callers through a failover or a slow moment. See journal/postponing.md.

const (
	// Under pressure, transfers fall behind while it takes over lateAnswer to answer a write, and otherwise catch up.
	lateAnswer = 300 * time.Millisecond
	// They fall behind by as many as the store usually takes in maxPostponement, but for no longer than slumpPostponement.
	// In a failover the bound is maxPostponement and failoverPostponement together.
	slumpPostponement                     = 2 * time.Second
	maxPostponement, failoverPostponement = 1500 * time.Millisecond, time.Second
	// Planned moves never have failoverCells of a store's cells moving at once.
	failoverCells = 8
	// The requests that a change of epoch has sent back take failoverWake to come again.
	failoverWake = 150 * time.Millisecond
)

// postponer decides the store's replica.Postponement. The zero value postpones nothing.
type postponer struct {
	age atomic.Int64
	all atomic.Bool
	// These belong to the caller of step.
	steppedAt, failoverUntil time.Duration
}

// step is given how many of the store's cells are moving, and how its writes are getting on.
func (p *postponer) step(now time.Duration, pressure admission.Pressure, moving int, writes admission.Pace) {
	// What is bounded is the number that wait. Under a bound on their age, a surge's first rush would come due
	// as fast as it was taken, and leave callers next to nothing.
	limit := time.Duration(min(float64(maxPostponement)/writes.Rush, float64(slumpPostponement)))
	age, passed, all := time.Duration(p.age.Load()), now-p.steppedAt, false
	calm := pressure == admission.Calm
	if moving >= failoverCells && !calm {
		p.failoverUntil = now + failoverWake
	}
	switch {
	case now < p.failoverUntil:
		age = min(age+passed, maxPostponement+failoverPostponement)
		all = age < maxPostponement+failoverPostponement
	case writes.Overloaded: // Catching up would fall on the other stores, which are as full.
		age = max(age, min(age+passed, limit))
	case calm || writes.AnswerTime == 0:
		age -= 2 * passed
	case writes.AnswerTime > lateAnswer && age <= limit:
		age = min(age+passed, limit)
	default:
		age -= passed / 4
	}
	p.steppedAt = now
	p.age.Store(int64(max(age, 0)))
	p.all.Store(all)
}

func (p *postponer) get() replica.Postponement {
	return replica.Postponement{Age: time.Duration(p.age.Load()), All: p.all.Load()}
}
