package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// hearBusy has testCell's home say that it sheds.
func (w *world) hearBusy() {
	w.bands.Hear(w.now, storeOf(0), &msg.Reply{Banded: true, Band: msg.Band{All: [msg.Classes]msg.Width{msg.ClassPage: 1}}})
}

func TestBusyStoreIsSeldomProbed(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(3 * time.Second)
	w.dead[storeOf(0)] = true
	detours := 0
	w.sent = func(p packet) {
		if p.addr.Via != 0 {
			detours++
		}
	}
	w.Submit(w.now, Request{Cell: testCell, Timeout: 5 * time.Second}, &testCaller{answer: func(Answer) {}})
	for range 30 {
		w.hearBusy()
		w.wait(100 * time.Millisecond)
	}
	if detours != 1 {
		t.Errorf("another way was tried %d times in 3 s, want once", detours)
	}
}

// No one of these callers waits for as long as a busy store is left alone.
func TestHurriedCallersFindADetourToo(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(3 * time.Second)
	w.cut[storeOf(0)] = true
	for range 30 {
		w.Submit(w.now, Request{Cell: testCell, Timeout: time.Second}, &testCaller{answer: func(Answer) {}})
		w.hearBusy()
		w.wait(100 * time.Millisecond)
	}
	if w.Stats().Detours != 1 {
		t.Errorf("%d detours after 3 s of silence, want 1", w.Stats().Detours)
	}
}

func TestAnAccountThatFillsItsCellLeavesRoomForOthers(t *testing.T) {
	w := newWorld(1, Limits{PerCell: 640, Total: 10_000})
	w.wait(3 * time.Second)
	submit := func(account uint32, n int) (admitted int) {
		before := w.Stats().Waiting
		for range n {
			w.Submit(w.now, Request{Cell: testCell, Timeout: 5 * time.Second, Party: msg.Party{Account: account}}, &testCaller{answer: func(Answer) {}})
		}
		return w.Stats().Waiting - before
	}
	for range 2 {
		hot, mate, others := submit(1, 1000), submit(2, 5), 0
		for account := range uint32(100) {
			others += submit(3+account, 1)
		}
		if hot != 650 || mate != 5 || others != 65 {
			t.Errorf("%d of the hot account's requests wait, %d of a cell-mate's, and %d of a hundred more", hot, mate, others)
		}
		w.wait(6 * time.Second)
	}
}
