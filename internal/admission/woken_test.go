package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// Its sender has turned to a stand-in meanwhile, and comes back with a new window, which has no reading of the clock.
func TestARouterThatWakesDoesNotTakeItsPauseForAQueue(t *testing.T) {
	var g Granter
	now, from := time.Second, msg.To(cell.FirstGuest)
	serve := func(due uint32) {
		r := &msg.Request{Due: due}
		g.Arrived(now, from, r)
		g.Took(now, from, r, Backlog{})
	}
	for ; now < 5*time.Second; now += 10 * time.Millisecond {
		serve(stamp(now))
	}
	due := stamp(now)
	now += 3 * time.Second
	for range 30 {
		serve(due)
	}
	for range 100 {
		now += 10 * time.Millisecond
		if serve(0); g.Status().Held > 0 {
			t.Fatalf("with no queue, its status is %+v", g.Status())
		}
	}
}
