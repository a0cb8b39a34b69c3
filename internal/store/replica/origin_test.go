package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/kv"
)

func TestACopyOfAStuckCellTellsAnOriginThatIsOnlyInItsLog(t *testing.T) {
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	b.step(msg.Restore{Step: msg.RestoreOpen, Source: "s", Origin: cell.Mark{Epoch: 100, Position: 5000}})
	// The crash comes before the state's first flush after the restore.
	b.play(t, "run 500ms\ncut a\ncrash b\nisolate")
	b.record.Stuck = true
	b.play(t, "tell b\nrun 100ms")
	if got := b.named("b").report.Origin; got != 100 {
		t.Errorf("it reports origin %d", got)
	}
}

// The log is read a batch at a time, and the members must not take the silence meanwhile for an answer.
func TestACopySaysThatItSeeksItsOriginUntilItHasReadALongLog(t *testing.T) {
	b := newBackedUp(t)
	b.step(msg.Restore{Step: msg.RestoreClose, Source: "s"})
	const loads = 8
	for i := range loads {
		b.step(msg.Restore{Step: msg.RestoreLoad, Source: "s", Loaded: uint64(i), Changes: kv.Changes{}.Add(fmt.Append(nil, "key", i), make([]byte, 200<<10))})
	}
	b.step(msg.Restore{Step: msg.RestoreOpen, Source: "s", Loaded: loads, Origin: cell.Mark{Epoch: 100, Position: 5000}})
	b.play(t, "run 500ms\ncut a\ncrash b\nisolate")
	b.record.Stuck = true
	b.play(t, "tell b\nrun 100ms")
	st := b.named("b")
	st.boot(st.disk.Image())
	if r := st.report; !r.Seeking || r.Origin != 0 {
		t.Errorf("as it starts, it reports origin %d, seeking %v", r.Origin, r.Seeking)
	}
	b.play(t, "run 100ms")
	if r := st.report; r.Seeking || r.Origin != 100 {
		t.Errorf("in the end it reports origin %d, seeking %v", r.Origin, r.Seeking)
	}
}

// ee73f9b leapt each cell by itself to the wall clock's microseconds, and its restore made those epochs the origins.
func TestAForcePassesAnOriginThatLeaptDaysAfterTheOthers(t *testing.T) {
	others := cell.Epoch(time.Date(2027, 1, 1, 0, 0, 0, 0, time.UTC).UnixMicro())
	own := cell.Mark{Epoch: others + cell.Epoch((30 * 24 * time.Hour).Microseconds())}
	b := newBackedUp(t)
	b.play(t, "cut a b\nisolate")
	for _, name := range []string{"c", "d"} {
		b.named(name).group.Step(b.now, msg.To(cell.Member(0)), &msg.Records{Origin: others})
	}
	b.play(t, "plan c c d forced\ntell c d\nrun 500ms\nopen\ntell c d\nrun 200ms")
	if at := b.machineMark(); !own.Less(at) {
		t.Errorf("mark %v is not above the lost origin %v", at, own)
	}
}
