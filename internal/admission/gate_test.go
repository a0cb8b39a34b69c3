package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestAQueueIsAnOverloadSoonerWhereCommitsAreSlow(t *testing.T) {
	const perStep = 100
	for commit, want := range map[time.Duration]bool{60 * time.Millisecond: false, answerWithin: true} {
		var b backlog
		overload := false
		// After five seconds at its capacity, half as much again comes for one. The queue reaches half a second's work.
		for i, queued := 0, 0; i < 60; i++ {
			came := perStep + perStep/2*(i/50)
			for range came {
				b.arrived(&msg.Request{Cost: 1})
			}
			b.served.count, queued = perStep, queued+came-perStep
			overload = b.step(step, queued, commit, queued > 0)
		}
		if overload != want {
			t.Errorf("with commits of %v, an overload is %v, want %v", commit, overload, want)
		}
	}
}

func TestAnOverloadIsNotGatedByItsFirstRush(t *testing.T) {
	const usual = 1000
	var g gate
	for i := range 57 {
		g.answered.count = usual * step.Seconds() * float64(1+3*(i/50))
		g.step(step)
	}
	burst := g.update(0, 0, 0)
	g.overloaded = true
	if surge := g.update(0, 0, 0); burst < usual*3/2 || surge > usual*3/4 {
		t.Errorf("after 0.7 s at four times the rate, a burst may have %d open, and an overload %d", burst, surge)
	}
}
