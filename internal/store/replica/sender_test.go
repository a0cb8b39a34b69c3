package replica_test

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

const largeEntryBytes, largeEntries = 200 << 10, 60

// metered is a store that counts the bytes of log that it sends to each other.
type metered struct {
	*store
	sent map[cell.NodeID]int
}

func (m metered) Send(to msg.Addr, message msg.Message) {
	if a, ok := message.(*msg.Append); ok {
		for _, e := range a.Entries {
			m.sent[to.Node] += len(e.Changes)
		}
	}
	m.store.Send(to, message)
}

func (m metered) SendParcel(p replica.Parcel) {
	for _, a := range p.Appends {
		m.Send(msg.To(p.To), a)
	}
}

// heavyCell is a cell that serves on a and b with c as spare, and whose every write makes a large entry.
type heavyCell struct {
	*script
	t    *testing.T
	sent map[cell.NodeID]int
}

func newHeavyCell(t *testing.T) *heavyCell {
	b := &heavyCell{&script{rig: newRig(), record: cell.Record{Cell: theCell}}, t, map[cell.NodeID]int{}}
	for _, st := range b.stores {
		st.disk = &memdisk.Disk{}
		st.group = replica.NewGroup(b.now, st.self, metered{st, b.sent}, []replica.Stored{st.disk.Stored(theCell)})
	}
	b.play(t, "run 400ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve spare=c\ntell a b c d\nrun 200ms")
	b.play(t, "write a "+strings.Repeat("x", largeEntryBytes)+"\nrun 500ms")
	return b
}

func (b *heavyCell) write(home string, entries int) {
	b.play(b.t, strings.Repeat("write "+home+" x\nrun 50ms\n", entries)+"run 200ms")
}

// failOver plays steps, and demands that the next standby then has the marker, and that one store was sent little.
func (b *heavyCell) failOver(steps, nextStandby, watched string) {
	b.t.Helper()
	clear(b.sent)
	b.play(b.t, steps+"\nrun 1s")
	if !b.named(nextStandby).report.Marked {
		b.t.Fatal("the next standby lacks the marker")
	}
	if sent := b.sent[b.named(watched).self.Store]; sent > largeEntries*largeEntryBytes/2 {
		b.t.Errorf("%s was sent %d bytes while the cell was closed", watched, sent)
	}
}

func TestSpareThatLacksFewButLargeEntriesStartsTailFirst(t *testing.T) {
	for _, missed := range []int{2, largeEntries} {
		b := newHeavyCell(t)
		b.play(t, "cut c")
		b.write("a", missed)
		b.failOver(fmt.Sprintf("cut a\nheal c\nisolate base=%d\nplan b b c\ntell b c", b.named("b").report.Applied.Position), "c", "c")
		if complete := b.named("c").report.Complete; complete != (missed == 2) {
			t.Errorf("having missed %d entries, the spare is complete: %v", missed, complete)
		}
	}
}

func TestPlanDoesNotSendLargeEntriesOnAGuess(t *testing.T) {
	b := newHeavyCell(t)
	base := b.named("b").report.Applied.Position
	b.write("a", largeEntries)
	b.failOver(fmt.Sprintf("isolate base=%d\nplan a b a\ntell a b", base), "a", "b")
}

func TestASpareWithOnlyATailSucceedsAStandbyThatIsFilling(t *testing.T) {
	b := newHeavyCell(t)
	b.play(t, fmt.Sprintf("trim a b\nrun 300ms\ncut a\nwipe c\nisolate base=%d\nplan b b d\ntell b d\nrun 500ms\nopen spare=c\ntell b d\ncut c\nrun 2s", b.named("b").report.Applied.Position))
	b.write("b", largeEntries/2)
	b.play(t, "heal c")
	b.write("b", largeEntries)
	if spare := b.named("c"); spare.report.Complete || spare.source != 0 {
		t.Error("the spare has fetched a snapshot beside the standby")
	}
	b.failOver("cut d\nisolate\nplan b b c\ntell b c", "c", "c")
}

func TestSecondNewStandbyNeedNotTakeAllSinceTheFirstFailover(t *testing.T) {
	b := newHeavyCell(t)
	b.play(t, fmt.Sprintf("cut a c\nisolate base=%d\nplan b b d\ntell b d\nrun 500ms\nopen\ntell b d\nrun 200ms", b.named("b").report.Applied.Position))
	b.write("b", largeEntries)
	b.failOver("cut d\nheal c\nisolate\nplan b b c\ntell b c", "c", "c")
}

// a has the only other copy of the log up to the base, unless its disk was lost.
func TestAMemberOfAnEarlierPairSkipsOnlyOnceItsStateHasItsLog(t *testing.T) {
	for _, c := range []struct {
		back           string
		flushes, skips bool
	}{{"crash a", false, false}, {"crash a", true, true}, {"wipe a", false, true}} {
		b := newHeavyCell(t)
		b.play(t, fmt.Sprintf("cut a c\nisolate base=%d\nplan b b d\ntell b d\nrun 500ms\nopen\ntell b d\nrun 200ms", b.named("b").report.Applied.Position))
		b.write("b", largeEntries)
		b.play(t, "cut d\nheal a\n"+c.back)
		disk := b.named("a").disk.Copy(theCell)
		had := disk.Span.Last()
		disk.Unsettled = !c.flushes
		b.play(t, "isolate\nplan b b a\ntell b a\nrun 3s")
		if r := b.named("a").report; !r.Marked || r.Complete == c.skips || c.skips && disk.Flushed() != had {
			t.Errorf("%+v: it had %v, has flushed %v, and reports %+v", c, had, disk.Flushed(), r)
		}
	}
}

func TestReportTellsWhereUnappliedEpochsEnd(t *testing.T) {
	b := newHeavyCell(t)
	b.play(t, "detain b\nwrite a x\nrun 20ms\ncut a\nisolate\nplan b b c\ntell b c\nrun 200ms\nisolate\ntell b c\nrun 100ms")
	r := b.named("c").report
	beneathMarker := cell.Mark{Epoch: r.Applied.Epoch, Position: r.Last.Position - 1}
	if !r.Applied.Less(beneathMarker) || !slices.Equal(r.Ends, []cell.Mark{beneathMarker}) {
		t.Errorf("the report is %+v", r)
	}
}
