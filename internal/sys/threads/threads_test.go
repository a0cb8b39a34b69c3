package threads

import "testing"

func TestThreadsRiseAtOnceAndFallAfterACalm(t *testing.T) {
	g := governor{least: 2, most: 8, threads: 8}
	for i, phase := range []struct {
		cores           float64
		intervals, want int
	}{
		{0, calmIntervals - 1, 8},
		{0, 1, 2},
		{2, 1, 4},
		{4, 1, 7},
		{5, 1, 8},
		{8, 1, 8},
		{2.5, 1, 8},
		{0.1, calmIntervals - 1, 5},
		{0.1, calmIntervals, 2},
	} {
		for range phase.intervals {
			g.step(phase.cores)
		}
		if g.threads != phase.want {
			t.Fatalf("phase %d: %d threads, want %d", i, g.threads, phase.want)
		}
	}
}
