package replica_test

import (
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/kv/record"
)

const openEmpty = "run 500ms; isolate; plan a a b; tell a b; run 50ms; open; serve; tell a b; run 100ms"

// sorter is a store and its streaming machine, which adds each batch and acknowledgement to the row "k", and then fails as that says.
type sorter struct {
	*store
	appender
	answered []cell.ID
}

var _ cellgate.Preloader = (*sorter)(nil)

func (s *sorter) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return s, nil }
func (*sorter) Panicked(cell.ID, any)                                     {}
func (*sorter) NewDestinations(_, _ cell.Position, _ func(cell.ID))       {}
func (*sorter) NextBatch(_ cell.ID, _, _ cell.Position) []byte            { return nil }

func (*sorter) Settle(tx kv.Tx, _ replica.Stamp, _ cell.ID, body []byte) error {
	value, err := tx.Get([]byte("k"))
	tx.Put([]byte("k"), slices.Concat(value, body))
	switch string(body) {
	case "panic":
		panic("a bug")
	case "malformed":
		return record.ErrMalformed
	case "missing":
		return record.ErrMissing
	case "vast":
		tx.Put(body, make([]byte, cellgate.MaxEntryBytes))
	}
	return err
}

func (s *sorter) Receive(tx kv.Tx, at replica.Stamp, from cell.ID, body []byte) ([]byte, error) {
	return nil, s.Settle(tx, at, from, body)
}

func (s *sorter) PreloadBatch(tx kv.Tx, at replica.Stamp, from cell.ID, body []byte) {
	_ = s.Settle(tx, at, from, body)
}

func (*sorter) PreloadAck(kv.Tx, replica.Stamp, cell.ID, []byte) {}

func (s *sorter) Send(to msg.Addr, m msg.Message) {
	if ack, ok := m.(*msg.OutboxAck); ok {
		s.answered = append(s.answered, ack.Cell)
	} else {
		s.store.Send(to, m)
	}
}

func TestAMessageThatFailsCostsThoseInItsEntryNothing(t *testing.T) {
	for _, bad := range []string{"panic", "malformed", "missing", "vast"} {
		for _, dryRuns := range []bool{false, true} {
			s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
			a := &sorter{store: s.stores[0]}
			a.group = replica.NewGroup(s.now, a.self, a, []replica.Stored{a.disk.Stored(theCell)})
			s.do(t, openEmpty)
			if dryRuns {
				a.copy().Misses = func() bool { return false }
			}
			for from, body := range []string{"a", "b", bad, "c", bad, bad, "d"} {
				var m msg.Message = &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: cell.ID(from), Body: []byte(body)}
				if from == 1 || from == 4 {
					m = &msg.OutboxAck{Cell: theCell, From: cell.ID(from), Body: []byte(body)}
				}
				a.group.Step(s.now, msg.To(a.self.Store), m)
			}
			s.run(200 * time.Millisecond)
			if got := s.named("b").copy().State().Memory["k"]; string(got) != "abcd" || !slices.Equal(a.answered, []cell.ID{0, 3, 6}) {
				t.Errorf("%s, dry runs %t: the standby has %q, and cells %v were answered", bad, dryRuns, got, a.answered)
			}
			if left := a.group.Leftovers(); left != "" {
				t.Error(left)
			}
		}
	}
}

// muddler is a sorter with messages for one cell, of which it can make no batch.
type muddler struct {
	sorter
	fail  func() error
	calls int
}

func (m *muddler) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return m, nil }
func (*muddler) Destinations(_ cell.Position, visit func(cell.ID))         { visit(otherCell) }
func (*muddler) Route(cell.ID) cell.Route                                  { return cell.Route{Epoch: 1, State: cell.Serving} }

func (m *muddler) OutboxBatch(kv.Reader, cell.ID, cell.Position, int) ([]byte, int, error) {
	m.calls++
	return nil, 0, m.fail()
}

func TestABatchThatCannotBeMadeStallsOnlyItsMessages(t *testing.T) {
	for _, fail := range []func() error{func() error { return record.ErrMalformed }, func() error { panic("a bug") }} {
		s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
		a := &muddler{sorter: sorter{store: s.stores[0]}, fail: fail}
		a.group = replica.NewGroup(s.now, a.self, a, []replica.Stored{a.disk.Stored(theCell)})
		out := s.do(t, openEmpty+"; run 10s; write a x; run 100ms")
		if stalls := a.group.Stalls(s.now); !strings.Contains(out, "done x") || len(stalls) != 1 || a.calls > 20 {
			t.Errorf("after %d tries the stalls are %v:\n%s", a.calls, stalls, out)
		}
	}
}
