package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestALongTurnIsAStallOnlyIfItIsStuck(t *testing.T) {
	const now = time.Minute
	for name, tc := range map[string]struct{ began, moved, want time.Duration }{
		"idle":             {0, time.Second, 0},
		"short":            {now - time.Millisecond, time.Second, time.Millisecond},
		"long and moving":  {now - 8*time.Second, now - time.Millisecond, msg.BusyStall},
		"stuck throughout": {now - 8*time.Second, time.Second, 8 * time.Second},
		"stuck midway":     {now - 8*time.Second, now - 3*time.Second, 3 * time.Second},
	} {
		var w worker
		w.busySince.Store(int64(tc.began))
		w.movedAt.Store(int64(tc.moved))
		if got := w.stall(now); got != tc.want {
			t.Errorf("%s: the stall is %v, want %v", name, got, tc.want)
		}
	}
}

func TestABusyWorkerTicksAtItsPhaseOrElseAtTheNextTick(t *testing.T) {
	const ms = time.Millisecond
	w := worker{store: &store{pacer: newPacer()}, phase: 5 * ms, ticked: time.Hour - ms}
	for _, turn := range []struct {
		at, usual      time.Duration
		hurrying, want bool
	}{
		{0, ms, false, false}, {5 * ms, ms, false, true}, {10 * ms, ms, false, false}, {20 * ms, ms, false, true},
		{30 * ms, 0, false, true}, {40 * ms, ms, true, true},
	} {
		w.usual = turn.usual
		w.pacer.hurrying.Store(turn.hurrying)
		if got := w.takeTick(time.Hour + turn.at); got != turn.want {
			t.Errorf("%+v: ticked %v", turn, got)
		}
	}
}
