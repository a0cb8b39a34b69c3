package facts

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestLateBeats(t *testing.T) {
	b := New(1, celltest.Topology(5, 1))
	beat := func(now time.Duration, boot cell.BootID, seq uint64, want cell.BootID) {
		t.Helper()
		b.HearBeat(now, 10, &msg.Beat{Boot: boot, Seq: seq, Whole: true, Reports: []msg.Report{{Last: cell.Mark{Epoch: 1, Position: cell.Position(seq)}}}})
		if got := b.Store(10).Proc(0).Boot; got != want {
			t.Errorf("after beat %d of boot %d, the boot is %d, want %d", seq, boot, got, want)
		}
	}
	beat(0, 1, 5, 1)
	beat(0, 1, 4, 1)
	if last := b.Store(10).Report(0).Last; last.Position != 5 {
		t.Errorf("a late report replaced a newer one: %v", last)
	}
	beat(0, 2, 1, 2)
	beat(0, 1, 6, 2)
	// The only beat to arrive from some earlier life misleads, but not for long.
	beat(0, 7, 90, 7)
	beat(time.Millisecond, 2, 2, 7)
	beat(bootSilence, 2, 3, 2)
	beat(time.Hour, 7, 90, 2)
}
