package admission_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// Each of these is expected to fail. journal/overload-limits.md says what has been tried.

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

func TestThousandsOfGatewaysServeAsAStormBegins(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `that is under 90%`) {
			return
		}
		m.hangUp, m.tries = second, 2
		m.run(4*second, 1.5, 0)
		expectShare(t, "overloaded", m.run(3*second, 1.5, 0), 0.9)
	}, throng)
}

func TestThrottledHostsServeCallersWhoHangUp(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `that is under 90%`) {
			return
		}
		m.hangUp = second
		m.throttleAll()
		expectShare(t, "84% busy", m.run(4*second, 0.4, 0), 0.36)
		m.run(3*second, 1.5, 0)
		expectShare(t, "overloaded", m.run(3*second, 1.5, 0), 0.9)
	}, fullSize)
}

func TestBacklogOfACutDrainsAtNearlyFullHosts(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `none should`) {
			return
		}
		expectBacklogOfACutToDrain(t, m)
	}, tunnels)
}

// Each shape passes with some seeds.
func TestStormOfHurriedCallersEndsWithinTwoSeconds(t *testing.T) {
	long.Test(t)
	if knownbug.Shows(t, `that is under 78%`) {
		return
	}
	inShapes(t, func(t *testing.T, m *model) { expectStormToEnd(t, m, 250*ms) }, crowd, direct, throng)
}

// A stop leaves a queue though the store has room.
func TestStoreUnderAQuotaIsKeptBusy(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `overloaded: [78]\d% of capacity`) {
			return
		}
		for _, s := range m.stores {
			m.jerk(s, 0.06)
		}
		m.run(3*second, 1.5, 0)
		early := m.run(3*second, 1.5, 0)
		m.run(4*second, 1.5, 0)
		for _, got := range []outcome{early, m.run(10*second, 1.5, 0)} {
			if expectShare(t, "overloaded", got, 0.9); got.longestWait > second {
				t.Errorf("waits were up to %v in a store", got.longestWait)
			}
		}
	}, direct, crowd, routed)
}

// On real processes each of these hang-ups costs a gateway a connection, and enough of them fill it. See journal/surges.md.
func TestASurgeIsRefusedBeforeHurriedCallersHangUp(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `hung up unanswered`) {
			return
		}
		m.hangUp, m.tries = 500*ms, 3
		m.starve(40 * ms)
		expectShare(t, "before", m.run(2*second, 0.5, 0), 0.45)
		if got := m.run(2*second, 3, 0); got.hungUp > got.served/10 {
			t.Errorf("%d were served, and %d hung up unanswered", got.served, got.hungUp)
		}
	}, direct.committingInRounds())
}

func TestFullRoutersServeHalfAsATenfoldStormBegins(t *testing.T) {
	long.Test(t)
	t.Parallel()
	if knownbug.Shows(t, `that is under 50%`) {
		return
	}
	for seed := uint64(2); seed <= 6 && !t.Failed(); seed++ {
		surge(t, warmModel(routers, seed), 500*ms, 10)
	}
}

// The model has no controller, so the store keeps its cells as under a hold of failovers. See journal/bugs/quiet-cell-shed.md.
func TestNoCellGoes30sWithoutAWriteOnABadlyStarvedStore(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if knownbug.Shows(t, `that is over 30 s`) {
			return
		}
		expectQuietCellsToTakeWrites(t, m, 80)
	}, small)
}
