package threads

import "math"

// fullShare is how busy loops may be. One that turns at intervals keeps no queue until a turn outlasts its interval.
const fullShare = 0.85

// loopGovernor is governor for threads that each run such a loop. The same work costs a quarter more on
// two of them than on one, so it adds one late. For the same reason it goes by the mean to give one up:
// their peaks would keep for ever a loop that some burst had started.
type loopGovernor struct {
	most, loops int
	// sum is the cores used over the intervals since the last decision.
	sum       float64
	intervals int
}

func (g *loopGovernor) step(cores float64) int {
	need := func(cores float64) int { return min(max(int(math.Ceil(cores/fullShare)), 1), g.most) }
	g.sum, g.intervals = g.sum+cores, g.intervals+1
	switch {
	case need(cores) > g.loops:
		g.loops = need(cores)
	case g.intervals == calmIntervals:
		g.loops = need(g.sum / calmIntervals)
	default:
		return g.loops
	}
	g.sum, g.intervals = 0, 0
	return g.loops
}
