package replica_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/internal/tools/sim/memdisk"
)

func TestThousandsOfTimersThatFallDueTogetherAreOnTime(t *testing.T) {
	a := newAlarms(t)
	a.idle = true
	due := a.script.now + 3*time.Second
	for i := range 3000 {
		if a.write(fmt.Sprintf("x%04d %v", i, due-a.script.now)); i%500 == 0 {
			a.play("run 100ms")
		}
	}
	a.expectFires("x2999", due, due+2*time.Second)
}

func TestAQueryHasItsTimerFiredOnceAndOutOfTurnButNeverEarly(t *testing.T) {
	a := newAlarms(t)
	for i := range 500 {
		a.write(fmt.Sprintf("a%03d 1s", i))
	}
	a.write("panic 1s")
	a.write("last 1s")
	expect := func(name, want string) {
		t.Helper()
		a.replies = nil
		a.send(msg.Request{Body: []byte("await " + name)})
		a.send(msg.Request{Body: []byte("await " + name)})
		if want != "" && len(a.replies) > 0 {
			t.Error("the answer did not wait for the timer's entry")
		}
		a.play("run 100ms")
		if len(a.replies) != 2 || string(a.replies[1].Body) != want || string(a.state()[name]) != want {
			t.Errorf("%s has %q, and the answers are %+v", name, a.state()[name], a.replies)
		}
	}
	a.play("run 500ms")
	expect("last", "")
	a.play("run 500ms")
	expect("last", "!")
	if a.state()["a499"] != nil {
		t.Error("it waited for its turn")
	}
	expect("panic", "")
	a.expectFires("a499", 0, a.script.now+7*time.Second)
	a.expectFires("last", 0, a.script.now)
}

func TestAStallIsStillReportedAfterItsSenderMoves(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	m, disk := &mirror{debtor: &debtor{store: s.stores[0], state: cell.Serving}}, &memdisk.Disk{}
	m.disk, m.group = disk, replica.NewGroup(s.now, m.self, m, []replica.Stored{disk.Stored(theCell)})
	stallsAfter := func(term time.Duration) int {
		s.play(t, "isolate\nplan a a b\ntell a b\nrun 500ms\nopen\ntell a b")
		m.epoch = s.record.Epoch
		m.run(s, term)
		return len(m.group.Stalls(s.now))
	}
	if before, after := stallsAfter(10*time.Second), stallsAfter(2*time.Second); before != 1 || after != 1 {
		t.Errorf("there were %d stalls before the move, and %d after", before, after)
	}
}

func TestAnUnansweredStallIsStillReportedAfterItsSenderMoves(t *testing.T) {
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	d, disk := &debtor{store: s.stores[0], state: cell.Serving}, &memdisk.Disk{}
	d.disk, d.group = disk, replica.NewGroup(s.now, d.self, d, []replica.Stored{disk.Stored(theCell)})
	stallsAfter := func(term time.Duration) int {
		s.play(t, "isolate\nplan a a b\ntell a b\nrun 500ms\nopen\ntell a b")
		s.run(term)
		return len(d.group.Stalls(s.now))
	}
	if before, after := stallsAfter(30*time.Second), stallsAfter(5*time.Second); before == 0 || after != before {
		t.Errorf("there were %d stalls before the move, and %d after", before, after)
	}
}

// wanderer is a debtor whose receivers can move.
type wanderer struct {
	*debtor
	epoch cell.Epoch
}

func (w *wanderer) Route(id cell.ID) cell.Route {
	return cell.Route{Cell: id, Epoch: w.epoch, State: w.state}
}

func TestAStallOutlastsAMoveOfItsReceiverAndEndsForGoodWithAnAnswer(t *testing.T) {
	const move = "isolate\nplan a a b\ntell a b\nrun 500ms\nopen\ntell a b"
	s := &script{rig: newRig(), record: cell.Record{Cell: theCell}}
	w, disk := &wanderer{&debtor{store: s.stores[0], state: cell.Serving}, 1}, &memdisk.Disk{}
	w.disk, w.group = disk, replica.NewGroup(s.now, w.self, w, []replica.Stored{disk.Stored(theCell)})
	expectAfter := func(d time.Duration, want int) {
		t.Helper()
		s.run(d)
		if got := len(w.group.Stalls(s.now)); got != want {
			t.Errorf("there are %d stalls, want %d", got, want)
		}
	}
	s.play(t, move)
	expectAfter(30*time.Second, backlogs)
	w.epoch, w.state = 2, cell.Isolated
	expectAfter(time.Second, 0)
	w.epoch, w.state = 5, cell.Serving
	expectAfter(time.Second, backlogs)
	for _, ack := range w.acks {
		w.group.Step(s.now, msg.To(w.self.Store), ack)
	}
	expectAfter(time.Second, 0)
	s.play(t, move)
	expectAfter(time.Second, 0)
}
