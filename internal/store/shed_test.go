package store

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
)

const (
	// The model's store answers capacity requests a second, for modelCells cells.
	capacity   = 2000
	modelCells = 50
	answerCost = time.Second / capacity
	// refusalCost is what a refusal costs that store.
	refusalCost = answerCost / 2
	hotCell     = cell.ID(7)
)

// model is a real inbox and shedder on a simulated clock, with gateways that
// learn the shares only from their own replies.
type model struct {
	inbox    inbox
	shedder  shedder
	rand     *rand.Rand
	gateways []modelGateway
	// now is the callers' time, and busyUntil the store's.
	now, busyUntil time.Duration
	unseen         time.Duration
	outcome
}

type modelGateway struct {
	store heardShare
	cells [modelCells]heardShare
}

type heardShare struct {
	share uint8
	at    time.Duration
}

// left is route's rule: a share holds for a second, and fades over two more.
func (h heardShare) left(now time.Duration) float64 {
	return float64(h.share) / 256 * min(max(3-(now-h.at).Seconds(), 0)/2, 1)
}

type outcome struct {
	served, failed, failedCold int
	longestWait                time.Duration
}

func newModel(gateways int) *model {
	return &model{rand: rand.New(rand.NewPCG(1, 2)), gateways: make([]modelGateway, gateways)}
}

// run offers load times the capacity, and hot times it more to hotCell.
func (m *model) run(d time.Duration, load, hot float64) outcome {
	m.outcome = outcome{}
	for end := m.now + d; m.now < end; {
		m.now += time.Duration(m.rand.ExpFloat64() * float64(answerCost) / (load + hot))
		m.work()
		if m.rand.Float64()*(load+hot) < hot {
			m.offer(hotCell)
		} else {
			m.offer(cell.ID(m.rand.IntN(modelCells)))
		}
	}
	return m.outcome
}

func (m *model) offer(id cell.ID) {
	from := m.rand.IntN(len(m.gateways))
	g := &m.gateways[from]
	request := &msg.Request{ID: uint64(from), Cell: id, Timeout: 5 * time.Second}
	if m.rand.Float64() < max(g.store.left(m.now), g.cells[id].left(m.now)) || !m.inbox.put(arrival{m: request, at: m.now}) {
		m.fail(id)
	}
}

func (m *model) fail(id cell.ID) {
	if m.failed++; id != hotCell {
		m.failedCold++
	}
}

// work takes a batch if the store is free. Its batches are scaled to its speed.
func (m *model) work() {
	if m.busyUntil > m.now {
		return
	}
	m.busyUntil = m.now
	batch, _ := m.inbox.take(nil, 16)
	for _, a := range batch {
		r := a.m.(*msg.Request)
		if wait := m.now - a.at; m.shedder.admit(r.Cell, wait, r.Timeout) {
			m.served++
			m.longestWait = max(m.longestWait, wait)
			m.busyUntil += answerCost
		} else {
			m.fail(r.Cell)
			m.busyUntil += refusalCost
		}
		g := &m.gateways[r.ID]
		g.store, g.cells[r.Cell] = heardShare{m.shedder.store.share(), m.now}, heardShare{m.shedder.cells[r.Cell].share(), m.now}
	}
	m.shedder.tick(m.now, &m.inbox, m.unseen)
}

func TestOverloadIsShedAndEnds(t *testing.T) {
	// With 2,000 gateways, each hears from the store about once a second.
	for _, gateways := range []int{5, 2000} {
		for _, load := range []float64{1.2, 2, 4} {
			m := newModel(gateways)
			m.run(10*time.Second, load, 0)
			got := m.run(20*time.Second, load, 0)
			useful := float64(got.served) / (20 * capacity)
			t.Logf("%d gateways at %.1f times capacity: %.0f%% of capacity served", gateways, load, 100*useful)
			if useful < 0.9 || got.longestWait > overloadWait {
				t.Errorf("%d gateways at %.1f times capacity: served %.2f of it, with waits up to %v", gateways, load, useful, got.longestWait)
			}
			m.run(8*time.Second, 0.8, 0)
			if after := m.run(5*time.Second, 0.8, 0); after.failed > 0 {
				t.Errorf("%d gateways, 8 s after %.1f times capacity: %d requests were still refused", gateways, load, after.failed)
			}
		}
	}
}

func TestBurstIsNotShed(t *testing.T) {
	m := newModel(5)
	m.run(time.Second, 0.8, 0)
	// Two fifths of the load was held for a second and a half.
	burst := m.run(100*time.Millisecond, 0.8+0.4*0.8*15, 0)
	if failed := burst.failed + m.run(10*time.Second, 0.8, 0).failed; failed > 0 {
		t.Errorf("the burst at a reopening cost %d requests", failed)
	}
}

func TestPausesAreNotShed(t *testing.T) {
	m := newModel(5)
	for range 10 {
		m.busyUntil = m.now + 500*time.Millisecond
		if got := m.run(4*time.Second, 0.8, 0); got.failed > 0 {
			t.Fatalf("a pause of half a second cost %d requests", got.failed)
		}
	}
}

func TestHotCellIsShedAlone(t *testing.T) {
	for _, gateways := range []int{5, 2000} {
		m := newModel(gateways)
		got := m.run(20*time.Second, 0.5, 3)
		if got.failed == 0 || got.failedCold > 0 || m.shedder.cells[hotCell].share() < 128 {
			t.Errorf("%d gateways: %d refused, %d of them in other cells, and the hot cell's share is %d",
				gateways, got.failed, got.failedCold, m.shedder.cells[hotCell].share())
		}
	}
}

func TestQueueBeforeTheInboxIsShed(t *testing.T) {
	m := newModel(5)
	m.unseen = 5 * targetWait
	if got := m.run(5*time.Second, 0.5, 0); got.failed == 0 {
		t.Error("nothing was shed, though messages waited to be read")
	}
}

func TestRequestLeavesItsCallerTimeForTheAnswer(t *testing.T) {
	var s shedder
	for _, c := range []struct {
		wait, timeout time.Duration
		want          bool
	}{
		{80 * time.Millisecond, 250 * time.Millisecond, true},
		{90 * time.Millisecond, 250 * time.Millisecond, false},
		{time.Second, 5 * time.Second, true},
		{3 * time.Second, time.Minute, false},
		{5 * time.Millisecond, 10 * time.Millisecond, true},
		{15 * time.Millisecond, 10 * time.Millisecond, false},
	} {
		if got := s.admit(0, c.wait, c.timeout); got != c.want {
			t.Errorf("after %v of %v: admitted %v, want %v", c.wait, c.timeout, got, c.want)
		}
	}
}
