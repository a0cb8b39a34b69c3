package replica_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/kv"
)

// Between found and restore a cell is empty, and is asked by readers who have the cursors of the cell that it will be.
func TestACellThatAwaitsItsRestoreWithdrawsNoCursor(t *testing.T) {
	if knownbug.Shows(t, `the reader is sent back`) {
		return
	}
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	a := &pageGiver{store: s.named("a"), version: version.Newest}
	a.disk.Schema.Events = &kv.Events{Index: 'I', Progress: 'P', Tables: "N"}
	a.group = replica.NewGroup(s.now, a.self, a, []replica.Stored{a.disk.Stored(theCell)})
	s.play(t, "run 1200ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
	s.ask("a", string(event.Query{After: event.Position{Stage: event.Newer, Row: 300, Sum: 1}, Limit: 10}.Encode()), msg.Request{Events: true})
	s.play(t, "run 50ms")
	if page, err := event.DecodePage(a.reply); err == nil && page.Verdict == event.Withdrawn {
		t.Errorf("the reader is sent back to %+v", page.Next)
	}
}
