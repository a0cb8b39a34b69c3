package replica_test

import (
	"bytes"
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

var mebibyte = bytes.Repeat([]byte("x"), 1<<20)

// bulky runs "VERB FROM TO" on the values of 1 MiB that are numbered from FROM up to TO.
func bulky(tx kv.Tx, command string) (result []byte) {
	var verb string
	var from, to int
	_, _ = fmt.Sscan(command, &verb, &from, &to)
	count, _ := tx.Get([]byte("count"))
	result = append(bytes.Clone(count), '+')
	tx.Put([]byte("count"), result)
	for i := from; i < to; i++ {
		switch key := []byte(fmt.Sprint("k", i)); verb {
		case "put":
			tx.Put(key, mebibyte)
		case "get":
			_, _ = tx.Get(key)
		case "reread":
			_, _ = tx.Get([]byte("k0"))
		case "return":
			result = append(result, mebibyte...)
		}
	}
	return result
}

func (p *scripted) Receive(tx kv.Tx, _ replica.Stamp, _ cell.ID, batch []byte) ([]byte, error) {
	p.execute(tx, string(batch))
	return nil, nil
}

func (p *scripted) Settle(tx kv.Tx, _ replica.Stamp, _ cell.ID, ack []byte) error {
	p.execute(tx, string(ack))
	return nil
}

func write(command string) msg.Request { return msg.Request{Write: true, Body: []byte(command)} }

func TestWhatIsTooLargeForAMessageIsRefusedAndLeavesNoTrace(t *testing.T) {
	s, a, _ := newScripted(t, bulky)
	for _, command := range []string{"put 0 5", "put 5 10", "reread 0 100", "get 0 6"} {
		if r := a.ask(t, s, write(command)); r.Status != msg.Done {
			t.Fatalf("%s got status %d", command, r.Status)
		}
	}
	for _, r := range []msg.Request{write("put 0 9"), write("get 0 9"), write("return 0 9"), {Body: []byte("return 0 9")}} {
		opened := a.opened
		if reply := a.ask(t, s, r); reply.Status != msg.Overloaded || !reply.TooLarge || r.Write && a.opened == opened {
			t.Errorf("%s got status %d, and the machine was opened %d times", r.Body, reply.Status, a.opened-opened)
		}
	}
	for _, body := range []string{"put 0 9", "get 0 9"} {
		a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: otherCell, Body: []byte(body)})
		a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxAck{Cell: theCell, From: otherCell, Body: []byte(body)})
	}
	if r := a.ask(t, s, write("count")); string(r.Body) != "+++++" {
		t.Errorf("after four writes, the next got status %d and %q", r.Status, r.Body)
	}
	if cellgate.MaxEntryBytes+512<<10 > msg.MaxBytes {
		t.Error("the largest entry does not fit in an Append with those before it")
	}
}

func TestAFloodOfSettlementsLeavesTheCellTakingWrites(t *testing.T) {
	s, a, b := newScripted(t, bulky)
	a.ask(t, s, write("put 0 4"))
	for range 10 {
		b.stalled = true
		for range 5 {
			a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxAck{Cell: theCell, From: otherCell, Body: []byte("get 0 4")})
			s.run(time.Millisecond)
		}
		b.stalled = false
		s.run(time.Second)
	}
	if r := a.ask(t, s, write("count")); r.Status != msg.Done {
		t.Errorf("a write at rest got status %d", r.Status)
	}
	for _, p := range []*scripted{a, b} {
		if left := p.group.Leftovers(); left != "" {
			t.Errorf("%s at rest: %s", p.name, left)
		}
	}
}

func TestAHomeReportsHowLongItHasRefusedWrites(t *testing.T) {
	s, a, b := newScripted(t, bulky)
	b.stalled = true
	for range 2 {
		r := write("put 0 5")
		r.Cell, r.Epoch = theCell, s.record.Epoch
		a.group.Step(s.now, msg.To(cell.FirstGuest), &r)
	}
	s.run(time.Second)
	if got := a.report.Home.Refusing; got < 900*time.Millisecond {
		t.Errorf("after a second with no room it reports %v", got)
	}
	b.stalled = false
	s.run(time.Second)
	if got := a.report.Home.Refusing; got != 0 {
		t.Errorf("with room it reports %v", got)
	}
}

// recordSizes is a disk that notes its largest append.
type recordSizes struct {
	replica.Disk
	largest *int
}

func (d recordSizes) Append(first cell.Position, entries []cell.Entry) replica.Ticket {
	size := 0
	for _, e := range entries {
		size += len(e.Changes)
	}
	*d.largest = max(*d.largest, size)
	return d.Disk.Append(first, entries)
}

// The disk limits a record, and reads the whole of one for any of its entries.
func TestABurstOfSettlementsIsBoundedAndWrittenInSmallRecords(t *testing.T) {
	s, largest := &script{rig: newRig(), record: cell.Record{Cell: theCell}}, 0
	a := &scripted{store: s.stores[0], execute: bulky}
	stored := a.disk.Stored(theCell)
	stored.Disk = recordSizes{stored.Disk, &largest}
	a.group = replica.NewGroup(s.now, a.self, a, []replica.Stored{stored})
	s.play(t, "run 500ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
	for range 100 {
		a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxAck{Cell: theCell, From: otherCell, Body: []byte("put 0 1")})
	}
	s.run(time.Second)
	if taken := len(a.ask(t, s, write("count")).Body) - 1; taken < 1 || taken > 12 || largest > 2<<20 {
		t.Errorf("%d settlements of 1 MiB were taken in one turn, and the largest record has %d bytes", taken, largest)
	}
}
