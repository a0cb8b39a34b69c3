package replica_test

import (
	"errors"
	"strconv"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/protocol/timer"
	"github.com/ferrowise/cellgate/internal/store/replica"
	"github.com/ferrowise/cellgate/kv"
)

func (*store) Panicked(_ cell.ID, cause any) { panic(cause) }
func (*scripted) Panicked(cell.ID, any)      {}
func (alarmStore) Panicked(cell.ID, any)     {}

func TestAMachineMayReuseTheBufferOfItsResult(t *testing.T) {
	buf := make([]byte, 0, 16)
	s, a, _ := newScripted(t, func(_ kv.Tx, command string) []byte { return append(buf, command...) })
	names := []string{"ann", "bob", "cyd"}
	for _, name := range names {
		a.group.Step(s.now, msg.To(cell.FirstGuest), &msg.Request{Cell: theCell, Epoch: s.record.Epoch, Timeout: time.Second, Write: true, Body: []byte(name)})
	}
	s.run(200 * time.Millisecond)
	for i, name := range names {
		if got := string(a.replies[i].Body); got != name {
			t.Errorf("%s was answered with %q", name, got)
		}
	}
}

func TestAMachineMayChangeAValueThatItHasRead(t *testing.T) {
	s, a, _ := newScripted(t, func(tx kv.Tx, key string) []byte {
		value, _ := tx.Get([]byte(key))
		if value == nil {
			value = []byte("0")
		}
		value[0]++
		tx.Put([]byte("n"), value)
		return value
	})
	for _, step := range [][2]string{{"n", "1"}, {"n", "2"}, {"n", "3"}, {"\x01\x02reserved", "1"}} {
		if r := a.ask(t, s, write(step[0])); string(r.Body) != step[1] {
			t.Fatalf("%q got status %d and %q", step, r.Status, r.Body)
		}
	}
}

func TestAMachinesPanicCostsOnlyItsCall(t *testing.T) {
	s, a, _ := newScripted(t, func(tx kv.Tx, command string) []byte {
		result := bulky(tx, command)
		if command == "panic" {
			panic("a bug")
		}
		return result
	})
	for i, r := range []msg.Request{write("panic"), {Body: []byte("panic")}, {Body: []byte("panic"), Await: true}} {
		if reply := a.ask(t, s, r); reply.Status != msg.Unavailable {
			t.Errorf("%+v got status %d", r, reply.Status)
		}
		a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxBatch{Cell: theCell, Epoch: s.record.Epoch, From: otherCell, Body: r.Body})
		a.group.Step(s.now, msg.To(a.self.Store), &msg.OutboxAck{Cell: theCell, From: otherCell, Body: r.Body})
		if reply := a.ask(t, s, write("count")); string(reply.Body) != strings.Repeat("+", i+1) {
			t.Errorf("after %d writes, the next got status %d and %q", i, reply.Status, reply.Body)
		}
	}
	if left := a.group.Leftovers(); left != "" {
		t.Error(left)
	}
}

func TestATimerThatWasUndoneIsTriedAgainUntilItIsCancelled(t *testing.T) {
	for _, name := range []string{"vast", "panic", "poison"} {
		a := newAlarms(t)
		a.write(name + " 1s")
		a.write("x 2s")
		a.expectFires("x", 0, a.script.now+2*time.Second+calmDelay)
		for range 50 {
			a.play("run 100ms")
			if len(a.home().group.FailingTimers()) != 1 {
				t.Fatalf("%s: at %v the timer is not reported", name, a.script.now)
			}
		}
		a.write(name + " cancel")
		a.play("run 6s")
		if len(a.home().group.FailingTimers()) != 0 {
			t.Errorf("%s: the timer is still reported", name)
		}
		if clock, _ := timer.ReadClock(a.state()); clock.Count != 0 || a.fires != 3 || a.state()[name] != nil {
			t.Errorf("%s: %d timers are left after %d calls of Fire", name, clock.Count, a.fires)
		}
	}
}

// slipper is a store whose machine returns an error of its own.
type slipper struct {
	alarmStore
	err error
}

func (s slipper) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { return s, nil }

func (s slipper) Execute(kv.Tx, replica.Stamp, []byte) ([]byte, error) { return nil, s.err }

func (s slipper) QueryAt(kv.Reader, time.Duration, []byte) ([]byte, error) { return nil, s.err }

func (s slipper) Damaged(_ cell.ID, cause error) {
	if !errors.Is(cause, replica.ErrMachine) {
		s.cell.Errorf("a sound copy was taken for damaged: %v", cause)
	}
}

func TestAMachinesOwnErrorNeitherStopsTheStoreNorCondemnsTheCopy(t *testing.T) {
	for _, err := range []error{strconv.ErrSyntax, (*strconv.NumError)(nil)} {
		a := newAlarms(t)
		s := a.home()
		s.self.Boot++
		s.disk = s.disk.Image()
		s.group = replica.NewGroup(s.now, s.self, slipper{alarmStore{store: s, cell: a}, err}, []replica.Stored{s.disk.Stored(theCell)})
		a.play("run 10s")
		a.move("a", "b")
		for _, write := range []bool{false, true} {
			a.replies = nil
			a.send(msg.Request{Write: write})
			a.play("run 100ms")
			if len(a.replies) != 1 || a.replies[0].Status != msg.Unavailable {
				t.Errorf("the replies are %+v", a.replies)
			}
		}
	}
}

// nonStarter is a store whose application panics as it opens a cell.
type nonStarter struct{ slipper }

func (nonStarter) OpenMachine(cell.ID, kv.Reader) (replica.Machine, error) { panic("a bug") }

func TestAPanicInOpenLeavesTheCellToAnotherStore(t *testing.T) {
	a := newAlarms(t)
	a.write("x 5s")
	a.play("run 200ms")
	s := a.home()
	s.self.Boot++
	s.disk = s.disk.Image()
	s.group = replica.NewGroup(s.now, s.self, nonStarter{slipper{alarmStore: alarmStore{store: s, cell: a}}}, []replica.Stored{s.disk.Stored(theCell)})
	a.play("run 10s")
	a.move("a", "b")
	a.play("run 10s")
	if a.fires != 0 {
		t.Fatal("the cell has served without a machine")
	}
	a.move("b", "a")
	a.expectFires("x", 0, a.script.now+5*time.Second+calmDelay)
}
