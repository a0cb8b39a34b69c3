package crew

import (
	"slices"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"
)

func TestACrewFollowsTheSpareCores(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var spare, taken, working atomic.Int64
		c := Crew{Spare: func() int { return int(spare.Load()) }}
		const pieces = 40
		var done [pieces]int
		ended := make(chan struct{})
		go func() {
			defer close(ended)
			c.Run(func(stay func() bool) {
				for stay() {
					i := taken.Add(1) - 1
					if i >= pieces {
						return
					}
					working.Add(1)
					time.Sleep(time.Second)
					working.Add(-1)
					done[i]++
				}
			})
		}()
		time.Sleep(time.Second / 2)
		for _, step := range []struct{ spare, sharersAtOnce, working, sharers int }{{0, 1, 1, 1}, {4, 0, 4, 0}, {0, 4, 1, 1}, {1, 0, 1, 0}, {8, 0, 8, 0}} {
			spare.Store(int64(step.spare))
			atOnce := c.Sharers()
			time.Sleep(time.Second)
			if atOnce != step.sharersAtOnce || int(working.Load()) != step.working || c.Sharers() != step.sharers {
				t.Errorf("got %d sharers at once, and then %d among %d workers; want %+v", atOnce, c.Sharers(), working.Load(), step)
			}
		}
		<-ended
		if slices.ContainsFunc(done[:], func(n int) bool { return n != 1 }) {
			t.Errorf("the pieces were done %v times", done)
		}
	})
}
