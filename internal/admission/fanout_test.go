package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/wallet"
)

// One payer leaves room for another's payment.
const _ uint = CoreMessages - wallet.MaxPayerLegs - 1

// fanOutStore settles so many messages in each turn, but for those that are stuck.
type fanOutStore struct {
	*testWorker
	sent                 RecentFanOut
	moving, stuck, taken int
	// most is the most that have been moving.
	most int
}

// run offers a write with so many legs in each turn, of which some are for a closed cell, beside small and plain ones.
func (s *fanOutStore) run(t *testing.T, length time.Duration, legs, stuckLegs, settles int) {
	s.taken = 0
	for end := s.at + length; s.at < end; s.at += testTurn {
		s.open.FanOut = FanOut{}
		s.sent.AddUnsettled(s.at, s.moving+s.stuck, &s.open.FanOut)
		large, small, plain := s.request(true, uint32(10+2*legs)), s.request(true, 14), s.request(true, 10)
		for _, r := range []*msg.Request{large, small, plain} {
			s.Push(s.at, msg.Addr{}, r)
		}
		s.shedder.Consult(s.at, &s.Queue, s.open)
		s.Sweep(func(_ msg.Addr, m msg.Message) { s.refused[m.(*msg.Reply).ID] = true })
		for a, ok := s.Pop(); ok; a, ok = s.Pop() {
			if a.Request == large {
				s.sent.Note(s.at, large, legs, s.moving+s.stuck+legs-stuckLegs)
				s.moving, s.taken = s.moving+legs-stuckLegs, s.taken+legs
			}
		}
		if s.refused[small.ID] || s.refused[plain.ID] {
			t.Fatal("a small write is refused for the large ones")
		}
		s.most, s.moving = max(s.most, s.moving), max(s.moving-settles, 0)
	}
}

func TestAStoreTakesNoMoreMessagesThanItCanSettle(t *testing.T) {
	const settles, turns = 100, 3000
	s := fanOutStore{testWorker: newTestWorker(0)}
	s.run(t, turns*testTurn, 1000, 0, settles)
	if s.most > CoreMessages+1000 || s.taken < settles*turns {
		t.Errorf("it has had %d messages in hand, and has taken %d of the %d that it could settle", s.most, s.taken, settles*turns)
	}
}

func TestMessagesForAStuckCellLeaveRoomForOthers(t *testing.T) {
	const legs, turns = 100, 12_000
	s := fanOutStore{testWorker: newTestWorker(0), stuck: 10 * CoreMessages}
	s.run(t, turns*testTurn, legs, 1, legs)
	if s.taken < legs*turns {
		t.Errorf("it has taken %d of %d legs", s.taken, legs*turns)
	}
}

func TestABurstOfLargeWritesIsCutShortWithinATurn(t *testing.T) {
	w := newTestWorker(0)
	w.Cores = 2
	w.offer(100, true, 1000*messageCost)
	w.shedder.Consult(w.at, &w.Queue, w.open)
	taken := 0
	for _, ok := w.Pop(); ok; _, ok = w.Pop() {
		taken++
	}
	w.turn()
	if want := 2 * CoreMessages / 1000; taken != want || len(w.refused) != 100-want || w.Len() > 0 {
		t.Errorf("%d were taken, and %d refused", taken, len(w.refused))
	}
}
