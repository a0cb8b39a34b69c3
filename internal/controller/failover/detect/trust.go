package detect

import "time"

const (
	// firstProbation follows a first failure, and doubles with each further one.
	firstProbation = 3 * time.Second
	maxFlaps       = 7
	// forgiveAfter is how much time in good health cancels one failure.
	forgiveAfter = time.Minute
)

// Trust damps something that flaps: a store or a link. It says when cells may
// be moved onto it by choice, and has no say in a failover. The zero Trust is
// that of something that has never failed.
type Trust struct {
	failing bool
	flaps   int
	// since is when failing last changed.
	since time.Duration
}

// Set records whether the thing is failing.
func (t *Trust) Set(now time.Duration, failing bool) {
	if failing == t.failing {
		return
	}
	if failing {
		t.flaps = min(t.Flaps(now)+1, maxFlaps)
	}
	t.failing, t.since = failing, now
}

// Blip records a failure that is already over. During a failure it adds nothing.
func (t *Trust) Blip(now time.Duration) {
	if !t.failing {
		t.Set(now, true)
		t.Set(now, false)
	}
}

// Prolong says that the latest failure, which is over, lasted until then.
func (t *Trust) Prolong(until time.Duration) { t.since = max(t.since, until) }

// FailingFor returns how long the present failure has lasted, or zero.
func (t *Trust) FailingFor(now time.Duration) time.Duration {
	if !t.failing {
		return 0
	}
	return now - t.since
}

// Flaps counts the failures that have not been forgiven.
func (t *Trust) Flaps(now time.Duration) int {
	if t.failing {
		return t.flaps
	}
	return max(t.flaps-int((now-t.since)/forgiveAfter), 0)
}

// Wait returns how much more good health is needed. Zero means trusted.
func (t *Trust) Wait(now time.Duration) time.Duration {
	if t.flaps == 0 {
		return 0
	}
	probation := firstProbation << (t.flaps - 1)
	if t.failing {
		return probation
	}
	return max(t.since+probation-now, 0)
}
