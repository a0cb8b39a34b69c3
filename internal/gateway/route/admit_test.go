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
