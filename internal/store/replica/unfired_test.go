package replica_test

import (
	"fmt"
	"testing"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func (a *alarms) expectReply(r msg.Request, status msg.Status, body string) {
	a.Helper()
	a.replies = nil
	a.send(r)
	a.play("run 100ms")
	if len(a.replies) != 1 {
		a.Fatalf("%q got %d replies", r.Body, len(a.replies))
	}
	if got := a.replies[0]; got.Status != status || string(got.Body) != body {
		a.Errorf("%q got %+v, want %v and %q", r.Body, got, status, body)
	}
}

func TestAWriteHasItsTimerFiredFirstButNeverEarly(t *testing.T) {
	a := newAlarms(t)
	for i := range 500 {
		a.write(fmt.Sprintf("a%03d 1s", i))
	}
	a.write("last 1s")
	a.play("run 500ms")
	a.expectReply(write("await last"), msg.Unavailable, "")
	a.play("run 500ms")
	a.expectReply(write("await last"), msg.Done, "!")
	if a.state()["a499"] != nil {
		t.Error("it waited for its turn")
	}
	a.move("b", "a")
	a.play("run 3s")
	a.expectReply(write("await last"), msg.Done, "!")
}

func TestATimerThatFailsRefusesOnlyWhatCannotDoWithoutIt(t *testing.T) {
	a := newAlarms(t)
	a.write("poison 1s")
	a.play("run 2s")
	a.expectReply(write("await poison"), msg.Unavailable, "")
	a.expectReply(msg.Request{Body: []byte("await poison")}, msg.Unavailable, "")
	a.expectReply(msg.Request{Body: []byte("prefer poison")}, msg.Done, "unfired")
	a.expectReply(write("other 1s"), msg.Done, "")
}

func TestAskingForATimerThatFailsHoldsUpNoEarlierOne(t *testing.T) {
	a := newAlarms(t)
	for i := range 500 {
		a.write(fmt.Sprintf("a%03d 1s", i))
	}
	a.write("poison 1s")
	a.play("run 1100ms")
	for range 19 {
		a.expectReply(write("await poison"), msg.Unavailable, "")
	}
	if a.state()["a499"] == nil {
		t.Error("a sound timer is 2 s late")
	}
}

func TestAskingForATimerWhoseDryRunPanicsHoldsUpNoOther(t *testing.T) {
	a := newAlarms(t)
	a.write("panic 1s")
	a.write("x 2s")
	a.home().missNext(0)
	for range 240 {
		a.send(msg.Request{Body: []byte("prefer panic")})
		a.play("run 10ms")
	}
	if a.state()["x"] == nil {
		t.Error("a sound timer is late")
	}
}
