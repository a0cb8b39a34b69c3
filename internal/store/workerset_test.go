package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/sys/clock"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

func TestAWorkerIsTickedJustWhileItHasCells(t *testing.T) {
	s := &store{pacer: newPacer(), engine: runningStore(t, 2).engine}
	w, now := newWorker(s), clock.Now()
	w.group = replica.NewGroup(now, cell.Proc{}, &replyHost{}, []replica.Stored{new(memdisk.Disk).Stored(0)})
	w.inUse.Store(true)
	expectTick := func(when string, want bool) {
		t.Helper()
		now += time.Second
		s.tickWorkers(now)
		if got := w.due.Load(); got != want {
			t.Fatalf("%s, it is ticked: %v", when, got)
		}
		w.turn(nil)
	}
	expectTick("at first", true)
	expectTick("with a cell", true)
	c := w.group.Remove(0)
	expectTick("before the shedder has heard that it has none", true)
	expectTick("with none", false)
	w.inbox.welcome(c, nil)
	w.adopt()
	expectTick("with the cell back", true)
}
