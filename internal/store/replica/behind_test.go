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

// farAnswer is how long a batch goes unanswered between the farthest sites of a large cluster of busy stores.
// It and its acknowledgement each wait to share a packet, and there is a round trip for them and one for the commit.
const farAnswer = 2*replica.MaxOutboxDelay + 2*90*time.Millisecond

// remitter is a store and its cell's machine, whose messages are all for one far cell.
type remitter struct {
	*debtor
	// A batch and its acknowledgement each name the last of the messages, which count from one.
	made, settled byte
	answers       []flight
}

func (p *remitter) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return p, nil }

func (p *remitter) Destinations(_ cell.Position, visit func(cell.ID)) {
	if p.made > p.settled {
		visit(otherCell)
	}
}

func (p *remitter) OutboxBatch(kv.Reader, cell.ID, cell.Position, int) ([]byte, int, error) {
	return []byte{p.made}, 0, nil
}

func (p *remitter) Settle(tx kv.Tx, _ replica.Stamp, _ cell.ID, ack []byte) error {
	p.settled = max(p.settled, ack[0])
	tx.Delete([]byte("message"))
	return nil
}

func (p *remitter) Send(to msg.Addr, m msg.Message) {
	if b, ok := m.(*msg.OutboxBatch); ok {
		p.answers = append(p.answers, flight{at: p.now + farAnswer, m: &msg.OutboxAck{Cell: b.From, From: b.Cell, Seq: b.Seq, Body: b.Body}})
	} else {
		p.store.Send(to, m)
	}
}

func (p *remitter) wait(d time.Duration) {
	for end := p.now + d; p.now < end; {
		p.run(time.Millisecond)
		if len(p.answers) > 0 && p.answers[0].at <= p.now {
			p.group.Step(p.now, msg.To(p.self.Store), p.answers[0].m)
			p.answers = p.answers[1:]
		}
	}
}

func TestATransferBehindAnotherSettlesWithinASecond(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	p, disk := &remitter{debtor: &debtor{store: s.stores[0], state: cell.Serving}}, &memdisk.Disk{}
	p.disk, p.group = disk, replica.NewGroup(s.now, p.self, p, []replica.Stored{disk.Stored(theCell)})
	s.play(t, "isolate\nplan a a b\ntell a b\nrun 50ms\nopen\ntell a b")

	const apart = 150 * time.Millisecond
	p.made++
	p.wait(apart)
	p.made++
	if p.wait(time.Second - apart); p.settled == 0 {
		t.Fatal("a lone transfer took over a second")
	}
	if p.wait(apart); p.settled < p.made {
		t.Error("after a second, the second is still pending")
	}
}
