package admission_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell/celltest"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// starve has every store wait for a core before each round, for about so long, however little it has to do.
// A round then does all that has come. What it reads has waited for its sender's core too.
func (m *model) starve(wait time.Duration) {
	for _, s := range m.stores {
		m.every(100*ms, func() { s.lag = wait/2 + time.Duration(m.rand.Int64N(int64(wait))) })
		s.gather = wait / 2
	}
}

func TestStarvedStoresServeAllThatTheyCan(t *testing.T) {
	long.Test(t)
	for hangUp, wait := range map[time.Duration]time.Duration{second: 60 * ms, patient: 100 * ms} {
		t.Run(fmt.Sprint(hangUp), func(t *testing.T) {
			inShapes(t, func(t *testing.T, m *model) {
				m.hangUp = hangUp
				m.starve(wait)
				expectNoFailure(t, "80% busy", m.run(6*second, 0.8, 0))
				m.run(3*second, 1.5, 0)
				expectShare(t, "overloaded", m.run(3*second, 1.5, 0), 0.9)
			}, direct, routed)
		})
	}
}

func TestStoresThatWaitLongForACoreRefuseNoLoadThatTheyCanCarry(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.hangUp = second
		m.starve(150 * ms)
		expectNoFailure(t, "60% busy", m.run(6*second, 0.6, 0))
	}, direct.at(1000), small.at(1000))
}

func TestACutAtStarvedStoresStopsNoCell(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		load := m.besideProbes()
		m.starve(100 * ms)
		m.probe()
		m.run(3*second, load*(celltest.Sites-1)/celltest.Sites, 0)
		m.cut(2)
		got := m.run(10*second, load, 0)
		if expectNoFailure(t, "80% busy", got); got.longestGap > 3*second {
			t.Errorf("a cell took no write for %v", got.longestGap)
		}
	}, direct, small)
}

// What was held during the outage takes many seconds to clear, but nobody need wait that long.
func expectBacklogOfACutToDrain(t *testing.T, m *model) {
	load := m.besideProbes() + 0.15
	m.probe()
	m.run(second, load*(celltest.Sites-1)/celltest.Sites, 0)
	m.cut(2)
	m.stores[0].busyUntil = m.now + 800*ms
	got := m.run(8*second, load, 0)
	if expectNoFailure(t, "95% busy", got); got.failedProbes > 0 {
		t.Errorf("%d probes failed", got.failedProbes)
	}
}

func TestBacklogOfACutDrainsAtNearlyFullStores(t *testing.T) {
	long.Test(t)
	inShapes(t, expectBacklogOfACutToDrain, routed, direct, wide)
}
