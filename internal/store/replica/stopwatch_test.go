package replica_test

import (
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

func (s alarmStore) TurnTime() time.Duration {
	if s.cell.idle {
		return 0
	}
	return time.Second
}

// plodder is a store whose machine takes 30 ms over each batch.
type plodder struct {
	*sorter
	batches int
}

func (p *plodder) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return p, nil }

func (p *plodder) TurnTime() time.Duration { return time.Duration(p.batches) * 30 * time.Millisecond }

func (p *plodder) Receive(kv.Tx, replica.Stamp, cell.ID, []byte) ([]byte, error) {
	p.batches++
	return nil, nil
}

func TestSlowBatchesOfManyCellsAreSpreadOverFlushes(t *testing.T) {
	const senders = 20
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	a := &plodder{sorter: &sorter{store: s.stores[0]}}
	a.disk = &memdisk.Disk{}
	a.group = replica.NewGroup(s.now, a.self, a, []replica.Stored{a.disk.Stored(theCell)})
	s.play(t, strings.ReplaceAll(openEmpty, "; ", "\n"))
	for from := range cell.ID(senders) {
		a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: from})
	}
	more := a.group.Flush(s.now)
	if a.batches != 2 || !more {
		t.Errorf("one flush ran %d batches, and asked for another: %v", a.batches, more)
	}
	s.run(300 * time.Millisecond)
	if a.batches != senders || len(a.answered) != senders {
		t.Errorf("of %d batches, %d were run and %d answered", senders, a.batches, len(a.answered))
	}
}
