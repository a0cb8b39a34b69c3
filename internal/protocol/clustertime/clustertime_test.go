package clustertime

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

const (
	year  = 365 * 24 * time.Hour
	store = cell.FirstStore
	delay = 100 * time.Millisecond
)

var everyone = []cell.NodeID{1, 2, 3, 4, 5, store}

type testNode struct {
	*Estimator
	estimate Estimate
	// boot is added to the true time for its monotonic clock, and wrong for its wall clock.
	boot, wrong time.Duration
	away        bool
}

// world has five members and a store, which exchange readings each second.
type world struct {
	t     *testing.T
	now   time.Duration
	nodes map[cell.NodeID]*testNode
}

func newWorld(t *testing.T) *world {
	w := &world{t: t, nodes: map[cell.NodeID]*testNode{}}
	for _, id := range everyone {
		w.nodes[id] = new(testNode)
	}
	w.restart(everyone...)
	return w
}

func (w *world) restart(ids ...cell.NodeID) {
	for _, id := range ids {
		n := w.nodes[id]
		n.Estimator, n.estimate, n.boot = New(id, int64(w.now)), Estimate{}, time.Duration(id)*time.Hour-w.now
	}
}

func (w *world) set(wrong time.Duration, ids ...cell.NodeID) {
	for _, id := range ids {
		w.nodes[id].wrong = wrong
	}
}

func (w *world) clocks(n *testNode) (time.Duration, time.Time) {
	return w.now + n.boot, time.Unix(1_800_000_000, 0).Add(w.now + n.wrong)
}

func (w *world) run(d time.Duration) {
	for range d / time.Second {
		readings := map[cell.NodeID]Reading{}
		for id, n := range w.nodes {
			n.estimate = n.Update(w.clocks(n))
			readings[id] = n.Reading(w.clocks(n))
		}
		w.now += delay
		for _, n := range w.nodes {
			for from, r := range readings {
				if !n.away && !w.nodes[from].away {
					n.Hear(w.now+n.boot, from, r)
				}
			}
			n.estimate = n.Update(w.clocks(n))
		}
		w.now += time.Second - delay
	}
}

// expect checks that every node's time is so far from the truth, at once and throughout d.
func (w *world) expect(off, d time.Duration) {
	w.t.Helper()
	for end := w.now + d; ; w.run(time.Second) {
		for id, n := range w.nodes {
			if got := n.estimate.Time(w.clocks(n)).Sub(time.Unix(1_800_000_000, 0).Add(w.now)); (got - off).Abs() > 3*delay {
				w.t.Fatalf("at %v node %d is off by %v, want %v", w.now, id, got, off)
			}
		}
		if w.now >= end {
			return
		}
	}
}

func TestNoMinorityOfClocksMovesTheTime(t *testing.T) {
	for _, wrong := range []time.Duration{year, -year, 5 * time.Second} {
		fromTheStart, later := newWorld(t), newWorld(t)
		fromTheStart.set(wrong, 1, 2, store)
		fromTheStart.run(time.Second)
		fromTheStart.expect(0, 2*MaxPatience)

		later.run(5 * time.Second)
		later.set(wrong, 1, 2, store)
		later.expect(0, time.Minute)
		leader := later.nodes[1]
		now, wall := later.clocks(leader)
		for _, id := range everyone {
			if skew, ok := leader.Skew(now, wall, id); !ok || (skew-later.nodes[id].wrong).Abs() > 3*delay {
				t.Errorf("node %d is %v off, and is said to be %v off", id, later.nodes[id].wrong, skew)
			}
		}
	}
}

func TestOneSiteCannotMoveTheTimeWhileAnotherIsLost(t *testing.T) {
	w := newWorld(t)
	w.run(5 * time.Second)
	w.nodes[4].away, w.nodes[5].away = true, true
	w.set(year, 1, 2, store)
	w.expect(0, 2*MaxPatience)
	w.restart(1, 2, store)
	w.run(time.Second)
	w.expect(0, 2*MaxPatience)
}

func TestAJumpOfAllClocksIsOutwaitedThroughRestarts(t *testing.T) {
	for _, wrong := range []time.Duration{year, -year} {
		w := newWorld(t)
		w.run(2 * MaxPatience)
		w.set(wrong, everyone...)
		w.expect(0, MaxPatience-time.Minute)
		w.restart(1, 2, store)
		w.run(time.Second)
		w.expect(0, 50*time.Second)
		w.set(0, everyone...)
		w.expect(0, 2*MaxPatience)
	}
}

func TestACorrectionOfAllClocksIsBelievedOnceItHasLastedLonger(t *testing.T) {
	for held, wait := range map[time.Duration]time.Duration{5 * time.Second: MinPatience, 5 * time.Minute: 5 * time.Minute, 3 * time.Hour: MaxPatience} {
		for _, wrong := range []time.Duration{year, -year} {
			w := newWorld(t)
			w.set(wrong, everyone...)
			w.run(held)
			w.set(0, everyone...)
			w.expect(wrong, wait-3*time.Second)
			w.run(6 * time.Second)
			w.expect(0, time.Minute)
		}
	}
}

func TestClocksThatAreSlewedAreFollowed(t *testing.T) {
	w := newWorld(t)
	for i := range time.Duration(600) {
		w.set(i*80*time.Millisecond, everyone...)
		w.run(time.Second)
		w.expect(i*80*time.Millisecond, 0)
	}
}

func TestReadingsThatComeLateAreNoJump(t *testing.T) {
	w := newWorld(t)
	w.run(5 * time.Second)
	paused, queued := w.nodes[store], map[cell.NodeID]Reading{}
	for id, n := range w.nodes {
		queued[id] = n.Reading(w.clocks(n))
	}
	paused.away = true
	w.run(time.Minute)
	now, wall := w.clocks(paused)
	for id, r := range queued {
		paused.Hear(now, id, r)
	}
	if got := paused.Update(now, wall).Time(now, wall); !got.Equal(wall) {
		t.Errorf("a store that was paused is off by %v", got.Sub(wall))
	}
}

func TestTheTimeIsSettledOnlyWhileClocksHaveLongBorneItOut(t *testing.T) {
	w := newWorld(t)
	for i, step := range []struct {
		wrong, run time.Duration
		settled    bool
	}{{0, SettleTime - time.Second, false}, {0, 3 * time.Second, true}, {-year, 2 * time.Second, false}, {0, time.Minute, false}, {0, SettleTime, true}} {
		w.set(step.wrong, everyone...)
		if w.run(step.run); w.nodes[store].estimate.Settled != step.settled {
			t.Errorf("after step %d, Settled is not %v", i, step.settled)
		}
	}
}

func TestANodeThatHearsNoReadingsKeepsItsOwnClock(t *testing.T) {
	e, wall := New(store, 1), time.Unix(1_800_000_000, 0)
	for id := range cell.AllMembers {
		e.Hear(time.Second, id, Reading{})
	}
	if got := e.Update(time.Second, wall).Time(2*time.Second, wall.Add(year)); !got.Equal(wall.Add(year)) {
		t.Errorf("the time is %v", got)
	}
}

func TestLateFirstReadingsGetNoVote(t *testing.T) {
	w := newWorld(t)
	slow := w.nodes[1]
	now, wall := w.clocks(slow)
	for id, n := range w.nodes {
		slow.Hear(now+5*time.Second, id, n.Reading(w.clocks(n)))
	}
	now, wall = now+5*time.Second, wall.Add(5*time.Second)
	slow.Update(now, wall)
	if vote := slow.Reading(now, wall).Vote; vote != 0 {
		t.Errorf("it votes for a time that is off by %v", time.Unix(0, vote).Sub(wall))
	}
}

func TestMachinesWhoseMonotonicClocksStoodStillAreSoonBelievedAgain(t *testing.T) {
	w := newWorld(t)
	w.run(5 * time.Second)
	w.nodes[2].boot, w.nodes[store].boot = w.nodes[2].boot-time.Hour, w.nodes[store].boot-time.Hour
	w.run(time.Second)
	w.expect(0, lateLife+2*time.Second)
	now, wall := w.clocks(w.nodes[1])
	for _, id := range everyone {
		if skew, ok := w.nodes[1].Skew(now, wall, id); !ok || skew.Abs() > Tolerance {
			t.Errorf("node %d is said to be %v off", id, skew)
		}
	}
}

func TestMembersThatRestartKnowHowLongTheTimeHasBeenHeld(t *testing.T) {
	for _, beforeJump := range []bool{true, false} {
		w := newWorld(t)
		w.run(2 * MaxPatience)
		if !beforeJump {
			w.set(year, everyone...)
		}
		for id := range cell.AllMembers {
			w.restart(id)
			w.run(2 * time.Second)
		}
		w.set(year, everyone...)
		w.expect(0, MaxPatience-time.Minute)
		w.run(2 * time.Minute)
		w.expect(year, time.Minute)
	}
}

func TestAQuorumThatRestartsInAJumpWaitsToHearTheOthers(t *testing.T) {
	w := newWorld(t)
	w.run(2 * MaxPatience)
	w.set(year, everyone...)
	w.restart(1, 2, 3)
	w.nodes[4].away, w.nodes[5].away = true, true
	w.run(MinPatience / 2)
	w.nodes[4].away, w.nodes[5].away = false, false
	w.run(time.Second)
	w.expect(0, MaxPatience-time.Minute)
}

func TestAQuorumThatStartsWithoutTheOthersComesToHoldItsTime(t *testing.T) {
	w := newWorld(t)
	w.nodes[4].away, w.nodes[5].away = true, true
	w.run(10 * MinPatience)
	w.set(year, 1, 2, 3, store)
	w.expect(0, 8*MinPatience)
}
