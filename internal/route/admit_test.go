package route

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/throttle"
)

// hear has a store that is in none of testCell's roles pass a bulletin on.
func (w *world) hear(b throttle.Bulletin) {
	w.Receive(w.now, msg.To(storeOf(3)), &msg.Reply{Bulletins: []throttle.Bulletin{b}})
}

// passes submits a request 1,000 times, and returns how many were sent at once and how many that stands for.
func (w *world) passes(req Request) (sent int, weight float64) {
	w.sent = func(p packet) {
		if r, ok := p.m.(*msg.Request); ok {
			sent, weight = sent+1, weight+r.Odds.Weight()
		}
	}
	for range 1000 {
		w.Submit(w.now, req, &testCaller{answer: func(Answer) {}})
	}
	return sent, weight
}

func TestGatewayKeepsToTheLevels(t *testing.T) {
	const hurried, patient = 250 * time.Millisecond, 5 * time.Second
	quarter := throttle.Patient.Less(6*throttle.Halving) + 2*throttle.Halving // for hurried reads
	ofHome := throttle.Bulletin{Store: storeOf(0), Levels: []byte{byte(testCell), byte(quarter)}}
	ofStandby := throttle.Bulletin{Store: storeOf(1), Floor: throttle.Patient + 4*throttle.Halving}
	for name, c := range map[string]struct {
		throttle.Bulletin
		Request
		want int
	}{
		"hurried":             {ofHome, Request{Cell: testCell, Timeout: hurried}, 250},
		"patient":             {ofHome, Request{Cell: testCell, Timeout: patient}, 1000},
		"another cell":        {ofHome, Request{Cell: testCell + cell.Sites, Timeout: hurried}, 1000},
		"slow standby, write": {ofStandby, Request{Cell: testCell, Timeout: patient, Write: true}, 500},
		"slow standby, read":  {ofStandby, Request{Cell: testCell, Timeout: hurried}, 1000},
	} {
		w := newWorld(1, DefaultLimits)
		w.wait(time.Second)
		w.hear(c.Bulletin)
		if sent, weight := w.passes(c.Request); sent < c.want*4/5 || sent > c.want*6/5 || weight < 800 || weight > 1200 {
			t.Errorf("%s: %d were sent, standing for %.0f, want about %d for 1,000", name, sent, weight, c.want)
		}
	}
}

func TestThrottledCallerCannotSpin(t *testing.T) {
	for _, timeout := range []time.Duration{50 * time.Millisecond, 250 * time.Millisecond, 5 * time.Second} {
		w := newWorld(1, DefaultLimits)
		w.wait(time.Second)
		w.hear(throttle.Bulletin{Store: storeOf(0), Floor: throttle.MaxLevel})
		var got *Answer
		w.Submit(w.now, Request{Cell: testCell, Write: true, Timeout: timeout}, &testCaller{answer: func(a Answer) { got = &a }})
		if w.wait(min(timeout, leastHold) - time.Millisecond); got != nil {
			t.Errorf("with a timeout of %v, it was answered early", timeout)
		}
		if w.wait(max(timeout-leastHold, 0) + 2*sweepGap); got == nil || got.Outcome != Overloaded || w.Stats().Shed > 7 {
			t.Errorf("with a timeout of %v, it got %+v after %d draws", timeout, got, w.Stats().Shed)
		}
	}
}

func TestAHealedStoresLastLevelDoesNotMeetItsNextCell(t *testing.T) {
	healed := storeOf(3)
	for name, c := range map[string]struct {
		homeElsewhere bool
		join          func(*cell.Route)
		want          int
	}{
		"as home":                    {false, func(r *cell.Route) { r.Home = healed }, 1000},
		"as standby":                 {false, func(r *cell.Route) { r.Standby = healed }, 1000},
		"a busy store keeps its own": {true, func(r *cell.Route) { r.Home = healed }, 0},
	} {
		w := newWorld(1, DefaultLimits)
		for i := range w.truth {
			if w.truth[i].Home == healed && !c.homeElsewhere {
				w.truth[i].Home = storeOf(2)
			}
		}
		w.wait(time.Second)
		w.hear(throttle.Bulletin{Store: healed, Floor: throttle.MaxLevel})
		w.wait(2 * time.Second)
		w.truth[testCell].Epoch += switchEpochs
		c.join(&w.truth[testCell])
		w.Receive(w.now, msg.To(storeOf(0)), &msg.Routes{Routes: w.truth[testCell : testCell+1]})
		if sent, _ := w.passes(Request{Cell: testCell, Timeout: 5 * time.Second, Write: true}); sent < c.want || sent > c.want+20 {
			t.Errorf("%s: %d writes of 1,000 were sent, want %d", name, sent, c.want)
		}
	}
}

func TestThrottledRequestGoesWhenTheLevelFalls(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(time.Second)
	w.hear(throttle.Bulletin{Store: storeOf(0), Seq: 1, Floor: throttle.MaxLevel})
	w.Submit(w.now, Request{Cell: testCell, Timeout: 5 * time.Second}, &testCaller{answer: func(Answer) {}})
	w.hear(throttle.Bulletin{Store: storeOf(0), Seq: 2})
	before := w.Stats().Attempts
	if w.wait(2 * minDrawGap); before != 0 || w.Stats().Attempts != 1 {
		t.Errorf("%d attempts under the level, and %d after it", before, w.Stats().Attempts)
	}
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
	for seq := range uint16(30) {
		w.hear(throttle.Bulletin{Store: storeOf(0), Seq: seq, Floor: throttle.Patient})
		w.wait(100 * time.Millisecond)
	}
	if detours != 1 {
		t.Errorf("another way was tried %d times in 3 s, want once", detours)
	}
}

func TestHurriedCallersSitOutASwitchOnlyWhileOthersTimeOut(t *testing.T) {
	for _, lapsed := range []bool{false, true} {
		w := newWorld(1, DefaultLimits)
		w.wait(time.Second)
		move := func(state cell.State, epochs cell.Epoch) {
			w.truth[testCell].State, w.truth[testCell].Epoch = state, firstEpoch+epochs
			w.Receive(w.now, msg.To(storeOf(3)), &msg.Routes{Routes: w.truth[testCell : testCell+1]})
		}
		submit := func(timeout time.Duration) {
			w.Submit(w.now, Request{Cell: testCell, Timeout: timeout}, &testCaller{answer: func(Answer) {}})
		}
		want := uint64(2)
		if move(cell.Isolated, 1); lapsed {
			submit(50 * time.Millisecond)
			want = 1
		}
		submit(300 * time.Millisecond)
		submit(5 * time.Second)
		w.wait(100 * time.Millisecond)
		if move(cell.Open, 4); w.Stats().Attempts != want {
			t.Errorf("with a time-out: %v; %d were sent at the reopening, want %d", lapsed, w.Stats().Attempts, want)
		}
	}
}

func TestDistanceCountsAgainstAHurriedRequest(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(time.Second)
	var last *msg.Request
	w.sent = func(p packet) {
		if r, ok := p.m.(*msg.Request); ok {
			last = r
		}
	}
	submit := func() throttle.Class {
		w.Submit(w.now, Request{Cell: testCell, Timeout: 250 * time.Millisecond}, &testCaller{answer: func(Answer) {}})
		return last.Class
	}
	near := submit()
	w.wait(200 * time.Millisecond)
	w.Receive(w.now, msg.To(storeOf(0)), &msg.Reply{ID: last.ID})
	if far := submit(); far != near-2 {
		t.Errorf("class %d with 250 ms to spare, and %d with 50", near, far)
	}
}

// No one of these callers waits for as long as a busy store is left alone.
func TestHurriedCallersFindADetourToo(t *testing.T) {
	w := newWorld(1, DefaultLimits)
	w.wait(3 * time.Second)
	w.cut[storeOf(0)] = true
	for seq := range uint16(30) {
		w.Submit(w.now, Request{Cell: testCell, Timeout: time.Second}, &testCaller{answer: func(Answer) {}})
		w.hear(throttle.Bulletin{Store: storeOf(0), Seq: seq, Floor: throttle.Patient})
		w.wait(100 * time.Millisecond)
	}
	if w.Stats().Detours != 1 {
		t.Errorf("%d detours after 3 s of silence, want 1", w.Stats().Detours)
	}
}
