package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
	"github.com/ferrowise/cellgate/internal/msg"
	"github.com/ferrowise/cellgate/internal/replica"
	"github.com/ferrowise/cellgate/internal/throttle"
)

// With many gateways, each hears from a store about once a second.
var few, many = shape{stores: 5, gateways: 5, capacity: 2000}, shape{stores: 5, gateways: 2000, capacity: 2000}

// inShapes runs a test in each shape, after a calm in which stores have met their gateways.
func inShapes(t *testing.T, test func(t *testing.T, m *model), shapes ...shape) {
	t.Parallel()
	for _, s := range shapes {
		t.Run(s.String(), func(t *testing.T) {
			t.Parallel()
			if testing.Short() && s.gateways > few.gateways {
				t.Skip("a large model")
			}
			m := newModel(s, 1)
			m.run(time.Duration(3*float64(s.gateways)/s.capacity+1)*time.Second, 0.45, 0)
			test(t, m)
		})
	}
}

func expectShare(t *testing.T, when string, got outcome, least float64) {
	t.Helper()
	if t.Logf("%s: %.0f%% of capacity served", when, 100*got.share); got.share < least {
		t.Errorf("that is under %.0f%%", 100*least)
	}
}

func (m *model) throttledCells() (n int) {
	for _, s := range m.stores {
		n += s.shedder.distress().cells
	}
	return n
}

func TestOverloadIsShedAndEnds(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		for _, load := range []float64{1.2, 2, 4} {
			m.run(10*time.Second, load, 0)
			got := m.run(4*time.Second, load, 0)
			expectShare(t, "overloaded", got, 0.9)
			if got.failed == 0 || m.gateways[0].Stats().Full > 0 || len(m.gateways) == few.gateways && got.longestWait > 100*time.Millisecond {
				t.Errorf("at %v times capacity %d were refused, and waits in a store were up to %v", load, got.failed, got.longestWait)
			}
			m.run(10*time.Second, 0.8, 0)
			if after := m.run(2*time.Second, 0.8, 0); after.failed > 0 {
				t.Errorf("10 s after %v times capacity, %d requests were still refused", load, after.failed)
			}
		}
	}, few, many)
}

func TestBurstIsNotShed(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.run(time.Second, 0.8, 0)
		// Two fifths of the load was held for a second and a half.
		burst := m.run(100*time.Millisecond, 0.8+0.4*0.8*15, 0)
		if failed := burst.failed + m.run(8*time.Second, 0.8, 0).failed; failed > 0 {
			t.Errorf("the burst at a reopening cost %d requests", failed)
		}
	}, few, many)
}

func TestPausesAreNotShed(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		for range 10 {
			m.stores[0].busyUntil = m.now + 500*time.Millisecond
			if got := m.run(4*time.Second, 0.8, 0); got.failed > 0 {
				t.Fatalf("a pause of half a second cost %d requests", got.failed)
			}
		}
	}, few)
}

func TestHotCellIsShedAlone(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		got := m.run(10*time.Second, 0.5, 3)
		if got.failed == 0 || got.failedCold > 0 || got.slowestCold > 500*time.Millisecond {
			t.Errorf("%d refused, %d of them in other cells, whose slowest took %v", got.failed, got.failedCold, got.slowestCold)
		}
		if level := m.stores[0].shedder.distress().levels[hotCell]; level <= throttle.Patient {
			t.Errorf("the hot cell's level is %d", level)
		}
	}, few, many)
}

func TestHotCellPaysForTheWaitThatItCauses(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].lag = 125 * time.Millisecond
		if got := m.run(7*time.Second, 0.3, 3); got.failed == 0 || got.failedCold > 0 {
			t.Errorf("%d refused, %d of them in other cells", got.failed, got.failedCold)
		}
	}, few)
}

func TestHotCellDoesNotHideAnOverloadOfTheRest(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		if m.run(5*time.Second, 2, 2); m.throttledCells() < cell.Count*9/10 {
			t.Errorf("only %d cells are throttled", m.throttledCells())
		}
	}, few)
}

func TestImpatientCallersAreThrottledAtOnce(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.timeout = hurried
		m.run(time.Second, 0.8, 0)
		if m.run(300*time.Millisecond, 4, 0); m.gateways[0].Stats().Shed == 0 {
			t.Error("0.3 s into a storm, a gateway has held nothing back")
		}
	}, few)
}

func TestThrottleEndsAfterALongSlowdown(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].slowdown = 100
		if m.run(10*time.Second, 0.6, 0); m.stores[0].shedder.distress().admitted > 0.5 {
			t.Fatal("a store that hardly ran did not throttle")
		}
		m.stores[0].slowdown = 1
		if m.run(10*time.Second, 0.6, 0); m.throttledCells() > 0 {
			t.Errorf("10 s after it recovered, %d cells are still throttled", m.throttledCells())
		}
	}, few, many)
}

func TestFeebleStoreGoesOnServing(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].slowdown = 10
		m.run(10*time.Second, 0.25, 0)
		got := m.run(20*time.Second, 0.25, 0)
		// The other four stores serve all of theirs.
		if served := got.share*5*m.capacity - m.capacity; served < 160 || got.longestWait > time.Second {
			t.Errorf("a store that can serve 200 of its 500 a second served %.0f, after waits of up to %v", served, got.longestWait)
		}
	}, few)
}

// What it refuses or drops in each burst must not pass for capacity.
func TestStoreThatRunsInBurstsThrottlesAndRecovers(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.timeout = hurried
		for range 20 {
			m.stores[0].busyUntil = m.now + 450*time.Millisecond
			m.run(452*time.Millisecond, 0.8, 0)
		}
		if admitted := m.stores[0].shedder.distress().admitted; admitted > 0.1 {
			t.Errorf("a store that hardly ran lets in %.2f of its requests", admitted)
		}
		if m.run(10*time.Second, 0.8, 0); m.throttledCells() > 0 {
			t.Errorf("10 s after it recovered, %d cells are still throttled", m.throttledCells())
		}
	}, few)
}

// A stop leaves a queue though the store has room. If each one lowered the
// capacity, less would be let in, and so less served, and so on down.
func TestStoreUnderAQuotaIsKeptBusy(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		for _, s := range m.stores {
			m.jerk(s, 0.06)
		}
		m.run(10*time.Second, 1.5, 0)
		got := m.run(10*time.Second, 1.5, 0)
		if expectShare(t, "overloaded", got, 0.9); got.longestWait > time.Second {
			t.Errorf("waits in a store were up to %v", got.longestWait)
		}
	}, few, shape{stores: 5, gateways: 200, capacity: 2000})
}

func TestStopIsBoundedAndForgotten(t *testing.T) {
	var a approach
	if a.noteTick(2 * replica.TickInterval); a.stop > 0 {
		t.Errorf("a late tick counts as a stop of %v", a.stop)
	}
	if a.noteTick(time.Minute); a.forPatient(time.Second) != time.Second-maxStop {
		t.Errorf("after a long stop, a wait of a second counts as %v", a.forPatient(time.Second))
	}
	if a.inHost = true; a.onlyStops(0) {
		t.Error("a stop accounts for a queue that the kernel shows")
	}
	for range 2 * time.Second / replica.TickInterval {
		a.noteTick(replica.TickInterval)
	}
	if a.stop > 0 {
		t.Errorf("2 s later, a stop of %v is remembered", a.stop)
	}
}

// Nothing tells a longer way from a queue, until it has lasted.
func TestLongDelayOnTheWayIsShedUntilItIsTheDistance(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].lag = 200 * time.Millisecond
		if got := m.run(2*floorLife, 0.5, 0); got.failed == 0 {
			t.Error("nothing was shed, though messages waited to be read")
		}
		m.run(patient, 0.5, 0)
		if got := m.run(patient, 0.5, 0); got.failed > 0 || m.throttledCells() > 0 {
			t.Errorf("%d requests were still refused, and %d cells throttled", got.failed, m.throttledCells())
		}
	}, few)
}

// A store that shares its cores waits however little it is sent.
func TestStarvedStoreGoesOnServing(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		for _, lag := range []time.Duration{50 * time.Millisecond, 125 * time.Millisecond, 400 * time.Millisecond} {
			m.stores[0].lag = lag
			if light := m.run(30*time.Second, 0.1, 0); light.failed > 0 {
				t.Errorf("with waits of %v, %d requests of a light load were refused", lag, light.failed)
			}
			m.stores[0].lag = 0
			m.run(time.Second, 0.5, 0)
			m.stores[0].lag = lag
			// The other four stores serve all of theirs.
			if served := m.run(15*time.Second, 0.5, 0).share*5*m.capacity - 4*m.capacity/2; served < lightRate*4/5 {
				t.Errorf("with waits of %v, only %.0f a second of a heavy load were served", lag, served)
			}
			m.stores[0].lag = 0
			m.run(6*time.Second, 0.1, 0)
		}
	}, few)
}

// Busy gateways or a busy network delay every request, whatever the store does.
func TestSlightDelayOnTheWayHoldsNoPatientCallerBack(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].lag = 50 * time.Millisecond
		m.run(10*time.Second, 0.7, 0)
		m.run(100*time.Millisecond, 2, 0)
		if m.run(2*time.Second, 0.7, 0); m.gateways[0].Stats().Shed > 0 {
			t.Errorf("%d draws were lost", m.gateways[0].Stats().Shed)
		}
	}, few)
}

func TestRequestLeavesItsCallerTimeForTheAnswer(t *testing.T) {
	const ms = time.Millisecond
	for _, c := range []struct {
		throttled, write bool
		wait, timeout    time.Duration
		want             verdict
	}{
		{true, true, 60 * ms, 250 * ms, serve},
		{true, true, 70 * ms, 250 * ms, refuse},
		{true, true, 1000 * ms, 5000 * ms, serve},
		{true, true, 5 * ms, 10 * ms, serve},
		{true, true, 15 * ms, 10 * ms, refuse},
		{true, false, 120 * ms, 250 * ms, serve},
		{true, false, 130 * ms, 250 * ms, refuse},
		{true, false, 260 * ms, 250 * ms, drop},
		{false, true, 4000 * ms, 5000 * ms, serve},
		{false, true, 6000 * ms, 5000 * ms, refuse},
	} {
		s := newShedder(cell.FirstStore, nil, nil)
		if c.throttled {
			s.distress().levels[0] = 1
		}
		if got := s.judge(new(inbox), &msg.Request{Write: c.write, Timeout: c.timeout}, c.wait); got != c.want {
			t.Errorf("%+v: got verdict %d", c, got)
		}
	}
}

func TestTransitKnowsADelayFromANewClock(t *testing.T) {
	var tr transit
	origin := uint32(1<<32 - 1500) // It wraps round.
	expect := func(what string, now, took, want time.Duration, queued bool) {
		t.Helper()
		if got, _ := tr.delay(now, origin+uint32((now-took).Milliseconds()), queued); got != want {
			t.Errorf("%s: a delay of %v, want %v", what, got, want)
		}
	}
	const s, ms = time.Second, time.Millisecond
	expect("first seen behind a queue", s/2, 20*ms, 0, true)
	expect("first seen in a calm", s, 45*ms, 0, false)
	expect("queued", 2*s, 345*ms, 300*ms, false)
	expect("still queued", 17*s, 345*ms, 300*ms, true)
	expect("a new distance", 33*s, 345*ms, 0, true)
	origin -= 1 << 24
	expect("restarted", 34*s, 345*ms, 0, false)
	expect("queued again", 35*s, 445*ms, 100*ms, false)
}

// A node that was paused or cut off passes on what it read before, as news.
func TestCalmStoreWithdrawsAnOldBulletin(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		old := throttle.Bulletin{Store: cell.FirstStore, Seq: 500, Floor: throttle.MaxLevel}
		m.gateways[0].Receive(m.now, msg.To(cell.FirstStore+1), &msg.Reply{Bulletins: []throttle.Bulletin{old}})
		// One gateway in some hundreds has no reply while the store repeats itself.
		if got := m.run(12*time.Second, 0.5, 0); got.failed > len(m.gateways)/100 {
			t.Errorf("it cost %d requests", got.failed)
		}
	}, few, many)
}
