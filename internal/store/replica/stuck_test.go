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

// mirror is a debtor that receives its own batches, and so answers them as another cell would. It settles none.
type mirror struct {
	*debtor
	epoch cell.Epoch
	// takes says that the receiver gets on, as through the messages of one large group.
	takes    bool
	batches  int
	returned []msg.Message
}

func (m *mirror) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return m, nil }
func (*mirror) Destinations(_ cell.Position, visit func(cell.ID))         { visit(otherCell) }
func (*mirror) Settle(kv.Tx, replica.Stamp, cell.ID, []byte) error        { return nil }

func (m *mirror) Receive(tx kv.Tx, _ replica.Stamp, _ cell.ID, _ []byte) ([]byte, error) {
	if m.batches++; m.takes {
		tx.Put([]byte("cursor"), []byte{byte(m.batches)})
	}
	return nil, nil
}

func (m *mirror) Send(to msg.Addr, sent msg.Message) {
	switch p := sent.(type) {
	case *msg.OutboxBatch:
		p.Cell, p.From, p.Epoch = p.From, p.Cell, m.epoch
	case *msg.OutboxAck:
		p.Cell, p.From = p.From, p.Cell
	default:
		m.store.Send(to, sent)
		return
	}
	m.returned = append(m.returned, sent)
}

// run returns how many batches were received in a time, and how many messages were read for them.
func (m *mirror) run(s *script, d time.Duration) (batches, read int) {
	m.batches, m.read = 0, [backlogs]int{}
	for end := s.now + d; s.now < end; {
		s.run(10 * time.Millisecond)
		returned := m.returned
		m.returned = nil
		for _, p := range returned {
			m.group.Step(s.now, msg.To(m.self.Store), p)
		}
	}
	return m.batches, m.read[0]
}

func TestMessagesThatTheirCellCannotTakeAreOfferedRarely(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	m, disk := &mirror{debtor: &debtor{store: s.stores[0], state: cell.Serving}}, &memdisk.Disk{}
	m.disk, m.group = disk, replica.NewGroup(s.now, m.self, m, []replica.Stored{disk.Stored(theCell)})
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\ntell a b")
	m.epoch = s.record.Epoch

	expectStalls := func(want int) {
		t.Helper()
		if got := m.group.Stalls(s.now); len(got) != want {
			t.Errorf("the stalls are %v, want %d", got, want)
		}
	}
	m.run(s, 4*time.Second)
	expectStalls(0)
	m.run(s, 2*time.Second)
	expectStalls(1)
	m.run(s, 54*time.Second)
	if batches, read := m.run(s, time.Minute); batches < 5 || batches > 7 || read > batches {
		t.Errorf("in their second minute, %d messages were offered in %d batches", read, batches)
	}
	if stalled := m.group.Outboxes(s.now).Stalled; stalled < 2*time.Minute-time.Second {
		t.Errorf("they count as stalled for %v", stalled)
	}
	m.takes = true
	m.run(s, 10*time.Second)
	if batches, read := m.run(s, time.Second); batches < 5 || read < batches*batchSize {
		t.Errorf("a receiver that gets on was offered %d messages in %d batches in a second", read, batches)
	}
	expectStalls(0)
	s.run(10 * time.Second) // From here no batch is answered.
	expectStalls(0)
	s.run(15 * time.Second)
	expectStalls(1)
}
