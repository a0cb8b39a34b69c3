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
