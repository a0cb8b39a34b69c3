package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
	"github.com/ferrowise/cellgate/kv"
)

func (p *scripted) Pending() int { return p.unsettled }

func TestAHomeCountsACostlyWritesMessagesUntilTheySettle(t *testing.T) {
	var home *scripted
	s, home, _ := newScripted(t, func(kv.Tx, string) []byte { home.unsettled += 700; return []byte("sent") })
	expect := func(want admission.FanOut) {
		t.Helper()
		if got := home.group.Unanswered(s.now, false).FanOut; got != want {
			t.Errorf("%v are counted, want %v", got, want)
		}
	}
	for id, cost := range []uint32{10, 2000} {
		home.group.Step(s.now, msg.To(cell.FirstGuest), &msg.Request{ID: uint64(id), Cell: theCell, Epoch: s.record.Epoch, Write: true, Cost: cost, Timeout: time.Second})
	}
	s.play(t, "run 100ms")
	expect(admission.FanOut{2: 700})
	home.unsettled -= 500
	expect(admission.FanOut{2: 200})
	s.play(t, "run 5s")
	expect(admission.FanOut{})
}

func TestAHomeKnowsTheRetryOfAWriteThatHasSentMessages(t *testing.T) {
	var home *scripted
	s, home, _ := newScripted(t, func(_ kv.Tx, command string) []byte {
		if command == "accepted" {
			home.unsettled += 700
		}
		return []byte(command)
	})
	for id, command := range []string{"accepted", "refused"} {
		r := &msg.Request{ID: uint64(id), Cell: theCell, Epoch: s.record.Epoch, Write: true, MayShare: true, Cost: 2000, Timeout: time.Second, Body: []byte(command)}
		home.group.Step(s.now, msg.To(cell.FirstGuest), r)
		s.play(t, "run 5s")
		if got := home.group.HasFannedOut(r); got != (command == "accepted") {
			t.Errorf("a write that was %s is known: %v", command, got)
		}
	}
}

func TestTheNextHomeKnowsTheRetryOfAWriteThatHasSentMessages(t *testing.T) {
	if knownbug.Shows(t, "is taken for a new write") {
		return
	}
	var home *scripted
	s, home, next := newScripted(t, func(kv.Tx, string) []byte { home.unsettled += 700; return []byte("sent") })
	r := &msg.Request{Cell: theCell, Epoch: s.record.Epoch, Write: true, MayShare: true, Cost: 2000, Timeout: time.Second}
	home.group.Step(s.now, msg.To(cell.FirstGuest), r)
	s.play(t, "run 100ms\nisolate\nplan b b a\ntell a b\nrun 500ms\nopen\nserve\ntell a b\nrun 100ms")
	if r.Epoch = s.record.Epoch; !next.group.HasFannedOut(r) {
		t.Error("its retry is taken for a new write")
	}
}

// feePayer also has some messages for one cell, which may be closed.
type feePayer struct {
	*scripted
	fees  int
	state cell.State
}

func (p *feePayer) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return p, nil }
func (p *feePayer) Route(id cell.ID) cell.Route {
	return cell.Route{Cell: id, Epoch: 1, State: p.state}
}
func (p *feePayer) Pending() int           { return p.unsettled + p.fees }
func (p *feePayer) PendingFor(cell.ID) int { return p.fees }

func (p *feePayer) Destinations(_ cell.Position, visit func(cell.ID)) {
	if p.fees > 0 {
		visit(otherCell)
	}
}

// Fire gives it timers, as the wallet has, so that its home wraps it.
func (*feePayer) Fire(kv.Tx, replica.Stamp, time.Duration, []byte) error { return nil }

func (p *feePayer) QueryAt(state kv.Reader, _ time.Duration, query []byte) ([]byte, error) {
	return p.Query(state, query)
}

func TestMessagesForAClosedCellDoNotPassForACostlyWrites(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	var homes []*feePayer
	for _, store := range s.stores[:2] {
		p := &feePayer{scripted: &scripted{store: store}, fees: 1, state: cell.Isolated}
		p.execute = func(kv.Tx, string) []byte { p.unsettled += 700; return []byte("sent") }
		p.disk = &memdisk.Disk{}
		p.group = replica.NewGroup(s.now, p.self, p, []replica.Stored{p.disk.Stored(theCell)})
		homes = append(homes, p)
	}
	s.play(t, "run 500ms\nisolate\nplan a a b\ntell a b\nrun 50ms\nopen\nserve\ntell a b\nrun 100ms")
	home := homes[0]
	expect := func(when string, want int) {
		t.Helper()
		s.play(t, "run 200ms")
		if got := home.group.Unanswered(s.now, false).FanOut[2]; got != want {
			t.Errorf("%s, %d are counted, want %d", when, got, want)
		}
	}
	home.group.Step(s.now, msg.To(cell.FirstGuest), &msg.Request{Cell: theCell, Epoch: s.record.Epoch, Write: true, Cost: 2000, Timeout: time.Second})
	home.unsettled, home.fees = 200, 5000
	expect("while it is closed", 200)
	home.state = cell.Serving
	expect("while it catches up", 200)
	home.fees = 1
	expect("once it has", 201)
	home.fees = 301
	expect("from then on", 501)
	s.play(t, "run 5s")
	home.group.Step(s.now, msg.To(cell.FirstGuest), &msg.Request{ID: 1, Cell: theCell, Epoch: s.record.Epoch, Write: true, Cost: 2000, Timeout: time.Second})
	home.unsettled, home.fees = home.unsettled-600, 5000
	expect("once it has long been silent", 100)
}
