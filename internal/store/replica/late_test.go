package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

func TestThousandsOfTimersThatFallDueTogetherAreOnTime(t *testing.T) {
	a := newAlarms(t)
	a.idle = true
	due := a.script.now + 3*time.Second
	for i := range 3000 {
		if a.write(fmt.Sprintf("x%04d %v", i, due-a.script.now)); i%500 == 0 {
			a.play("run 100ms")
		}
	}
	a.expectFires("x2999", due, due+2*time.Second)
}

func TestAStallIsStillReportedAfterItsSenderMoves(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	m, disk := &mirror{debtor: &debtor{store: s.stores[0], state: cell.Serving}}, &memdisk.Disk{}
	m.disk, m.group = disk, replica.NewGroup(s.now, m.self, m, []replica.Stored{disk.Stored(theCell)})
	stallsAfter := func(term time.Duration) int {
		s.play(t, "isolate\nplan a a b\ntell a b\nrun 500ms\nopen\ntell a b")
		m.epoch = s.record.Epoch
		m.run(s, term)
		return len(m.group.Stalls(s.now))
	}
	if before, after := stallsAfter(10*time.Second), stallsAfter(2*time.Second); before != 1 || after != 1 {
		t.Errorf("there were %d stalls before the move, and %d after", before, after)
	}
}

func TestAnUnansweredStallIsStillReportedAfterItsSenderMoves(t *testing.T) {
	if knownbug.Shows(t, `20 stalls before the move, and 0 after`) {
		return
	}
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	d, disk := &debtor{store: s.stores[0], state: cell.Serving}, &memdisk.Disk{}
	d.disk, d.group = disk, replica.NewGroup(s.now, d.self, d, []replica.Stored{disk.Stored(theCell)})
	stallsAfter := func(term time.Duration) int {
		s.play(t, "isolate\nplan a a b\ntell a b\nrun 500ms\nopen\ntell a b")
		s.run(term)
		return len(d.group.Stalls(s.now))
	}
	if before, after := stallsAfter(30*time.Second), stallsAfter(5*time.Second); before == 0 || after != before {
		t.Errorf("there were %d stalls before the move, and %d after", before, after)
	}
}
