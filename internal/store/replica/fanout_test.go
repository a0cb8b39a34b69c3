package replica_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/admission"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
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
