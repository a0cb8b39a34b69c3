package admission

import "time"

const (
	// headroom is how much more gateways may send than a full store serves. Its queue refuses the surplus, which costs
	// little. In return the store is never short of work, and the band can stay still while the store works in jerks.
	headroom = 1.03
	// One that still runs dry now and then gets jerkFactor times that part of the time more, up to jerkRoom.
	jerkFactor, jerkRoom = 8, 0.35
	// A lane that holds less than ownBacklog of work is not shed for another's overload.
	ownBacklog = 100 * time.Millisecond
	// budgetTime is how far back a budget looks, once it has lasted.
	budgetTime = 1500 * time.Millisecond
	// After lullSteps in which no queue has stood, the past is no guide.
	lullSteps = 8
)

// valve keeps a budget: the cost that gateways are to send in a second, for one lane.
// That is what the store serves, and more by the part of the time for which nothing was left waiting.
type valve struct {
	// budget is zero if there is no limit. lasted is how long there has been one.
	budget float64
	lasted time.Duration
	// dry counts seconds.
	served, dry meter
	// In each of the last drySteps, every queue has run dry.
	drySteps int
	// stood is for how long one has not.
	stood time.Duration
	// left is the cost that was waiting when the last step ended.
	left float64
}

// step ends a step, for so much of which requests were left waiting. stood says that some queue never ran dry.
func (v *valve) step(length, waiting time.Duration, left int, stood bool) {
	v.left = float64(left)
	if stood {
		v.drySteps, v.stood = 0, v.stood+length
	} else {
		v.drySteps, v.stood = v.drySteps+1, 0
	}
	v.lasted += length
	if v.budget == 0 && !stood || v.drySteps > lullSteps {
		v.lasted = 0
	}
	last := intervalOf(length, min(quickTime+v.lasted, budgetTime))
	v.dry.count = max(length-waiting, 0).Seconds()
	v.served.step(last)
	v.dry.step(last)
}

// steer begins a budget once a backlog has stood for two steps, and ends it once it is well above what is asked for. It returns the part of that which
// fits, and whether the lane is full.
func (v *valve) steer(asked float64) (passed float64, full bool) {
	const ample = 1.5
	backlogged := v.stood >= 2*step && v.left >= v.served.rate*ownBacklog.Seconds()
	if v.budget == 0 && !backlogged || v.drySteps > 0 && v.budget > ample*asked {
		v.budget = 0
		return 1, false
	}
	jerks := min(jerkFactor*v.dry.rate, jerkRoom)
	least := 1.0
	if v.drySteps > 0 {
		least = v.budget // Less was served only because less came.
	}
	v.budget = max(v.served.rate*(headroom+v.dry.rate+jerks), least)
	return v.budget / max(asked, v.budget), asked > v.budget || v.drySteps == 0
}
