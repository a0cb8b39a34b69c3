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
// learn their pace only from their own replies.
type model struct {
	inbox    inbox
	shedder  *shedder
	rand     *rand.Rand
	gateways []modelGateway
	// now is the callers' time, and busyUntil the store's.
	now, busyUntil  time.Duration
	unseen, timeout time.Duration
	// roundTrip is how long a new pace takes to show in the requests that arrive.
	roundTrip time.Duration
	replies   []modelReply
	// slowdown multiplies what each request costs.
	slowdown time.Duration
	// Requests cross the host one in each packetCost. packets has those on their way.
	packetCost time.Duration
	packets    []arrival
	// cutOff is how many of the gateways send nothing.
	cutOff int
	outcome
}

type modelReply struct {
	*msg.Request
	due, storeGap, cellGap time.Duration
}

type modelGateway struct {
	store modelPace
	cells [modelCells]modelPace
}

// modelPace follows package route's rule.
type modelPace struct{ gap, turn time.Duration }

func (p *modelPace) set(now, gap time.Duration) {
	if p.gap == 0 {
		p.turn = now + gap
	} else {
		p.turn += gap - p.gap
	}
	p.gap = gap
}

func (p *modelPace) take(now time.Duration) bool {
	if p.gap > 0 && p.turn-p.gap-50*time.Millisecond > now {
		return false
	}
	p.turn = max(p.turn, now) + p.gap
	return true
}

type outcome struct {
	served, failed, failedCold int
	// useful is the time spent on answers.
	useful, longestWait, longestGap, longestDelay time.Duration
}

func newModel(gateways int) *model {
	m := &model{timeout: 5 * time.Second, slowdown: 1, rand: rand.New(rand.NewPCG(1, 2)), gateways: make([]modelGateway, gateways)}
	m.shedder = newShedder(1, m.hostDelay)
	return m
}

// run offers load times the capacity, and hot times it more to hotCell.
func (m *model) run(d time.Duration, load, hot float64) outcome {
	m.outcome = outcome{}
	for end := m.now + d; m.now < end; {
		m.now += time.Duration(m.rand.ExpFloat64() * float64(answerCost) / (load + hot))
		m.deliver()
		m.work()
		m.hearReplies()
		if m.rand.Float64()*(load+hot) < hot {
			m.offer(hotCell)
		} else {
			m.offer(cell.ID(m.rand.IntN(modelCells)))
		}
	}
	return m.outcome
}

func (m *model) offer(id cell.ID) {
	from := m.rand.IntN(len(m.gateways) - m.cutOff)
	g := &m.gateways[from]
	request := &msg.Request{ID: uint64(from), Cell: id, Write: m.rand.IntN(5) == 0, Timeout: m.timeout}
	if !g.cells[id].take(m.now) || !g.store.take(m.now) {
		m.fail(id)
		return
	}
	m.packets = append(m.packets, arrival{m: request, at: m.now + m.hostDelay(m.now) + m.packetCost})
	m.deliver()
}

func (m *model) hostDelay(now time.Duration) time.Duration {
	if len(m.packets) == 0 {
		return 0
	}
	return max(m.packets[len(m.packets)-1].at-now, 0)
}

func (m *model) deliver() {
	for ; len(m.packets) > 0 && m.packets[0].at <= m.now; m.packets = m.packets[1:] {
		if r := m.packets[0].m.(*msg.Request); m.inbox.put(m.packets[0]) {
			m.shedder.arrive(cell.NodeID(r.ID), r.Cell)
		} else {
			m.fail(r.Cell)
		}
	}
	m.longestDelay = max(m.longestDelay, m.hostDelay(m.now))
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
		if wait := m.now - a.at; m.shedder.admit(r, wait) {
			m.served++
			m.longestWait = max(m.longestWait, wait)
			m.busyUntil += answerCost * m.slowdown
			m.useful += answerCost * m.slowdown
		} else {
			m.fail(r.Cell)
			m.busyUntil += refusalCost * m.slowdown
		}
		m.replies = append(m.replies, modelReply{r, m.now + m.roundTrip, m.shedder.store.gap(), m.shedder.cells[r.Cell].gap()})
	}
	m.shedder.tick(m.now, m.unseen)
}

func (m *model) hearReplies() {
	for ; len(m.replies) > 0 && m.replies[0].due <= m.now; m.replies = m.replies[1:] {
		r := m.replies[0]
		g := &m.gateways[r.ID]
		g.store.set(m.now, r.storeGap)
		g.cells[r.Cell].set(m.now, r.cellGap)
		m.longestGap = max(m.longestGap, r.storeGap, r.cellGap)
	}
}

func TestOverloadIsShedAndEnds(t *testing.T) {
	// With 2,000 gateways, each hears from the store about once a second.
	for _, gateways := range []int{5, 2000} {
		for _, load := range []float64{1.2, 2, 4} {
			m := newModel(gateways)
			m.run(10*time.Second, load, 0)
			got := m.run(20*time.Second, load, 0)
			useful := float64(got.served) / (20 * capacity)
			t.Logf("%d gateways at %.1f times capacity: %.0f%% of capacity served, waits up to %v", gateways, load, 100*useful, got.longestWait)
			if useful < 0.9 || gateways == 5 && got.longestWait > 4*targetWait {
				t.Errorf("%d gateways at %.1f times capacity: served %.2f of it, with waits up to %v", gateways, load, useful, got.longestWait)
			}
			m.run(10*time.Second, 0.8, 0)
			if after := m.run(5*time.Second, 0.8, 0); after.failed > 0 {
				t.Errorf("%d gateways, 10 s after %.1f times capacity: %d requests were still refused", gateways, load, after.failed)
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
		if got.failed == 0 || got.failedCold > 0 || m.shedder.pacedCells() != 1 {
			t.Errorf("%d gateways: %d refused, %d of them in other cells, and %d cells are paced",
				gateways, got.failed, got.failedCold, m.shedder.pacedCells())
		}
	}
}

func TestHotCellPaysForTheWaitThatItCauses(t *testing.T) {
	m := newModel(5)
	m.unseen = 5 * targetWait
	if got := m.run(2*time.Second, 0.3, 3); got.failed == 0 || got.failedCold > 0 {
		t.Errorf("%d refused, %d of them in other cells", got.failed, got.failedCold)
	}
}

func TestHotCellDoesNotHideAnOverloadOfTheRest(t *testing.T) {
	m := newModel(5)
	m.shedder = newShedder(maxWorkers, m.hostDelay)
	if m.run(5*time.Second, 2, 2); m.shedder.store.gap() == 0 {
		t.Error("the store gave no pace")
	}
}

func TestImpatientCallersArePacedAtOnce(t *testing.T) {
	m := newModel(5)
	m.timeout = 250 * time.Millisecond
	m.run(time.Second, 0.8, 0)
	if m.run(3*shedInterval, 4, 0); m.shedder.store.gap() == 0 {
		t.Error("three intervals into a storm, gateways have been given no pace")
	}
}

func TestPaceEndsAfterALongSlowdown(t *testing.T) {
	m := newModel(2000)
	m.run(time.Second, 0.8, 0)
	for range 40 {
		m.busyUntil = m.now + 450*time.Millisecond
		m.run(452*time.Millisecond, 0.8, 0)
	}
	if m.shedder.store.gap() == 0 {
		t.Fatal("a store that hardly ran gave no pace")
	}
	if m.run(20*time.Second, 0.8, 0); m.shedder.store.gap() != 0 {
		t.Errorf("20 s after it recovered, its gap is still %v", m.shedder.store.gap())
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
	s := newShedder(1, nil)
	for _, c := range []struct {
		wait, timeout time.Duration
		want          bool
	}{
		{60 * time.Millisecond, 250 * time.Millisecond, true},
		{70 * time.Millisecond, 250 * time.Millisecond, false},
		{time.Second, 5 * time.Second, true},
		{3 * time.Second, time.Minute, false},
		{5 * time.Millisecond, 10 * time.Millisecond, true},
		{15 * time.Millisecond, 10 * time.Millisecond, false},
	} {
		if got := s.admit(&msg.Request{Write: true, Timeout: c.timeout}, c.wait); got != c.want {
			t.Errorf("after %v of %v: admitted %v, want %v", c.wait, c.timeout, got, c.want)
		}
	}
	read := &msg.Request{Timeout: 250 * time.Millisecond}
	if !s.admit(read, 120*time.Millisecond) || s.admit(read, 130*time.Millisecond) {
		t.Error("a read may wait for half of its caller's time")
	}
}
