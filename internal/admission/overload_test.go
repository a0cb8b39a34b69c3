package admission_test

import (
	"flag"
	"fmt"
	"runtime/debug"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/protocol/msg"
	"github.com/ferrowise/cellgate/internal/tools/cores"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

var (
	direct = shape{name: "5 gateways", stores: 5, gateways: 1, capacity: 2000}
	crowd  = shape{name: "200 gateways", stores: 5, gateways: 40, capacity: 2000}
	routed = shape{name: "routers", stores: 5, gateways: 8, hosts: 4, capacity: 2000}
	// In wide, a host sends a store as few requests as at full size.
	wide    = shape{name: "175 hosts", stores: 5, gateways: 35, hosts: 35, capacity: 2000}
	tunnels = shape{name: "full tunnels", stores: 5, gateways: 8, hosts: 4, capacity: 2000, full: storeHost}
	routers = shape{name: "full routers", stores: 5, gateways: 35, hosts: 35, capacity: 2000, full: siteRouter}
	// In throng, each gateway hears from a store about once a second.
	throng = shape{name: "2,000 gateways", stores: 5, gateways: 400, capacity: 2000}
	// In vast, a gateway hears from a store every four seconds.
	vast = shape{name: "40 stores", stores: 40, gateways: 400, capacity: 900, full: storeHost}
)

// mostWait bounds a request's wait in a store that sheds. That is the only queue on its way.
const mostWait = 100 * ms

var seed = flag.Uint64("seed", 1, "the model's seed")

func TestMain(m *testing.M) {
	debug.SetGCPercent(400) // A model keeps little, and makes much garbage.
	cores.Main(m)
}

func inShapes(t *testing.T, test func(t *testing.T, m *model), shapes ...shape) {
	t.Parallel()
	for _, s := range shapes {
		t.Run(s.name, func(t *testing.T) {
			t.Parallel()
			test(t, warmModel(s, seedOf(t)))
		})
	}
}

// seedOf returns the seed that a test's name gives, as in "seed=4", or else the flag's.
func seedOf(t *testing.T) uint64 {
	n := *seed
	for part := range strings.SplitSeq(t.Name(), "/") {
		_, _ = fmt.Sscanf(part, "seed=%d", &n) // Most parts are something else.
	}
	return n
}

func warmModel(s shape, seed uint64) *model {
	m := newModel(s, seed)
	m.run(second, 0.45, 0)
	return m
}

func atLoads(t *testing.T, loads []float64, test func(t *testing.T, m *model, load float64), shapes ...shape) {
	t.Parallel()
	for _, load := range loads {
		t.Run(fmt.Sprint(load), func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) { test(t, m, load) }, shapes...)
		})
	}
}

func expectShare(t *testing.T, when string, got outcome, least float64) {
	t.Helper()
	if t.Logf("%s: %.0f%% of capacity served, p99 %v, worst site %.0f%%", when, 100*got.share, got.p99(), 100*got.worstSite); got.share < least {
		t.Errorf("that is under %.0f%%", 100*least)
	}
}

func expectNoFailure(t *testing.T, when string, got ...outcome) {
	t.Helper()
	for _, o := range got {
		if t.Logf("%s: %d failed, p99 %v", when, o.failed, o.p99()); o.failed > 0 {
			t.Error("none should")
		}
	}
}

func (o *outcome) p99() time.Duration {
	if slices.Sort(o.cold); len(o.cold) == 0 {
		return 0
	}
	return o.cold[len(o.cold)*99/100].Round(ms)
}

func (m *model) heldCells() (n int) {
	for _, r := range m.routes {
		reply := msg.Reply{Cell: r.Cell}
		if m.stores[r.Home-cell.FirstStore].queue.Stamp(&reply); reply.Band != (msg.Band{}) {
			n++
		}
	}
	return n
}

// surge is of callers who hang up. The load counts their retries.
func surge(t *testing.T, m *model, hangUp time.Duration, load float64) {
	m.hangUp, m.tries = hangUp, 2
	expectShare(t, "first 2 s", m.run(2*second, (load+1)/2, 0), 0.5)
	got := m.run(3*second, (load+1)/2, 0)
	// A slight excess is still a burst, which waits in the store. So its bounds are on what callers see,
	// in every shape, and the part of their patience at which a queue becomes an overload.
	slow := got.longestWait > mostWait && m.shape.gateways == 1
	if load < 2 {
		slow = got.p99() > 1500*ms || got.longestWait > hangUp*6/10
	}
	if expectShare(t, "next 3 s", got, 0.9); slow || got.longestQueue > 500*ms {
		t.Errorf("waits were up to %v in a store, and %v in its host", got.longestWait, got.longestQueue)
	}
	m.run(3*second, 0.8, 0)
	expectNoFailure(t, "3 s afterwards", m.run(second, 0.8, 0))
}

func TestSlightOverload(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) { surge(t, m, patient, 1.4) }, direct, routed)
}

func TestTwiceTheCapacity(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) { surge(t, m, second, 2) }, routers, direct, crowd, routed, wide, tunnels)
}

func TestFiveTimesTheCapacity(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) { surge(t, m, 500*ms, 5) }, tunnels, direct, crowd, routed, wide, routers)
}

func TestTenTimesTheCapacity(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) { surge(t, m, 500*ms, 10) }, routed, wide, routers)
}

func expectLastingOverloadToBeShed(t *testing.T, m *model, load float64) {
	m.run(10*second, load, 0)
	got := m.run(4*second, load, 0)
	if expectShare(t, "overloaded", got, 0.9); m.shape.gateways == 1 && got.longestWait > mostWait {
		t.Errorf("waits were up to %v in a store", got.longestWait)
	}
	if got.failed == 0 || m.gateways[0].core.Stats().Full > 0 {
		t.Errorf("%d were refused, and none should be for want of memory", got.failed)
	}
	m.run(10*second, 0.8, 0)
	expectNoFailure(t, "10 s afterwards", m.run(2*second, 0.8, 0))
}

func TestLastingOverloadIsShedAndEnds(t *testing.T) {
	long.Test(t)
	atLoads(t, []float64{1.2, 2, 4}, expectLastingOverloadToBeShed, direct, routed)
}

func TestThousandsOfGatewaysShedALastingOverload(t *testing.T) {
	long.Test(t)
	atLoads(t, []float64{1.2, 2, 4}, expectLastingOverloadToBeShed, throng)
}

// Such a cluster need not be fast, but must recover.
func TestThousandsOfGatewaysWithoutRoutersRecover(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.hangUp, m.tries = second, 2
		m.run(7*second, 1.5, 0)
		m.run(7*second, 0.8, 0)
		expectNoFailure(t, "7 s afterwards", m.run(second, 0.8, 0))
	}, throng)
}

// besideProbes is the load that leaves the survivors of a cut 80% busy.
func (m *model) besideProbes() float64 {
	return 0.8 - cell.Count*float64(second/probeEvery)/(m.capacity*float64(len(m.stores))*(celltest.Sites-1)/celltest.Sites)
}

// stormAtACut leaves the survivors 80% busy, probes included.
func stormAtACut(t *testing.T, m *model, hangUp time.Duration, surge float64) (first outcome) {
	load := m.besideProbes()
	m.probe()
	m.run(second, load*(celltest.Sites-1)/celltest.Sites, 0)
	m.hangUp, m.tries = hangUp, 5
	m.cut(2)
	first = m.run(2*second, surge*load, 0)
	t.Logf("the cut: %d failed and %d probes, longest gap %v", first.failed, first.failedProbes, first.longestGap)
	return first
}

func expectStormToEnd(t *testing.T, m *model, hangUp time.Duration) {
	first := stormAtACut(t, m, hangUp, 1)
	then := m.run(3*second, m.besideProbes(), 0)
	expectShare(t, "from 2 s after the cut", then, 0.78)
	if max(first.longestGap, then.longestGap) > 1500*ms || first.failedProbes+then.failedProbes > 0 {
		t.Errorf("%d probes failed, and a gap was %v", first.failedProbes+then.failedProbes, max(first.longestGap, then.longestGap))
	}
	if hangUp == patient {
		expectNoFailure(t, "patient callers", first, then)
	}
}

func TestStormOfDeclaredTimeoutsEndsByItself(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.declared = true
		expectStormToEnd(t, m, 250*ms)
	}, tunnels, wide, direct, throng)
}

func TestStormAtACutEndsByItself(t *testing.T) {
	long.Test(t)
	for hangUp, shapes := range map[time.Duration][]shape{
		500 * ms: {wide, direct, crowd, tunnels, vast}, patient: {tunnels, direct, crowd, wide, throng, vast},
	} {
		t.Run(hangUp.String(), func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) { expectStormToEnd(t, m, hangUp) }, shapes...)
		})
	}
}

// Through routers the longest write leaves these callers 50 ms, which is less than the standing waits.
func TestStormOfHurriedCallersEnds(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		stormAtACut(t, m, 250*ms, 1)
		m.run(7*second, 0.64, 0)
		expectNoFailure(t, "9 s after the cut", m.run(second, 0.64, 0))
	}, wide, crowd, direct, throng)
}

func TestStormOfNewRequestsAtACutEnds(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		stormAtACut(t, m, 500*ms, 5)
		m.run(7*second, 0.64, 0)
		expectNoFailure(t, "9 s after the cut", m.run(second, 0.64, 0))
	}, direct, wide)
}

func TestBurstsAreNotRefused(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		calm := m.run(second, 0.8, 0)
		if expectNoFailure(t, "calm", calm); calm.p99() > 220*ms {
			t.Error("and p99 is over 220 ms, where the longest write takes 180")
		}
		for range 2 {
			expectNoFailure(t, "bursts that average 80%", m.run(200*ms, 2, 0), m.run(800*ms, 0.5, 0))
		}
		// Two fifths of the load was held for a second and a half.
		expectNoFailure(t, "a reopening", m.run(100*ms, 0.8+0.4*0.8*15, 0), m.run(5*second, 0.8, 0))
	}, routed, direct, crowd, wide, tunnels, routers)
}

func TestPausesAreNotRefused(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		for range 10 {
			m.stores[0].busyUntil = m.now + 500*ms
			expectNoFailure(t, "a pause of half a second", m.run(4*second, 0.8, 0))
		}
	}, direct, routed)
}

func expectHotCellToPayAlone(t *testing.T, m *model, cost uint32) {
	calm := m.run(second, 0.5, 0)
	m.hotCost = cost
	got := m.run(7*second, 0.5, 3)
	t.Logf("other cells' p99 went from %v to %v", calm.p99(), got.p99())
	if got.failed == 0 || got.failedCold > 0 || got.p99() > calm.p99()*6/5 {
		t.Errorf("%d were refused, %d of them in other cells", got.failed, got.failedCold)
	}
}

func TestHotCellPaysAlone(t *testing.T) {
	long.Test(t)
	for cost, shapes := range map[uint32][]shape{1: {wide, direct, crowd, throng}, 25: {wide, direct, crowd}} {
		t.Run(fmt.Sprint("cost ", cost), func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) { expectHotCellToPayAlone(t, m, cost) }, shapes...)
		})
	}
}

// Collecting garbage or flushing to disk slows a small store now and then.
func TestSlowSpellsAreSoonForgotten(t *testing.T) {
	long.Test(t)
	t.Run("hang-ups", func(t *testing.T) {
		inShapes(t, func(t *testing.T, m *model) {
			m.hangUp = 500 * ms
			m.run(2*second, 2, 0)
			var useful outcome
			for range 2 {
				useful.share += (m.runSlowly(1, 2600*ms, 2)*2.6 + m.runSlowly(3, 400*ms, 2)*0.4) / (2 * (2.6 + 0.4/3))
			}
			expectShare(t, "slow for 0.4 s in every 3", useful, 0.85)
		}, direct, wide)
	})
	t.Run("declared", func(t *testing.T) {
		inShapes(t, func(t *testing.T, m *model) {
			m.hurry()
			m.run(3*second, 4, 0)
			var useful outcome
			for range 4 {
				useful.share += (m.runSlowly(3, 400*ms, 4)*3*0.4 + m.runSlowly(1, 2600*ms, 4)*2.6) / 12
			}
			expectShare(t, "slow for 0.4 s in every 3", useful, 0.85)
		}, direct, crowd)
	})
}

func (m *model) runSlowly(slowdown float64, d time.Duration, load float64) (share float64) {
	for _, s := range m.stores {
		s.slowdown = slowdown
	}
	return m.run(d, load, 0).share
}

func TestFeebleStoreGoesOnServing(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].slowdown = 10
		m.run(4*second, 0.25, 0)
		got := m.run(6*second, 0.25, 0)
		// It is charged with any that the other four stores fail.
		if served := float64(got.servedByFirst-got.failedByOthers) / 6; served < 160 || got.longestWait > second {
			t.Errorf("a store that can serve 200 of its 500 a second served %.0f, after waits of up to %v", served, got.longestWait)
		}
	}, direct, routed)
}

func TestLimitsEndAfterALongSlowdown(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].slowdown = 100
		if m.run(6*second, 0.25, 0); m.heldCells() == 0 {
			t.Fatal("a store that hardly ran held nobody back")
		}
		m.stores[0].slowdown = 1
		if m.run(10*second, 0.25, 0); m.heldCells() > 0 {
			t.Errorf("10 s after it recovered, %d cells are still held back", m.heldCells())
		}
		expectNoFailure(t, "recovered", m.run(second, 0.6, 0))
	}, direct, crowd, routed)
}

// A store that shares its cores waits however little it is sent, and so does one whose way has grown longer.
func TestDelayThatIsNoQueueIsNotTakenForOne(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		for _, lag := range []time.Duration{50 * ms, 125 * ms, 400 * ms} {
			m.stores[0].lag = lag
			expectNoFailure(t, lag.String()+" at a light load", m.run(4*second, 0.1, 0))
			m.stores[0].lag = 0
			m.run(second, 0.5, 0)
			m.stores[0].lag = lag
			expectNoFailure(t, lag.String(), m.run(9*second, 0.5, 0))
			m.stores[0].lag = 0
			m.run(second, 0.5, 0)
		}
	}, direct, routed)
}

func TestTwiceTheDelayCostsNoCapacity(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.hangUp = second
		m.run(2*second, 2, 0)
		m.stretch = 2
		m.run(second, 2, 0)
		expectShare(t, "overloaded", m.run(2*second, 2, 0), 0.9)
	}, direct, wide)
}

func (s shape) behindFullHosts() shape {
	s.full = storeHost
	return s
}

func expectNoCreep(t *testing.T, m *model, load float64) {
	for range 4 {
		if got := m.run(5*second, load, 0); got.longestQueue > patient {
			t.Fatalf("the queue was up to %v", got.longestQueue)
		}
	}
	got := m.run(60*second, load, 0)
	if expectShare(t, "overloaded", got, 0.9); got.longestQueue > 500*ms {
		t.Errorf("the queue was up to %v", got.longestQueue)
	}
}

func TestQueueInTheHostDoesNotCreepUp(t *testing.T) {
	long.Test(t)
	atLoads(t, []float64{1.15, 2}, expectNoCreep, tunnels.at(300), direct.at(500).behindFullHosts())
}

// A storm aims all its retries at the one store that fails.
func TestIllHostIsNotBuried(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		const load = 0.48 - cell.Count*float64(second/probeEvery)/10000
		m.probe()
		m.hangUp, m.tries, m.stores[3].slowdown = 500*ms, 5, 3
		first := m.run(2*second, load, 0)
		got := m.run(4*second, load, 0)
		// Its own probes look like the storm's requests, and share their fate.
		if t.Logf("%d probes failed, longest gap %v", first.failedProbes+got.failedProbes, max(first.longestGap, got.longestGap)); len(m.unserved) > 1 || len(m.unserved) == 1 && !m.unserved[m.stores[3].id] {
			t.Errorf("probes failed at the stores %v", m.unserved)
		}
		if expectShare(t, "one store at a third", got, 0.48*0.8+0.9/3*0.2); got.longestQueue > second {
			t.Errorf("the queue was up to %v", got.longestQueue)
		}
	}, tunnels)
}

// All that a sender tells a store of load is the band that it applies. This one says that each request stands for 256.
func TestOneGatewaysWordHoldsNoOtherBack(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		liar := m.gateways[0]
		m.every(5*ms, func() {
			m.deliver(m.stores[0].node, msg.To(liar.id), &msg.Request{Epoch: 1, Timeout: patient, Shed: 255})
		})
		m.gateways = m.gateways[1:]
		for _, load := range []float64{0.002, 0.5} {
			m.run(3*second, load, 0)
			if m.heldCells() > 0 {
				t.Errorf("%d cells are held back", m.heldCells())
			}
		}
	}, direct)
}
