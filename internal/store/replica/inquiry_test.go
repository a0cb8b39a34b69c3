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

// scripted is a store whose machine runs a function for each write and each read, and that keeps its replies.
type scripted struct {
	*store
	appender
	execute func(tx kv.Tx, command string) []byte
	replies []*msg.Reply
	opened  int

	repeatsMustRun bool
	unsettled      int
}

// newScripted returns a script whose cell is open on a and b.
func newScripted(t *testing.T, execute func(tx kv.Tx, command string) []byte) (_ *script, a, b *scripted) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	a, b = &scripted{store: s.stores[0], execute: execute}, &scripted{store: s.stores[1], execute: execute}
	for _, p := range []*scripted{a, b} {
		p.disk = &memdisk.Disk{}
		p.group = replica.NewGroup(s.now, p.self, p, []replica.Stored{p.disk.Stored(theCell)})
	}
	s.play(t, "run 500ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
	return s, a, b
}

func (p *scripted) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) {
	p.opened++
	return p, nil
}

func (p *scripted) Execute(tx kv.Tx, _ replica.Stamp, command []byte) ([]byte, error) {
	return p.execute(tx, string(command)), nil
}

func (p *scripted) Query(_ kv.Reader, query []byte) ([]byte, error) {
	return p.execute(kv.Memory{}, string(query)), nil
}

func (p *scripted) Send(to msg.Addr, m msg.Message) {
	if reply, ok := m.(*msg.Reply); ok {
		p.replies = append(p.replies, reply)
	} else {
		p.store.Send(to, m)
	}
}

// ask sends a request in the present epoch, and returns its reply.
func (p *scripted) ask(t *testing.T, s *script, r msg.Request) *msg.Reply {
	t.Helper()
	r.Cell, r.Epoch, r.Timeout, p.replies = theCell, s.record.Epoch, time.Second, nil
	p.group.Step(s.now, msg.To(cell.FirstGuest), &r)
	s.run(200 * time.Millisecond)
	if len(p.replies) != 1 {
		t.Fatalf("%q got %d replies", r.Body, len(p.replies))
	}
	return p.replies[0]
}

func TestAnInquirySaysWhetherItsResultPredatesTheNextEpoch(t *testing.T) {
	s, a, b := newScripted(t, func(tx kv.Tx, command string) []byte {
		switch key := []byte(command[1:]); command[0] {
		case '+':
			tx.Put(key, []byte("paid"))
		case '?':
			_, _ = tx.Get(key)
		}
		return nil
	})
	stamp := s.record.Epoch
	a.ask(t, s, msg.Request{Write: true, Body: []byte("+own")})
	s.play(t, "isolate\nplan b b a\ntell a b\nrun 500ms\nopen\ntell a b\nrun 100ms")
	b.ask(t, s, msg.Request{Write: true, Body: []byte("+twin")})
	for command, want := range map[string]bool{"?own": true, "?twin": false, "from memory": false} {
		if r := b.ask(t, s, msg.Request{Write: true, Body: []byte(command), AsOf: stamp}); r.Status != msg.Done || r.Predates != want {
			t.Errorf("%s got %+v", command, r)
		}
	}
}
