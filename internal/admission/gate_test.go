package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func TestAQueueIsAnOverloadSoonerWhereCommitsAreSlow(t *testing.T) {
	const perStep = 100
	for commit, want := range map[time.Duration]bool{60 * time.Millisecond: false, answerWithin: true} {
		var b backlog
		overload := false
		// After five seconds at its capacity, half as much again comes for one. The queue reaches half a second's work.
		for i, queued := 0, 0; i < 60; i++ {
			came := perStep + perStep/2*(i/50)
			for range came {
				b.arrived(&msg.Request{Cost: 1})
			}
			b.served.count, queued = perStep, queued+came-perStep
			overload = b.step(step, queued, commit, queued > 0)
		}
		if overload != want {
			t.Errorf("with commits of %v, an overload is %v, want %v", commit, overload, want)
		}
	}
}

func TestAShortQueueIsAnOverloadOnceItsCallersComeBack(t *testing.T) {
	for _, comeBack := range []bool{false, true} {
		w := newTestWorker(100)
		for range 3 * time.Second / testTurn {
			w.offer(10, true, 10)
			w.turn()
		}
		for range time.Second / testTurn {
			w.offer(8, true, 10)
			r := w.request(true, 10)
			for range 3 {
				if !comeBack {
					r = w.request(true, 10)
				}
				w.Push(w.at, msg.Addr{}, r)
			}
			w.turn()
		}
		if got := w.shedder.Pace().Overloaded; got != comeBack {
			t.Errorf("with 0.1 s of work queued, an overload is %v, want %v", got, comeBack)
		}
	}
}

// Transfers would otherwise catch up just when every standby is late.
func TestWritesThatALateStandbyHoldsCountInThePace(t *testing.T) {
	var s Shedder
	s.Consult(time.Second, new(Queue), Unanswered{AllWrites: 1000})
	if got := s.Pace().AnswerTime; got != answerWithin {
		t.Errorf("a write seems to take %v, want %v", got, answerWithin)
	}
}

// The gate once tightened in an overload, until it passed fewer of such slow writes than the usual load has.
func TestSlowCommitsDoNotKeepAnOverloadGoing(t *testing.T) {
	const commitTurns, usual = 45, 5
	w := newTestWorker(20 * usual)
	idle := make([]Queue, idleQueues-1)
	uncommitted := make([]int, commitTurns)
	run := func(d time.Duration, writes int) (taken int) {
		for range d / testTurn {
			w.at -= 2 * BusyWait
			w.offer(writes, true, 10)
			w.at, w.served = w.at+2*BusyWait, byClass{}
			for i := range idle {
				w.shedder.Consult(w.at, &idle[i], Unanswered{})
			}
			w.turn()
			n := int(w.served[msg.ClassWrite]) / 10
			w.open.Writes, taken = w.open.Writes+n-uncommitted[0], taken+n
			uncommitted = append(uncommitted[1:], n)
		}
		return taken
	}
	run(3*time.Second, usual)
	run(8*time.Second, 4*usual)
	if w.shedder.Admitted() == 1 {
		t.Fatal("none of the surge was shed")
	}
	run(3*time.Second, usual)
	if got, want := run(time.Second, usual), usual*int(time.Second/testTurn); got != want {
		t.Errorf("3 s after the surge, %d of %d writes were taken", got, want)
	}
}
