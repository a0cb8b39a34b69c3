package threads

import "testing"

func TestLoopsRiseWhenFullAndFallByTheMean(t *testing.T) {
	g := loopGovernor{most: 4, loops: 1}
	for i, phase := range []struct {
		cores           float64
		intervals, want int
	}{
		{0.8, 3 * calmIntervals, 1},
		{1, 1, 2},
		{2, 1, 3},
		{3, 1, 4},
		{4, calmIntervals, 4},
		{1.2, calmIntervals - 1, 4},
		{1.2, 1, 2},
		{1.5, 1, 2},
		{0.75, calmIntervals - 1, 1},
		{0, calmIntervals, 1},
	} {
		for range phase.intervals {
			g.step(phase.cores)
		}
		if g.loops != phase.want {
			t.Fatalf("phase %d: %d loops, want %d", i, g.loops, phase.want)
		}
	}
}
