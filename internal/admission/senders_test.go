package admission

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// sender offers a write with so many legs once in so many turns, from each of its accounts in turn.
type sender struct {
	tenant, accounts uint32
	legs, every      int
	// vain says that the application refuses its writes, so that they send nothing.
	vain           bool
	taken, refused int
}

// share runs a store that settles so many messages in a turn, and counts after its first second. It returns the most that it has had in hand.
func share(settles int, senders ...*sender) (most int) {
	w, moving := newTestWorker(0), 0
	for turn, start := 0, w.at; w.at < start+20*time.Second; turn, w.at = turn+1, w.at+testTurn {
		from, counts := map[uint64]*sender{}, w.at > start+time.Second
		for i, s := range senders {
			if turn%s.every == 0 {
				r := w.request(true, uint32(10+messageCost*s.legs))
				r.Party = msg.Party{Tenant: s.tenant, Account: uint32(i+1)<<16 + uint32(turn/s.every)%s.accounts}
				from[r.ID] = s
				w.Push(w.at, msg.Addr{}, r)
			}
		}
		w.open.FanOut = FanOut{2: moving}
		w.shedder.Consult(w.at, &w.Queue, w.open)
		for a, ok := w.Pop(); ok; a, ok = w.Pop() {
			s := from[a.Request.ID]
			if counts {
				s.taken++
			}
			if !s.vain {
				moving += s.legs
			}
		}
		w.Sweep(func(_ msg.Addr, m msg.Message) {
			if counts {
				from[m.(*msg.Reply).ID].refused++
			}
		})
		if counts {
			most = max(most, moving)
		}
		moving = max(moving-settles, 0)
	}
	return most
}

func TestTenantsGetEqualSharesOfAStoresMessages(t *testing.T) {
	big := &sender{tenant: 1, accounts: 300, legs: 150, every: 1}
	other := &sender{tenant: 2, accounts: 300, legs: 150, every: 3}
	modest := &sender{tenant: 3, accounts: 30, legs: 150, every: 20}
	small := &sender{tenant: 4, accounts: 30, legs: 150, every: 97}
	most := share(50, big, other, modest, small)
	if small.refused+modest.refused > 0 || other.taken < big.taken*9/10 || most > CoreMessages*5/4 {
		t.Errorf("%d messages were in hand: %+v, %+v, %+v, %+v", most, big, other, modest, small)
	}
}

func TestOneAccountsMessagesGetOnlyItsWritesRefused(t *testing.T) {
	for _, vain := range []bool{false, true} {
		senders := []*sender{{accounts: 1, legs: 1000, every: 1, vain: vain}, {accounts: 50, legs: 150, every: 37}}
		if vain { // Another of the store's accounts has nearly all that it may.
			senders[0].legs, senders = 2000, append(senders, &sender{accounts: 1, legs: 1000, every: 1})
		}
		if share(50, senders...); senders[1].refused > 0 || senders[0].refused == 0 {
			t.Errorf("the flood has %+v, and the others %+v", senders[0], senders[1])
		}
	}
}

func TestManyAccountsHaveNoMoreRoomThanOne(t *testing.T) {
	if most := share(50, &sender{accounts: 5000, legs: 1000, every: 1}); most > CoreMessages*3/2 {
		t.Errorf("%d messages were in hand", most)
	}
}

func TestTheRetryOfAWriteThatHasFannedOutIsTaken(t *testing.T) {
	var ran FannedOut
	w := newTestWorker(0)
	w.HasRun, w.open.FanOut = ran.Has, FanOut{2: 3 * CoreMessages}
	first, other := w.request(true, 2000), w.request(true, 2000)
	ran.Add(w.at, first)
	w.turn()
	w.Push(w.at, msg.Addr{}, other)
	w.Push(w.at, msg.Addr{}, first)
	w.shedder.Consult(w.at, &w.Queue, w.open)
	if a, _ := w.Pop(); a.Request != first || w.Ready() {
		t.Errorf("%+v is taken", a.Request)
	}
	if ran.Add(w.at+keptTime, other); ran.Has(first) {
		t.Error("it is never forgotten")
	}
}
