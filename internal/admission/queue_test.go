package admission

import (
	"encoding/binary"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

const testTurn = 10 * time.Millisecond

// testWorker serves so much cost in each turn. Its senders apply the band at once.
type testWorker struct {
	Queue
	shedder  Shedder
	bands    Bands
	at       time.Duration
	capacity int
	open     Unanswered
	made     uint64
	// served is the cost of each class, and refused has the ids that the queue turned down.
	served   byClass
	refused  map[uint64]bool
	onServed func(Arrival)
}

func newTestWorker(capacity int) *testWorker {
	return &testWorker{capacity: capacity, at: time.Second, refused: map[uint64]bool{}}
}

func (w *testWorker) request(write bool, cost uint32) *msg.Request {
	w.made++
	body := binary.BigEndian.AppendUint64(nil, w.made)
	return &msg.Request{ID: w.made, Cell: cell.ID(w.made % 47), Write: write, MayShare: write, Cost: cost, Timeout: 5 * time.Second, Body: body}
}

func (w *testWorker) offer(n int, write bool, cost uint32) {
	for range n {
		w.send(w.request(write, cost))
	}
}

func (w *testWorker) send(r *msg.Request) {
	var shed bool
	r.Shed, shed = w.bands.Judge(w.at, 1, r, func(bool) uint8 { return uint8(r.ID * 0x9e3779b97f4a7c15 >> 56) })
	if !shed {
		w.Push(w.at, msg.Addr{}, r)
	}
}

func (w *testWorker) turn() {
	w.shedder.Consult(w.at, &w.Queue, w.open)
	w.Sweep(func(_ msg.Addr, m msg.Message) {
		if r := m.(*msg.Reply); r.Status == msg.Overloaded {
			w.refused[r.ID] = true
		}
	})
	for left := w.capacity; left > 0 && w.Ready(); {
		a, _ := w.Pop()
		left -= int(a.Request.Cost)
		if w.onServed != nil {
			w.onServed(a)
		}
		w.served[a.Request.Class()] += float64(a.Request.Cost)
	}
	var r msg.Reply
	w.Stamp(&r)
	w.bands.Hear(w.at, 1, &r)
	w.at += testTurn
}

func TestPaymentsComeFirstAndEachClassKeepsItsFloor(t *testing.T) {
	long.Test(t)
	for writes, want := range map[int]byClass{300: {50, 200, 750}, 50: {100, 400, 500}} {
		w := newTestWorker(1000)
		for i := range 1000 {
			if i == 500 {
				w.served = byClass{}
			}
			w.offer(writes, true, 10)
			w.offer(1000, false, 1)
			w.offer(200, false, 5)
			w.turn()
		}
		for class, cost := range w.served {
			if got := cost / 500; got < 0.95*want[class] || got > 1.05*want[class] {
				t.Errorf("beside %d writes, class %d is served %.0f a turn, want %.0f", writes, class, got, want[class])
			}
		}
	}
}

func TestACellWaitsForOnlyOneTurnOfACrowdedOne(t *testing.T) {
	w := newTestWorker(0)
	for range 100 * turnCost {
		w.Push(w.at, msg.Addr{}, &msg.Request{Cell: 1, Timeout: time.Minute})
	}
	w.Push(w.at, msg.Addr{}, &msg.Request{Cell: 2, Timeout: time.Minute})
	w.turn()
	ahead := 0
	for a, _ := w.Pop(); a.Request.Cell == 1; a, _ = w.Pop() {
		ahead++
	}
	if ahead > turnCost {
		t.Errorf("%d of the crowded cell's requests went first, and a turn is %d", ahead, turnCost)
	}
}

func TestAWriteThatComesBackUnrunIsTurnedAwayOnlyForAWhile(t *testing.T) {
	w := newTestWorker(100)
	storm := func(d time.Duration) {
		for range d / testTurn {
			w.offer(30, true, 10)
			w.turn()
		}
	}
	storm(3 * time.Second)
	first := w.request(true, 10)
	for i, want := range []bool{false, true, false} {
		again := w.request(true, 10)
		again.Body = first.Body
		w.Push(w.at, msg.Addr{}, again)
		w.turn()
		if w.refused[again.ID] != want {
			t.Errorf("try %d: refused is %v", i+1, !want)
		}
		storm(retryTime * 2 / 3)
	}
}

// The callers of a surge's first requests have gone by the time that it is known for one.
func TestASurgesBacklogIsNotServedAheadOfNewRequests(t *testing.T) {
	w := newTestWorker(100)
	for !w.sheds(&msg.Request{Cell: 1, Write: true}) {
		w.offer(30, true, 10)
		w.turn()
	}
	for range 100 {
		w.Push(w.at, msg.Addr{}, w.request(true, 10))
	}
	for range 100 {
		if a, _ := w.Pop(); a.At != w.at {
			t.Fatalf("a request that had waited %v went first", w.at-a.At)
		}
	}
}

func TestRequestsWaitWhileTooManyOfTheirKindAreUnanswered(t *testing.T) {
	for open, want := range map[Unanswered]byClass{{Writes: 1e6}: {0, 1, 0}, {Reads: 1e6}: {0, 0, 1}} {
		w := newTestWorker(100)
		w.open = open
		w.offer(1, true, 1)
		w.offer(1, false, 1)
		w.turn()
		first := w.served
		w.open = Unanswered{}
		w.turn()
		if first != want || w.Len() > 0 || w.bytes != 0 {
			t.Errorf("with %+v it served %v, and afterwards had %d requests of %d bytes", open, first, w.Len(), w.bytes)
		}
	}
}

func TestARefusalComesBeforeTheTimeout(t *testing.T) {
	w := newTestWorker(0)
	r := w.request(false, 1)
	w.Push(w.at, msg.Addr{}, r)
	began := w.at
	for w.Len() > 0 && w.at-began < 2*r.Timeout {
		w.turn()
	}
	if waited := w.at - began; !w.refused[r.ID] || waited >= r.Timeout || waited < r.Timeout-answerTime {
		t.Errorf("after %v, refused is %v", waited, w.refused[r.ID])
	}
}

func TestAQueueIsBoundedAndRecovers(t *testing.T) {
	w := newTestWorker(1 << 20)
	fill := func(r *msg.Request) (n int) {
		for w.Push(w.at, msg.Addr{}, r) {
			n++
		}
		return n
	}
	for range 2 {
		small, large := fill(&msg.Request{Cell: 1, Cost: 1}), fill(&msg.Request{Cell: 2, Cost: 1, Body: make([]byte, 1<<20)})
		if small != maxLineRequests || large == 0 || large > maxBytes>>20 {
			t.Errorf("it took %d small requests for one cell, and %d of 1 MiB for another", small, large)
		}
		w.turn()
	}
}

func TestAnotherCellsReplyLeavesAHotCellsBand(t *testing.T) {
	var b Bands
	refuses := func(id cell.ID) bool {
		_, refused := b.Judge(time.Second, 1, &msg.Request{Cell: id}, func(bool) uint8 { return 0 })
		return refused
	}
	b.Hear(0, 1, &msg.Reply{Cell: 7, Banded: true, Band: msg.Band{Hot: [msg.Classes]msg.Width{msg.ClassRead: 200}}})
	b.Hear(0, 1, &msg.Reply{Cell: 8, Banded: true})
	hot, other := refuses(7), refuses(8)
	b.Hear(0, 1, &msg.Reply{Cell: 7, Banded: true})
	if !hot || other || refuses(7) {
		t.Errorf("refused for the hot cell %v, for the other %v, and once it has cooled %v", hot, other, refuses(7))
	}
}

// A starved store's turn lasts as long as its work takes, and a commit takes four. Reads that get more than their share
// so slow the commits, and the gate then lets fewer writes in.
func TestPaymentsComeFirstOnAStarvedStore(t *testing.T) {
	const fixedTime, readTime, writeTime = 40 * time.Millisecond, 50 * time.Microsecond, 500 * time.Microsecond
	const readRate, writeRate, writeCost = 8000, 2000, 10
	w := newTestWorker(1 << 20)
	length, uncommitted := fixedTime, make([]int, 4)
	var settled byClass
	for w.at < 30*time.Second {
		w.at -= length / 2
		w.offer(int(writeRate*length.Seconds()), true, writeCost)
		w.offer(int(readRate*length.Seconds()), false, 1)
		w.at, w.served = w.at+length/2, byClass{}
		w.turn()
		reads, writes := int(w.served[msg.ClassRead]), int(w.served[msg.ClassWrite])/writeCost
		uncommitted = append(uncommitted[1:], writes)
		w.open.Writes += writes - uncommitted[0]
		length = fixedTime + time.Duration(reads)*readTime + time.Duration(writes)*writeTime
		w.at += length - testTurn
		for class, cost := range w.served {
			if w.at > 10*time.Second {
				settled[class] += cost
			}
		}
	}
	if share := settled[msg.ClassWrite] / settled.sum(); share < 0.7 {
		t.Errorf("writes had %.0f%% of the store: %v", 100*share, settled)
	}
}
