package replica_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/event"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/version"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// pageGiver is a store of a cluster at some version. It keeps its last reply.
type pageGiver struct {
	*store
	version version.Version
	reply   []byte
}

func (g *pageGiver) ClusterVersion() version.Version { return g.version }

func (g *pageGiver) Send(to msg.Addr, m msg.Message) {
	if reply, ok := m.(*msg.Reply); ok {
		g.reply = reply.Body
	}
	g.store.Send(to, m)
}

// A gateway of the second version takes a page with more fields for a malformed one.
func TestAHomeGivesTheTimeOfNowFromTheThirdVersion(t *testing.T) {
	for _, v := range []version.Version{version.V2, version.V3} {
		s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
		a := &pageGiver{store: s.named("a"), version: v}
		a.disk.Schema.Events = &kv.Events{Index: 'I', Progress: 'P', Tables: "N"}
		a.group = replica.NewGroup(s.now, a.self, a, []replica.Stored{a.disk.Stored(theCell)})
		s.play(t, "run 1200ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
		var want int64
		if v >= version.V3 {
			want, _ = a.UnixMicro(s.now)
		}
		s.ask("a", string(event.Query{After: event.Position{Stage: event.Now}}.Encode()), msg.Request{Events: true})
		s.play(t, "run 50ms")
		if page, err := event.DecodePage(a.reply); err != nil || page.UnixMicro != want {
			t.Errorf("at version %d the page is %+v, %v; want the time %d", v, page, err, want)
		}
	}
}
