package admission

import "time"

const (
	// While a higher class waits, a budget is this part of what its class is served, and so shrinks.
	yielding = 0.8
	// A budget would bring the queue to its target in steerTime.
	steerTime = 500 * time.Millisecond
	// targetWait is the work that a full store keeps queued, so that it is never short of any.
	targetWait = 40 * time.Millisecond
	// A queue may stand for slowSpell steps before its budget is cut.
	slowSpell = 2
	// A budget grows by this part for each step since its queues last stood.
	growth = 0.02
)

// valve keeps a budget: the cost that gateways are to send in a second, in all or of one class.
type valve struct {
	// budget is zero if there is no limit.
	budget float64
	served meter
	// queued is the cost that the last turns left waiting. In each of the last drySteps every queue has run dry, and in each
	// of the last stoodSteps one has not.
	queued, drySteps, stoodSteps int
}

// note ends a step, in which a queue has stood or none has.
func (v *valve) note(queued int, stood bool) {
	v.queued = queued
	if stood {
		v.drySteps, v.stoodSteps = 0, v.stoodSteps+1
	} else {
		v.drySteps, v.stoodSteps = v.drySteps+1, 0
	}
}

// steer moves the budget, and ends it once it is well above what is asked for.
func (v *valve) steer(asked float64) {
	served := v.served.rate
	queued := min(float64(v.queued), served*shortWait.Seconds()/2) // Much of a longer queue is refused.
	enough := served + (served*targetWait.Seconds()-queued)/steerTime.Seconds()
	switch {
	case v.drySteps > 0 && (v.budget == 0 || v.budget > 2*asked):
		v.budget = 0
	case v.drySteps > 0:
		v.budget = max(v.budget*(1+growth*float64(v.drySteps)), enough)
	case v.stoodSteps <= slowSpell && v.budget > 0 && v.budget < 2*served:
		// A store works in jerks. A budget that followed each slow spell down would leave it idle in between.
	case v.budget == 0:
		v.budget = max(served, 1)
	default:
		v.budget = max(v.budget+(enough-v.budget)/2, 1)
	}
}

// passes returns the part of a demand that fits the budget.
func (v *valve) passes(asked float64) float64 {
	if v.budget == 0 || asked <= v.budget {
		return 1
	}
	return v.budget / asked
}
