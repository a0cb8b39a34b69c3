package admission_test

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
	"github.com/ferrowise/cellgate/internal/tools/long"
)

// hurry has callers declare a timeout of 250 ms, and the probes a long one.
func (m *model) hurry() { m.declared, m.hangUp = true, 250*ms }

func TestSuddenStormLosesLittleCapacity(t *testing.T) {
	long.Test(t)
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

func expectIllHostToServeProbes(t *testing.T, m *model) {
	m.probe()
	m.hurry()
	m.tries, m.stores[3].slowdown = 5, 3
	load := 0.48 - cell.Count*float64(second/probeEvery)/(m.capacity*float64(len(m.stores)))
	got := m.run(6*second, load, 0)
	if t.Logf("%d probes failed, behind a queue of up to %v", got.failedProbes, got.longestQueue); got.failedProbes > 0 || got.longestQueue > time.Second {
		t.Error("none should, and the queue should stay under a second")
	}
}

func TestIllHostServesDeclaredPatientCallers(t *testing.T) {
	long.Test(t)
	inShapes(t, expectIllHostToServeProbes, tunnels, direct, wide)
}

func TestHotCellPaysForTheWaitThatItCauses(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.stores[0].lag = 125 * ms
		if got := m.run(7*second, 0.3, 3); got.failed == 0 || got.failedCold > 0 {
			t.Errorf("%d were refused, %d of them in other cells", got.failed, got.failedCold)
		}
	}, direct)
}

func TestHotCellDoesNotHideAnOverloadOfTheRest(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		if m.run(5*second, 2, 2); m.heldCells() < cell.Count*9/10 {
			t.Errorf("only %d cells are held back", m.heldCells())
		}
	}, direct)
}

func TestImpatientCallersAreHeldBackAtOnce(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.hurry()
		m.run(second, 0.8, 0)
		before := m.gateways[0].core.Stats().Shed
		if m.run(300*ms, 4, 0); m.gateways[0].core.Stats().Shed == before || m.heldCells() == 0 {
			t.Errorf("0.3 s into a storm, %d cells have a limit, or a gateway has held nothing back", m.heldCells())
		}
	}, direct)
}

// What it refuses in each burst must not pass for capacity.
func TestStoreThatRunsInBurstsIsSparedAndRecovers(t *testing.T) {
	long.Test(t)
	inShapes(t, func(t *testing.T, m *model) {
		m.hurry()
		const load, cycle, cycles = 0.8, 452 * ms, 20
		s := m.stores[0]
		for i := range cycles {
			if i == cycles/2 {
				s.arrived = 0
			}
			s.busyUntil = m.now + 450*ms
			m.run(cycle, load, 0)
		}
		if admitted := float64(s.arrived) / (load * m.capacity * cycle.Seconds() * cycles / 2); admitted > 0.1 {
			t.Errorf("a store that hardly ran is sent %.2f of its requests", admitted)
		}
		if m.run(10*second, load, 0); m.heldCells() > 0 {
			t.Errorf("10 s after it recovered, %d cells are still held back", m.heldCells())
		}
	}, direct)
}
