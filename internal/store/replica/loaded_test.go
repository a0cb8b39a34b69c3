package replica_test

import (
	"bytes"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

// payer is a store and its cell's machine, which always has a batch. That is made of the rows from "o" to "p" and
// the value of "g", as they were when it opened, and of the value of "q", which it reads each time.
type payer struct {
	*store
	appender
	loaded string
	// backlog makes "q" count as a message from a backlog, and ballast is how many rows it also gets as it opens.
	backlog, ballast   int
	isolated, inMemory bool
	sent               []string
	// reads has those of the entries that it has sent.
	reads kv.Changes
}

const soundBatch = "o1=5 o2=6 g=7 q=8"

func (p *payer) OpenMachine(_ cell.ID, state kv.Reader) (replica.Machine, error) {
	p.loaded = ""
	for i := range p.ballast {
		_, _ = state.Get(row(i))
	}
	_ = state.Scan([]byte("a"), []byte("z"), func(_, _ []byte) bool { return false })
	err := state.Scan([]byte("o"), []byte("p"), func(key, value []byte) bool {
		p.loaded += fmt.Sprintf("%s=%s ", key, value)
		return true
	})
	g, _ := state.Get([]byte("g"))
	p.loaded += "g=" + string(g)
	return p, err
}

func (p *payer) Route(id cell.ID) cell.Route {
	if p.isolated {
		return cell.Route{Cell: id, Epoch: 1, State: cell.Isolated}
	}
	return cell.Route{Cell: id, Epoch: 1, State: cell.Serving}
}

func (*payer) Destinations(_ cell.Position, visit func(cell.ID)) { visit(otherCell) }

func (p *payer) OutboxBatch(state kv.Reader, _ cell.ID, _ cell.Position, _ int) ([]byte, int, error) {
	q, err := state.Get([]byte("q"))
	return fmt.Appendf(nil, "%s q=%s", p.loaded, q), p.backlog, err
}

// Execute writes "q" again as it finds it, as appkit does to link a message to the next.
func (p *payer) Execute(tx kv.Tx, _ replica.Stamp, _ []byte) ([]byte, error) {
	q, err := tx.Get([]byte("q"))
	tx.Put([]byte("q"), q)
	return []byte(p.loaded), err
}

func (p *payer) Send(to msg.Addr, m msg.Message) {
	if a, ok := m.(*msg.Append); ok {
		for _, e := range a.Entries {
			p.reads = append(p.reads, e.Reads...)
		}
	}
	if batch, ok := m.(*msg.OutboxBatch); ok {
		p.sent = append(p.sent, string(batch.Body))
	} else {
		p.store.Send(to, m)
	}
}

// openPayer opens a cell on a and b, with c as its spare.
func openPayer(t *testing.T, p *payer, spoil func(kv.Memory)) *script {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	rows := kv.Memory{string(row(0)): []byte("v")}
	for pair := range bytes.FieldsSeq([]byte(soundBatch)) {
		key, value, _ := bytes.Cut(pair, []byte("="))
		rows.Put(key, value)
	}
	for _, store := range s.stores[:3] {
		store.seed(rows, false)
	}
	p.store = s.stores[0]
	p.copy().Unloaded = !p.inMemory
	spoil(p.copy().State().Memory)
	p.group = replica.NewGroup(s.now, p.self, p, []replica.Stored{p.disk.Stored(theCell)})
	s.play(t, "run 500ms\nisolate\nplan a a b base=1\ntell a b\nrun 50ms\nopen\nserve spare=c\ntell a b c d")
	return s
}

var wrongLoads = map[string]func(kv.Memory){
	"a changed row":      func(m kv.Memory) { m.Put([]byte("o1"), []byte("9")) },
	"a missing row":      func(m kv.Memory) { m.Delete([]byte("o1")) },
	"a missing last row": func(m kv.Memory) { m.Delete([]byte("o2")) },
	"an extra row":       func(m kv.Memory) { m.Put([]byte("o3"), []byte("9")) },
	"a changed key":      func(m kv.Memory) { m.Put([]byte("g"), []byte("9")) },
	"a missing key":      func(m kv.Memory) { m.Delete([]byte("g")) },
}

func TestNothingThatRestsOnAWrongLoadLeavesTheHome(t *testing.T) {
	for kind, spoil := range wrongLoads {
		for how, p := range map[string]*payer{"batch": {}, "batch after a long load": {ballast: 40_000}, "write": {isolated: true}} {
			s, steps := openPayer(t, p, spoil), "run 400ms"
			if p.isolated {
				steps = "write a x\n" + steps
			}
			if out := s.play(t, steps); len(p.sent) > 0 || strings.Contains(out, "done") || !p.report.Unsound {
				t.Errorf("with %s, a %s: sent %q, and %q", kind, how, p.sent, out)
			}
		}
	}
}

func TestAWrongMessageOnDiskIsNotSent(t *testing.T) {
	spoil := func(m kv.Memory) { m.Put([]byte("q"), []byte("9")) }
	p := &payer{}
	if out := openPayer(t, p, spoil).play(t, "run 400ms"); len(p.sent) > 0 || !strings.Contains(out, "a stands down") {
		t.Errorf("from the start: sent %q, and %q", p.sent, out)
	}

	p = &payer{backlog: 1}
	s := openPayer(t, p, func(kv.Memory) {})
	s.play(t, "run 1500ms")
	spoil(p.disk.Copy(theCell).State().Memory)
	if out := s.play(t, "run 2s"); !slices.Equal(slices.Compact(p.sent), []string{soundBatch}) || !strings.Contains(out, "a stands down") {
		t.Errorf("in a backlog, later: sent %q, and %q", p.sent, out)
	}
}

func TestAMessageThatGoesWrongInARunningHomeIsNotSent(t *testing.T) {
	for how, steps := range map[string]string{"as it is stored": "run 1s", "as a write has copied it": "cut b\nwrite a x\nrun 100ms\nheal b\nrun 1s"} {
		p := &payer{isolated: true}
		s := openPayer(t, p, func(kv.Memory) {})
		s.play(t, "write a x\nrun 1500ms")
		p.disk.Copy(theCell).State().Put([]byte("q"), []byte("9"))
		p.isolated = false
		if out := s.play(t, steps); len(p.sent) > 0 || !strings.Contains(out, "a stands down") {
			t.Errorf("%s: sent %q, and %q", how, p.sent, out)
		}
	}
}

func TestAMessageThatIsProvenTakesNoEntry(t *testing.T) {
	p := &payer{inMemory: true}
	s := openPayer(t, p, func(kv.Memory) {})
	s.play(t, "run 1500ms")
	p.sent, p.reads = nil, nil
	if s.play(t, "run 3s"); len(p.sent) == 0 || len(p.reads) > 0 {
		t.Errorf("sent %q, and had %q checked", p.sent, p.reads)
	}
}

func TestASoundOutboxIsSentAtOnce(t *testing.T) {
	for _, p := range []*payer{{}, {backlog: 1}, {ballast: 40_000}} {
		if out := openPayer(t, p, func(kv.Memory) {}).play(t, "run 150ms"); out != "" || !slices.Equal(p.sent, []string{soundBatch}) {
			t.Errorf("sent %q, and %q", p.sent, out)
		}
	}
}
