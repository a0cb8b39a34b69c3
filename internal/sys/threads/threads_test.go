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
		{1.4, 1, 2},
		{2, 1, 3},
		{4, 1, 5},
		{7, 1, 8},
		{8, 1, 8},
		{2.5, 1, 8},
		{0.1, calmIntervals - 1, 4},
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

func TestThreadsThatAreAllBusyGainOne(t *testing.T) {
	for threads := 1; threads < 64; threads++ {
		g := governor{least: 1, most: 64, threads: threads}
		if got := g.step(0.9 * float64(threads)); got <= threads {
			t.Errorf("%d threads at 90%% became %d", threads, got)
		}
	}
}
