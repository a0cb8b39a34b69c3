package admission

import (
	"cmp"
	"time"
)

const (
	// mostPatience is the longest that callers are counted on to wait. assumedPatience stands in until some have shown theirs.
	mostPatience, assumedPatience = 5 * time.Second, 800 * time.Millisecond
	// A queue may stand for this part of its callers' time.
	patienceShare = 5
	// mostAllowance bounds the delay that is put up with on the way in, since beats and replication share it.
	mostAllowance = 130 * time.Millisecond
	// patienceRequests is the most requests that a mean is taken over.
	patienceRequests = 32
)

// patience is how long the callers of recent requests will wait, and so what delay is worth putting up with.
// It is a harmonic mean, in which the hurried count for more. The zero value is the most patient.
type patience struct {
	haste float64
	at    time.Duration
}

func (p *patience) add(now, one time.Duration) {
	one = min(max(cmp.Or(one, assumedPatience), StaleWait/2), mostPatience)
	weight := min(max(float64(now-p.at)/float64(meterTime), 1.0/patienceRequests), 0.5)
	p.haste, p.at = p.haste+(float64(mostPatience)/float64(one)-1-p.haste)*weight, now
}

func (p patience) mean() time.Duration { return time.Duration(float64(mostPatience) / (1 + p.haste)) }

// allowance is the delay on the way in that counts for nothing. It is a part of what a sender's queue leaves the callers.
func (p patience) allowance() time.Duration {
	return min(max(p.mean()-StaleWait, 0)/patienceShare, mostAllowance)
}

// room is what writes that take so long to commit leave of half their callers' time. The other half is for the queues and the ways.
func (p patience) room(commit time.Duration) time.Duration { return p.mean()/2 - commit }

// burst is how much more work a sender without a limit may have on its way, so that a stop's backlog clears at once.
func (p patience) burst() time.Duration { return p.mean() / 16 }

// standing is how long a wait must last to be a queue. Work comes and is done in jerks, and what gathers between them keeps a node busy.
func (p patience) standing() time.Duration {
	return min(max(p.mean()/patienceShare, 2*Step), memory/2)
}

// stale is the wait after which a queue serves the newest first.
func (p patience) stale() time.Duration {
	return max(p.mean()-(memory-StaleWait), min(p.mean()*2/patienceShare, StaleWait))
}

// HangUps learns how long a gateway's callers wait when they do not say, from the latest that showed it.
type HangUps struct{ after time.Duration }

// Saw notes that a caller had gone, or was still there, after so long. It was last looked for gap earlier.
func (h *HangUps) Saw(wait, gap time.Duration, gone bool) {
	if gone {
		h.after = wait - gap/2
	} else if wait > h.Patience() && wait > h.after+2*gap { // Callers who are alike leave a look or two apart.
		// The next caller may differ, so this is a little less than a declared timeout earns. See lineKey.
		h.after = mostPatience - overloadWait
	}
}

// Patience is how long the next caller is likely to wait.
func (h *HangUps) Patience() time.Duration { return cmp.Or(h.after, assumedPatience) }

// Worth is how long a request should be kept in the queues beyond its gateway, where no hang-up can be seen.
// It leaves the rest of a caller's time for the round trips. It is zero unless callers have lately been hanging up.
func (h *HangUps) Worth() time.Duration {
	if h.after == 0 || h.after >= mostPatience-overloadWait {
		return 0
	}
	return max(h.after*3/5, overloadWait)
}
