package rollout

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
)

const (
	// usualSeconds is how much of the time before a rollout its waves are compared with.
	usualSeconds = 60
	// Requests must fail in failingSeconds different seconds, so that no single pause condemns a program.
	failingSeconds = 5
	// toleratedShare is the part of a wave's own requests that may fail.
	toleratedShare = 0.01
	// doubtSeconds is how long a wave is watched after an unusual failure.
	doubtSeconds = 10
)

// flows adds up the sites of each sample.
func flows(t *admin.Traffic) []admin.Flow {
	sums := make([]admin.Flow, len(t.Samples))
	for i, sample := range t.Samples {
		for _, flow := range sample.Sites {
			sums[i].Answered += flow.Answered
			sums[i].Failed += flow.Failed
		}
	}
	return sums
}

func last(seconds []admin.Flow, n int) []admin.Flow { return seconds[max(len(seconds)-n, 0):] }

func total(seconds []admin.Flow) (sum admin.Flow) {
	for _, flow := range seconds {
		sum.Answered += flow.Answered
		sum.Failed += flow.Failed
	}
	return sum
}

// usualShare is the share of requests that have lately failed. The worst seconds are cut down, or an outage would pass for usual.
func usualShare(seconds []admin.Flow) float64 {
	seconds = slices.Clone(last(seconds, usualSeconds))
	if len(seconds) == 0 {
		return 0
	}
	slices.SortFunc(seconds, func(a, b admin.Flow) int { return int(math.Round(a.Failed) - math.Round(b.Failed)) })
	most := max(1, 2*seconds[len(seconds)/2].Failed)
	for i := range seconds {
		seconds[i].Failed = min(seconds[i].Failed, most)
	}
	sum := total(seconds)
	return sum.Failed / max(sum.Answered, 1)
}

// yardstick says how many failures are too many for a wave that has a part of the cluster's requests.
type yardstick struct{ usual, part float64 }

// exceeded allows twice the usual failures, and three standard deviations more.
func (y yardstick) exceeded(sum admin.Flow) bool {
	expected := y.usual * sum.Answered
	return sum.Failed > 2*expected+3*math.Sqrt(expected)+toleratedShare*y.part*sum.Answered
}

// condemns looks at the last few seconds, and then at more. It returns the stretch in which too many requests failed.
func (y yardstick) condemns(seconds []admin.Flow) (admin.Flow, bool) {
	for _, n := range [...]int{failingSeconds, 3 * failingSeconds, usualSeconds} {
		stretch, failing := last(seconds, n), 0
		for _, flow := range stretch {
			if flow.Failed > 2*y.usual*flow.Answered {
				failing++
			}
		}
		if failing >= failingSeconds && y.exceeded(total(stretch)) {
			return total(stretch), true
		}
	}
	return admin.Flow{}, false
}

// doubts reports whether too many requests have just failed, though not yet for long enough to condemn.
func (y yardstick) doubts(seconds []admin.Flow) bool {
	return y.exceeded(total(last(seconds, doubtSeconds)))
}
