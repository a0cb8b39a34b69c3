package admission_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

// hurry has callers declare a timeout of 250 ms, and the probes a long one.
func (m *model) hurry() { m.declared, m.hangUp = true, 250*ms }

func TestSuddenStormLosesLittleCapacity(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.hurry()
		for _, s := range m.stores {
			s.slowdown = 2 // Reopening cells is work too.
		}
		m.run(500*ms, 4, 0)
		for _, s := range m.stores {
			s.slowdown = 1
		}
		m.run(second, 4, 0)
		for _, when := range []string{"next second", "third second"} {
			expectShare(t, when, m.run(second, 4, 0), 0.9)
		}
	}, direct, crowd)
}

func TestIllHostServesDeclaredPatientCallers(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.probe()
		m.hurry()
		m.tries, m.stores[3].slowdown = 5, 3
		load := 0.48 - cell.Count*float64(second/probeEvery)/(m.capacity*float64(len(m.stores)))
		got := m.run(6*second, load, 0)
		if t.Logf("%d probes failed, behind a queue of up to %v", got.failedProbes, got.longestQueue); got.failedProbes > 0 || got.longestQueue > time.Second {
			t.Error("none should, and the queue should stay under a second")
		}
	}, tunnels, direct, wide)
}

func TestHotCellPaysForTheWaitThatItCauses(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].lag = 125 * ms
		if got := m.run(7*second, 0.3, 3); got.failed == 0 || got.failedCold > 0 {
			t.Errorf("%d were refused, %d of them in other cells", got.failed, got.failedCold)
		}
	}, direct)
}
