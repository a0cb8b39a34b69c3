package admission

import (
	"fmt"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

// A flow is writes of one kind, of which so many come in a turn. A testWorker of fairCapacity serves 100.
type flow struct {
	rate int
	// cells is how many they are spread over, from the first. Without an account, each has its own.
	cells int
	msg.Party
	offered, served, refusedAtStore int
	longestWait                     time.Duration
}

const fairCapacity = 1000

func (f *flow) servedShare() float64 { return float64(f.served) / float64(f.offered) }

// runFlows offers the flows for a time, and then lets the queue drain.
func runFlows(w *testWorker, d time.Duration, flows ...*flow) {
	random, of := rand.New(rand.NewPCG(1, uint64(w.at))), map[uint64]*flow{}
	w.onServed = func(a Arrival) {
		f := of[a.Request.ID]
		f.served, f.longestWait = f.served+1, max(f.longestWait, w.at-a.At)
	}
	for end := w.at + d; w.at < end || w.Len() > 0; w.turn() {
		for _, f := range flows {
			for n := 0; n < f.rate && w.at < end; n++ {
				r := w.request(true, 10)
				r.Cell, r.Party, of[r.ID] = cell.ID(random.IntN(f.cells)), f.Party, f
				if f.offered++; f.Account == 0 {
					r.Party.Account = random.Uint32()
				}
				w.send(r)
			}
		}
	}
	for id, f := range of {
		if w.refused[id] {
			f.refusedAtStore++
		}
	}
}

func expectUnhurt(t *testing.T, name string, f *flow) {
	t.Helper()
	if f.served != f.offered {
		t.Errorf("%s: %d of %d were served, after up to %v", name, f.served, f.offered, f.longestWait)
	}
}

func expectServed(t *testing.T, name string, f *flow, want float64) {
	t.Helper()
	if got := float64(f.served*f.rate) / float64(f.offered); got < 0.85*want || got > 1.15*want {
		t.Errorf("%s: %.1f were served in a turn, want %.0f", name, got, want)
	}
}

func TestAHotAccountPaysAlone(t *testing.T) {
	for _, rate := range []int{110, 200, 1000} {
		for _, cells := range []int{1, 3, 47} {
			t.Run(fmt.Sprintf("%d%% beside %d cells", rate, cells), func(t *testing.T) {
				w := newTestWorker(fairCapacity)
				runFlows(w, time.Second, &flow{rate: 15, cells: cells})
				hot, mates, others := &flow{rate: rate, cells: 1, Party: msg.Party{Account: 7}}, &flow{rate: 3, cells: 1}, &flow{rate: 12, cells: cells}
				runFlows(w, 4*time.Second, hot, mates, others)
				expectUnhurt(t, "its cell-mates", mates)
				expectUnhurt(t, "the others", others)
				if hot.servedShare() < 80/float64(rate) || rate >= 200 && hot.refusedAtStore > (hot.offered-hot.served)/2 {
					t.Errorf("the hot account: %+v", *hot)
				}
			})
		}
	}
}

func TestHotAccountsOfOneCellShareWhatIsLeft(t *testing.T) {
	a, b := &flow{rate: 300, cells: 1, Party: msg.Party{Account: 1}}, &flow{rate: 100, cells: 1, Party: msg.Party{Account: 2}}
	others := &flow{rate: 20, cells: 47}
	runFlows(newTestWorker(fairCapacity), 8*time.Second, a, b, others)
	expectServed(t, "the hottest", a, 40)
	expectServed(t, "the next", b, 40)
	expectUnhurt(t, "the others", others)
}

func TestTenantsShareAnOverloadEqually(t *testing.T) {
	for _, hashes := range [][3]uint32{{0, 1, 2}, {1, 0, 2}, {1, 2, 0}} {
		flowOf := func(i, rate int) *flow { return &flow{rate: rate, cells: 47, Party: msg.Party{Tenant: hashes[i]}} }
		flood, large, small := flowOf(0, 300), flowOf(1, 80), flowOf(2, 10)
		runFlows(newTestWorker(fairCapacity), 8*time.Second, flood, large, small)
		expectServed(t, "the flood", flood, 45)
		expectServed(t, "the large tenant", large, 45)
		expectUnhurt(t, "the small tenant", small)
	}
}

func TestMoreTenantsThanAReplyListsAreServedAlike(t *testing.T) {
	var flows []*flow
	for i := range 50 {
		flows = append(flows, &flow{rate: 4, cells: 47, Party: msg.Party{Tenant: uint32(i)}})
	}
	runFlows(newTestWorker(fairCapacity), 8*time.Second, flows...)
	for _, f := range flows {
		expectServed(t, fmt.Sprint("tenant ", f.Tenant), f, 2)
	}
}

func TestLinesOfPartiesThatHaveGoneAreForgotten(t *testing.T) {
	var q Lines[int]
	for party := range uint32(3 * maxIdleLines) {
		q.push(q.line(lineKey{party: party + 1}), entry[int]{cost: 1})
		q.Pop(func(cell.ID, time.Duration) Order { return OldestFirst })
	}
	if len(q.ofParties) > maxIdleLines {
		t.Errorf("%d are kept", len(q.ofParties))
	}
}

// A failover releases a hot account's requests all at once, at a store that has never heard of it.
func TestAnAccountThatFillsTheQueueLeavesRoomForOthers(t *testing.T) {
	for _, most := range []int{1 << 20, maxBytes} {
		w := newTestWorker(0)
		w.MaxBytes = most
		for w.Push(w.at, msg.Addr{}, &msg.Request{Timeout: time.Minute, Party: msg.Party{Account: 1}}) {
		}
		mate := &msg.Request{Timeout: time.Minute, Party: msg.Party{Account: 2}}
		if !w.Push(w.at, msg.Addr{}, mate) {
			t.Fatalf("with %d bytes, a cell-mate was refused", most)
		}
		w.readRoom = 1000
		for ahead := 0; ; ahead++ {
			if a, _ := w.Pop(); a.Request == mate {
				break
			} else if ahead > 2*turnCost {
				t.Fatalf("with %d bytes, a cell-mate waits behind over %d", most, ahead)
			}
		}
	}
}

func TestOnlyAnOverloadOfAllPostponesCredits(t *testing.T) {
	for account, want := range map[uint32]bool{0: true, 7: false} {
		w := newTestWorker(fairCapacity)
		flood := &flow{rate: 300, cells: 47}
		if account != 0 {
			flood.cells, flood.Account = 1, account
		}
		runFlows(w, 2*time.Second, flood, &flow{rate: 10, cells: 47})
		if got := w.shedder.Pace().Overloaded; got != want || w.shedder.Admitted() == 1 {
			t.Errorf("with a flood of account %d, overloaded is %v, and %.2f is admitted", account, got, w.shedder.Admitted())
		}
	}
}
