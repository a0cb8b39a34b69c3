package rollout

import (
	"math"
	"slices"

	"github.com/ferrowise/cellgate/internal/controller/admin"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// This file decides whether too many requests fail.

const (
	// usualSeconds is how much of the time before a rollout its waves are compared with.
	usualSeconds = 60
	// Requests must fail in failingSeconds different seconds, so that no single pause condemns a program.
	failingSeconds = 5
	// toleratedShare is the part of a wave's own requests that may fail.
	toleratedShare = 0.01
	// doubtSeconds is how long a wave is watched after an unusual failure.
	doubtSeconds = 10
	// roundingError is above what is left of a second's failures when its cells' are taken away.
	roundingError = 0.5
	// noCell indexes the failures that no gateway has put down to a cell, as none on b12e7723 does.
	noCell = cell.Count
)

// byCell has a figure for each cell, and one for noCell.
type byCell [cell.Count + 1]float64

// split adds up a sample's sites.
func split(s admin.Sample) (answered float64, failed byCell) {
	for _, flow := range s.Sites {
		answered, failed[noCell] = answered+flow.Answered, failed[noCell]+flow.Failed
	}
	for id, n := range s.FailedByCell {
		failed[id], failed[noCell] = n, max(failed[noCell]-n, 0)
	}
	return answered, failed
}

func last[T any](seconds []T, n int) []T { return seconds[max(len(seconds)-n, 0):] }

// usualShares gives each cell's recent failures as a share of all requests. Its worst seconds are
// cut down, or an outage would pass for usual.
func usualShares(samples []admin.Sample) (usual byCell) {
	var all float64
	var columns [len(usual)][]float64
	for _, s := range last(samples, usualSeconds) {
		answered, failed := split(s)
		all += answered
		for id, n := range failed {
			columns[id] = append(columns[id], n)
		}
	}
	for id, column := range columns {
		slices.Sort(column)
		for _, n := range column {
			usual[id] += min(n, max(1, 2*column[len(column)/2])) / max(all, 1)
		}
	}
	return usual
}

// tally is the traffic of a second or more. answered counts all the cluster's requests, failed those
// that failed on the new program, and expected as many as would have on the old.
type tally struct{ answered, failed, expected float64 }

// weigh compares the cells that depend on the new program with how they did before, and with the rest now.
func weigh(s admin.Sample, usual *byCell, exposed []bool) tally {
	answered, failed := split(s)
	t := tally{answered, failed[noCell], usual[noCell] * answered}
	var rest []float64
	for id, is := range exposed {
		if is {
			t.failed, t.expected = t.failed+failed[id], t.expected+usual[id]*answered
		} else {
			rest = append(rest, failed[id]-usual[id]*answered)
		}
	}
	// One cell of the rest may have a hot account, which is no excuse.
	slices.Sort(rest)
	if len(rest) > 1 {
		var excess float64
		for _, n := range rest[:len(rest)-1] {
			excess += n
		}
		t.expected += max(excess, 0) * float64(len(exposed)-len(rest)) / float64(len(rest))
	}
	return t
}

func total(seconds []tally) (sum tally) {
	for _, t := range seconds {
		sum = tally{sum.answered + t.answered, sum.failed + t.failed, sum.expected + t.expected}
	}
	return sum
}

// tooMany allows twice the expected failures, and three standard deviations more, to a wave that has a part of the requests.
func (t tally) tooMany(part float64) bool {
	return t.failed > 2*t.expected+3*math.Sqrt(t.expected)+toleratedShare*part*t.answered
}

// condemned looks at the last few seconds, and then at more. It returns the stretch in which too many requests failed.
func condemned(seconds []tally, part float64) (tally, bool) {
	for _, n := range [...]int{failingSeconds, 3 * failingSeconds, usualSeconds} {
		stretch, failing := last(seconds, n), 0
		for _, t := range stretch {
			if t.failed > 2*t.expected+roundingError {
				failing++
			}
		}
		if sum := total(stretch); failing >= failingSeconds && sum.tooMany(part) {
			return sum, true
		}
	}
	return tally{}, false
}
