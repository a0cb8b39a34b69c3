package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
)

func popAll(q *Queue[int], now time.Duration) (order []int) {
	for q.Len() > 0 {
		item, _, _ := q.Pop(now, nil)
		order = append(order, item)
	}
	return order
}

func TestOldestGoesFirstUntilItIsStale(t *testing.T) {
	for _, c := range []struct {
		patience, now time.Duration
		want          []int
	}{
		{time.Second, StaleWait - 1, []int{0, 1, 2}}, {time.Second, StaleWait, []int{2, 1, 0}},
		{mostPatience, 4 * time.Second, []int{0, 1, 2}}, {mostPatience, 4500 * time.Millisecond, []int{2, 1, 0}},
	} {
		q, now, want := Queue[int]{patience: patience{haste: float64(mostPatience/c.patience - 1)}}, c.now, c.want
		for i := range 3 {
			q.Push(time.Duration(i), 7, 1, time.Minute, c.patience, i)
		}
		if got := popAll(&q, now); !slices.Equal(got, want) {
			t.Errorf("after %v the order was %v, want %v", now, got, want)
		}
	}
}

func TestCellsShareByCost(t *testing.T) {
	var q Queue[int]
	for range 200 {
		q.Push(0, 1, 50, time.Minute, time.Second, 50)
		q.Push(0, 2, 1, time.Minute, time.Second, 1)
	}
	spent := map[int]int{}
	for _, cost := range popAll(&q, 0)[:153] {
		spent[cost] += cost
	}
	if spent[1] != 150 || spent[50] != 150 {
		t.Errorf("the cheap cell was served %d, and the costly one %d", spent[1], spent[50])
	}
}

func TestCellWithoutRoomHoldsNoOtherUp(t *testing.T) {
	var q Queue[int]
	q.Push(0, 1, 1, time.Minute, time.Second, 1)
	q.Push(0, 2, 1, time.Minute, time.Second, 2)
	ready := func(id cell.ID) bool { return id == 2 }
	first, _, _ := q.Pop(0, ready)
	if _, _, more := q.Pop(0, ready); first != 2 || more {
		t.Errorf("got cell %d, and then more = %v", first, more)
	}
}

func TestRefusalComesBeforeTheTimeout(t *testing.T) {
	var q Queue[int]
	q.Push(0, 1, 1, time.Minute, time.Second, 0)
	q.Push(0, 1, 1, time.Second, time.Second, 1)
	for now, left := range []int{2, 1} {
		q.Sweep(time.Duration(now)+time.Second-overloadWait-1, func(_ int, _ time.Duration, overdue bool) bool { return overdue })
		if q.Len() != left {
			t.Errorf("%d are left, want %d", q.Len(), left)
		}
	}
}

func TestCreditReturnsOnceByAnyWay(t *testing.T) {
	for name, giveBack := range map[string]func(w *Window) time.Duration{
		"taken": func(w *Window) time.Duration {
			for range 2 {
				w.Hear(1, &msg.Credit{Taken: []msg.Taken{{ID: 2, Cell: 2}}})
			}
			return 1
		},
		"answered": func(w *Window) time.Duration { w.Return(1, 2); w.Return(1, 2); return 1 },
		"lost":     func(*Window) time.Duration { return memory },
	} {
		var w Window
		var id uint64
		// The first request goes free, and the second is as old.
		fill := func(now time.Duration) (sent int) {
			for ; w.Open(now, 1000); sent++ {
				id++
				w.Send(now+time.Duration(min(sent/2, 1)), &msg.Request{ID: id, Cell: cell.ID(id)})
			}
			return sent
		}
		lostFree := map[string]int{"lost": 1}[name]
		if first, then := fill(0), fill(giveBack(&w)); first != leastWindow+1 || then != 1+lostFree {
			t.Errorf("%s: %d were sent, and then %d", name, first, then)
		}
	}
}

func TestHotCellsFreshRequestsStarveNoOther(t *testing.T) {
	const hot, cold = cell.ID(0), cell.ID(1)
	q := Queue[cell.ID]{patience: patience{haste: 4}}
	q.Push(0, hot, 1, time.Minute, time.Second, hot)
	q.Push(StaleWait/2, cold, 1, time.Minute, time.Second, cold)
	for now := StaleWait; now < StaleWait+10*time.Millisecond; now += time.Millisecond {
		q.Push(now, hot, 1, time.Minute, time.Second, hot)
		if id, _, _ := q.Pop(now, nil); id == cold {
			return
		}
	}
	t.Error("a stale queue served only the hot cell")
}
