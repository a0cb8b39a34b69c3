package replica_test

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

const (
	backlogs  = 20
	batchSize = 1000
)

// debtor is a store and its cell's machine, with an endless backlog for each of
// some other cells.
type debtor struct {
	*store
	appender
	state cell.State
	read  [backlogs]int
	acks  []*msg.OutboxAck
}

func (d *debtor) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return d, nil }
func (d *debtor) Route(id cell.ID) cell.Route                             { return cell.Route{Cell: id, Epoch: 1, State: d.state} }
func (*debtor) Pending() int                                              { return 7 }

func (*debtor) Destinations(_ cell.Position, visit func(cell.ID)) {
	for i := range cell.ID(backlogs) {
		visit(otherCell + i)
	}
}

func (d *debtor) OutboxBatch(_ kv.Reader, to cell.ID, _ cell.Position, maxRead int) ([]byte, int, error) {
	n := min(maxRead, batchSize)
	if d.read[to-otherCell] += n; n == 0 {
		return nil, 0, nil
	}
	return []byte{1}, n, nil
}

func (*debtor) Settle(tx kv.Tx, _ replica.Stamp, _ cell.ID, _ []byte) error {
	tx.Delete([]byte("message"))
	return nil
}

func (d *debtor) Send(to msg.Addr, m msg.Message) {
	if p, ok := m.(*msg.OutboxBatch); ok {
		d.acks = append(d.acks, &msg.OutboxAck{Cell: p.From, From: p.Cell, Seq: p.Seq})
	} else {
		d.store.Send(to, m)
	}
}

func TestBacklogsAreReportedWhileStuckAndThenDrainInTurnsAtAPace(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	d, disk := &debtor{store: s.stores[0], state: cell.Isolated}, &memdisk.Disk{}
	d.disk, d.group = disk, replica.NewGroup(s.now, d.self, d, []replica.Stored{disk.Stored(theCell)})
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\ntell a b")
	s.run(3 * time.Second)
	if o := d.group.Outboxes(s.now); o.Pending != 7 || o.Stalled < 2*time.Second || d.read != [backlogs]int{} {
		t.Fatalf("with the cells stuck, the outboxes are %+v after reads of %v", o, d.read)
	}

	d.state = cell.Serving
	total := 0
	for range 20 {
		s.run(50 * time.Millisecond)
		before := total
		total = 0
		for _, n := range d.read {
			total += n
		}
		if total-before > 4*batchSize {
			t.Fatalf("one pulse read %d messages", total-before)
		}
		for _, r := range d.acks {
			d.group.Step(s.now, msg.To(d.self.Store), r)
		}
		d.acks = nil
	}
	for to, n := range d.read {
		if n < 2*batchSize {
			t.Errorf("backlog %d got only %d of the %d reads", to, n, total)
		}
	}
	if o := d.group.Outboxes(s.now); o.Stalled > time.Second {
		t.Errorf("while they drain, the outboxes are %+v", o)
	}
}

// hoarder is a debtor whose batches are large.
type hoarder struct{ *debtor }

func (h hoarder) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return h, nil }

func (h hoarder) OutboxBatch(state kv.Reader, to cell.ID, applied cell.Position, maxRead int) ([]byte, int, error) {
	_, n, err := h.debtor.OutboxBatch(state, to, applied, maxRead)
	if n == 0 {
		return nil, 0, err
	}
	return make([]byte, 400*n), n, err
}

func TestBacklogsDrainNoFasterThanThePairCommits(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	d, disk := &debtor{store: s.stores[0], state: cell.Serving}, &memdisk.Disk{}
	d.disk, d.group = disk, replica.NewGroup(s.now, d.self, hoarder{d}, []replica.Stored{disk.Stored(theCell)})
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\ntell a b")
	drain := func() (least, total int) {
		d.read = [backlogs]int{}
		for range 40 {
			s.run(50 * time.Millisecond)
			for _, r := range d.acks {
				d.group.Step(s.now, msg.To(d.self.Store), r)
			}
			d.acks = nil
		}
		for _, n := range d.read {
			total += n
		}
		return slices.Min(d.read[:]), total
	}
	drain()
	s.stores[1].stalled = true
	if _, total := drain(); total > 4*batchSize {
		t.Errorf("while nothing committed, %d messages were sent", total)
	}
	s.stores[1].stalled = false
	if least, total := drain(); least == 0 || total < 30*batchSize {
		t.Errorf("afterwards %d were sent, and %d to the last cell", total, least)
	}
}

// diskDebtor is a debtor with one backlog, which reads a row for each message. A batch has a byte for each.
type diskDebtor struct {
	*debtor
	sent *int
}

func (d diskDebtor) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return d, nil }
func (diskDebtor) Destinations(_ cell.Position, visit func(cell.ID))         { visit(otherCell) }

func (diskDebtor) OutboxBatch(state kv.Reader, _ cell.ID, _ cell.Position, maxRead int) (batch []byte, read int, err error) {
	for ; read < min(maxRead, batchSize) && err == nil; read++ {
		_, err = state.Get([]byte("row"))
		batch = append(batch, 1)
	}
	return batch, read, err
}

func (d diskDebtor) Send(to msg.Addr, m msg.Message) {
	if p, ok := m.(*msg.OutboxBatch); ok {
		*d.sent += len(p.Body)
	}
	d.debtor.Send(to, m)
}

func TestABacklogIsSentAsFarAsItIsInMemory(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	d, disk, sent := &debtor{store: s.stores[0], state: cell.Serving}, &memdisk.Disk{}, 0
	d.disk, d.group = disk, replica.NewGroup(s.now, d.self, diskDebtor{d, &sent}, []replica.Stored{disk.Stored(theCell)})
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\ntell a b")
	drain := func() int {
		sent = 0
		for range 40 {
			for _, r := range d.acks {
				d.group.Step(s.now, msg.To(d.self.Store), r)
			}
			d.acks = nil
			s.run(50 * time.Millisecond)
		}
		return sent
	}
	drain()
	reads := 0
	disk.Copy(theCell).Misses = func() bool { reads++; return reads == 100 }
	if n := drain(); n < 90 || n >= 100 || len(d.reads) != 1 {
		t.Fatalf("%d messages were sent, with %d reads under way", n, len(d.reads))
	}
	if d.endReads(nil); drain() < batchSize {
		t.Errorf("after the read, %d messages were sent", sent)
	}
}
