package storage

import (
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

type quietHost struct {
	replica.Host
	acked   cell.Position
	damaged error
}

func (h *quietHost) Send(_ msg.Addr, m msg.Message) {
	if ack, ok := m.(*msg.Ack); ok {
		h.acked = max(h.acked, ack.Durable)
	}
}
func (*quietHost) Learned(cell.Record)              {}
func (*quietHost) Report(msg.Report)                {}
func (h *quietHost) Damaged(_ cell.ID, cause error) { h.damaged = cause }

// A fetch discards its snapshot if the worker has not got to it in 61 s, as behind a
// stalled disk. The chore is still queued, and its error says nothing about the copy.
func TestAnExpiredSnapshotDoesNotCostTheAcknowledgedTail(t *testing.T) {
	e := open(t, Options{FS: vfs.NewMem()})
	defer e.Close()
	source := open(t, Options{FS: vfs.NewMem()})
	defer source.Close()
	base := write(t, source, 1, 1)
	x, err := source.States().Export(1)
	must(t, err)
	stream := make([]byte, x.Size())
	_, _ = x.ReadAt(stream, 0)
	must(t, x.Close())
	snapshot := e.States().Receive(1)
	_, err = snapshot.Write(stream)
	must(t, err)
	must(t, snapshot.Finish())

	// An open cell's standby, which holds only a tail above base.
	self, home := cell.Proc{Store: cell.FirstStore, Boot: 1}, cell.Proc{Store: cell.FirstStore + 1, Boot: 1}
	disk, _ := e.Copy(1)
	disk.SaveRecord(cell.Record{Cell: 1, Epoch: 5, State: cell.Open, Home: home, Standby: self})
	disk.Reset(base)
	must(t, e.log.Sync())
	_, saved := e.Copy(1)
	host := new(quietHost)
	g := replica.NewGroup(0, self, host, []replica.Stored{{Cell: 1, Disk: disk, Saved: saved}})
	entry := cell.Entry{Epoch: 5, Changes: kv.Changes(nil).Add([]byte("k"), []byte("v"))}
	g.Step(0, msg.To(home.Store), &msg.Append{Cell: 1, Epoch: 5, Seq: 1, Prev: base, Entries: []cell.Entry{entry}})
	g.Flush(0)
	must(t, e.log.Sync())
	g.Synced(0, 1<<30)
	g.Flush(0)

	snapshot.Discard()
	g.Install(0, 1, snapshot)
	if _, saved = e.Copy(1); saved.Log.Last().Position < host.acked || host.acked == 0 {
		t.Fatalf("it acknowledged entry %d, and its log now ends at %v, because: %v", host.acked, saved.Log.Last(), host.damaged)
	}
}
