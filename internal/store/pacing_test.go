package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/clock"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/pace"
	"github.com/ferrowise/cellgate/internal/replica"
)

func TestNothingThatIsAwaitedWaitsWhileTheWindowIsShut(t *testing.T) {
	for _, m := range []msg.Message{&msg.Reply{}, &msg.Append{}, &msg.Ack{}, &msg.Notice{}} {
		if got := gap(m, msg.LaneMain, 0); got != 0 {
			t.Errorf("%T waits %v", m, got)
		}
	}
}

func TestMailIsNotKeptLongerThanItsSenderAllows(t *testing.T) {
	for _, m := range []msg.Message{&msg.Parcel{}, &msg.Receipt{}} {
		if got := gap(m, msg.LaneMain, pace.Store); got > replica.MaxMailDelay {
			t.Errorf("%T waits %v", m, got)
		}
	}
}

func TestAHurryIsForOneCellAndEnds(t *testing.T) {
	p := newPacer()
	p.hurry(clock.Now()+time.Hour, 1)
	p.hurry(clock.Now()-hurryTime, 2)
	if !p.isMoving(1) || p.isMoving(2) || p.isMoving(3) {
		t.Errorf("moving: %v, %v, %v; want only the first", p.isMoving(1), p.isMoving(2), p.isMoving(3))
	}
}
