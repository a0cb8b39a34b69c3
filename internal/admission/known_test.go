package admission_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/gateway/route"
	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// Each of these is expected to fail. journal/overload-limits.md says what has been tried.

func TestAStormEndsAtStoresThatWaitLongForACore(t *testing.T) {
	t.Parallel()
	if knownbug.Shows(t, `under 90%|3 s afterwards: [1-9]\d* failed`) {
		return
	}
	for seed := uint64(1); seed <= 10 && !t.Failed(); seed++ {
		t.Log("seed", seed)
		expectStormToEndWithItsSurge(t, warmModel(small.at(200), seed), 500*ms, 100*ms)
	}
}

// TestAStormEndsWithItsSurge has this case on one seed. About half of all seeds fail.
func TestAStormEndsWithItsSurgeWhateverTheSeed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if knownbug.Shows(t, `3 s afterwards: [1-9]\d* failed`) {
		return
	}
	for seed := uint64(1); seed <= 20 && !t.Failed(); seed++ {
		t.Log("seed", seed)
		expectStormToEndWithItsSurge(t, warmModel(direct.at(1000), seed), 500*ms, 100*ms)
	}
}

// longestWaitOfPoliteCallers has one caller for each cell write again a second after each answer, for 40 s beside a load.
func (m *model) longestWaitOfPoliteCallers(load float64) (longest time.Duration) {
	var servedAt [cell.Count]time.Duration
	for id := range servedAt {
		servedAt[id] = m.now
		var write func()
		write = func() {
			m.submit(route.Request{Cell: cell.ID(id), Write: true, Cost: 1}, patient, func(served bool) {
				if longest = max(longest, m.now-servedAt[id]); served {
					servedAt[id] = m.now
				}
				m.after(second, write)
			})
		}
		m.after(time.Duration(m.rand.Int64N(int64(second))), write)
	}
	m.run(40*second, load, 0)
	return longest
}

func TestEveryCallerIsServedWithin30sOfALastingOverload(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if knownbug.Shows(t, `at 4 times the capacity, a caller had no write`) {
		return
	}
	for _, load := range []float64{0.5, 4} {
		if wait := warmModel(direct.at(200), 1).longestWaitOfPoliteCallers(load); wait > 30*second {
			t.Fatalf("at %v times the capacity, a caller had no write for %v", load, wait)
		}
	}
}

// Each of these passes with the default seed, and fails with the one given.
func TestOverloadIsHandledWhateverTheSeed(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if knownbug.Shows(t, `none should`) {
		return
	}
	for name, test := range map[string]func(*testing.T){
		"a slight overload/seed=10":   TestSlightOverload,
		"a cut's backlog/seed=7":      TestBacklogOfACutDrainsAtNearlyFullStores,
		"a storm at a cut/seed=4":     TestStormAtACutEndsByItself,
		"a storm's end/seed=4":        TestAStormEndsWithItsSurge,
		"a lasting overload/seed=6":   TestLastingOverloadIsShedAndEnds,
		"bursts/seed=16":              TestBurstsAreNotRefused,
		"a caller who stays/seed=4":   TestACallerWhoStaysIsNotRefusedForOthersWhoLeft,
		"a feeble store/seed=15":      TestFeebleStoreGoesOnServing,
		"starved stores/seed=5":       TestStarvedStoresServeAllThatTheyCan,
		"a long wait/seed=15":         TestStoresThatWaitLongForACoreRefuseNoLoadThatTheyCanCarry,
		"throttled hosts/seed=6":      TestThrottledHostsServeAllThatTheyCan,
		"full throttled hosts/seed=3": TestThrottledHostsShareAFullStore,
		"throttled hang-ups/seed=11":  TestThrottledHostsServeCallersWhoHangUp,
		"2,000 gateways/seed=2":       TestThousandsOfGatewaysWithoutRoutersRecover,
	} {
		t.Run(name, test)
	}
}

func TestHotCellPaysAloneOnAThrottledHost(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `of them in other cells`) {
			return
		}
		m.hangUp = second
		m.throttleAll()
		calm := m.run(4*second, 0.2, 0)
		got := m.run(8*second, 0.2, 3)
		t.Logf("other cells' p99 went from %v to %v", calm.p99(), got.p99())
		if got.failedCold > 0 || got.p99() > calm.p99()*6/5 {
			t.Errorf("%d were refused, %d of them in other cells", got.failed, got.failedCold)
		}
	}, tunnels)
}

func TestThousandsOfGatewaysShedALastingOverload(t *testing.T) {
	long.Test(t)
	atLoads(t, []float64{1.2, 2, 4}, func(t *testing.T, m *model, load float64) {
		if knownbug.Shows(t, `10 s afterwards: [1-9]\d* failed`) {
			return
		}
		expectLastingOverloadToBeShed(t, m, load)
	}, throng)
}

func TestThousandsOfGatewaysDoNotBuryFullHosts(t *testing.T) {
	long.Test(t)
	atLoads(t, []float64{1.15, 2}, func(t *testing.T, m *model, load float64) {
		if knownbug.Shows(t, `the queue was up to`) {
			return
		}
		expectNoCreep(t, m, load)
	}, throng.at(500).behindFullHosts())
}

func TestThousandsOfGatewaysEndAStormAtACut(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `that is under 78%`) {
			return
		}
		m.declared = true
		expectStormToEnd(t, m, 250*ms)
	}, vast)
}

func TestThousandsOfGatewaysSpareAnIllHost(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `the queue should stay under a second`) {
			return
		}
		expectIllHostToServeProbes(t, m)
	}, vast)
}
