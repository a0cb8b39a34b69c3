package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

const otherCell = theCell + 1

// twoCellStore is a store with a second cell, for which the first always has messages.
type twoCellStore struct {
	*store
	other cell.Record
}

type sendingMachine struct{ appender }

func (sendingMachine) Destinations(_ cell.Position, visit func(cell.ID)) { visit(otherCell) }

func (*twoCellStore) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) {
	return sendingMachine{}, nil
}

func (p *twoCellStore) Report(r msg.Report) {
	if r.Cell == theCell {
		p.report = r
	}
}

func (p *twoCellStore) Learned(r cell.Record) {
	if r.Cell == otherCell {
		p.other = r
	}
}

func TestHomeWithHeldMessagesLearnsTheRouteFromItsStandby(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	var offices []*twoCellStore
	for _, st := range s.stores {
		p, disk := &twoCellStore{store: st}, &memdisk.Disk{}
		st.disk, st.group = disk, replica.NewGroup(s.now, st.self, p, []replica.Stored{disk.Stored(theCell), disk.Stored(otherCell)})
		offices = append(offices, p)
	}
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\ntell a b")
	home, standby := offices[0], offices[1]
	news := cell.Record{Cell: otherCell, Epoch: 9, State: cell.Isolated}
	standby.group.Step(s.now, msg.To(cell.Member(0)), &msg.Records{Records: []cell.Record{news}})

	if s.run(2 * time.Second); home.other == news {
		t.Error("the home asked within the time that a failover may take")
	}
	if s.run(2 * time.Second); home.other != news {
		t.Errorf("the home still has %+v", home.other)
	}
}
