package store

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/cell"
)

// In small, each of 2,000 gateways sends ten requests a second, and hears from a store
// every four seconds. Subscriptions and probes take a fifth of the hosts' capacity.
var small = shape{stores: 40, gateways: 2000, capacity: 900, hostBound: true}

// stormAtACut has callers with the timeout retry at once, up to five times the load.
func stormAtACut(t *testing.T, m *model, timeout time.Duration) {
	load := 0.72
	if m.hostBound {
		load = 0.6
	}
	m.probe()
	m.run(time.Second, load*(cell.Sites-1)/cell.Sites, 0)
	m.timeout, m.storm = timeout, 5
	m.cut(2)
	first := m.run(2*time.Second, load, 0)
	then := m.run(4*time.Second, load, 0)
	expectShare(t, "from 2 s after the cut", then, load)
	gap := max(first.longestGap, then.longestGap)
	if t.Logf("longest gap %v", gap); gap > 1500*time.Millisecond || first.failedProbes+then.failedProbes > 0 {
		t.Errorf("%d probes failed", first.failedProbes+then.failedProbes)
	}
	if timeout == patient && first.failed+then.failed > 0 {
		t.Errorf("%d patient callers failed", first.failed+then.failed)
	}
}

func TestStormAtACutIsHeldBack(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) { stormAtACut(t, m, hurried) }, few, many, small)
}

func TestPatientCallersSurviveACut(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) { stormAtACut(t, m, patient) }, few, many, small)
}

// The levels must find the capacity at once, though the stores have never been full.
func TestSuddenStormLosesLittleCapacity(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.timeout = hurried
		for _, s := range m.stores {
			s.slowdown = 2 // Reopening cells is work too.
		}
		m.run(500*time.Millisecond, 4, 0)
		for _, s := range m.stores {
			s.slowdown = 1
		}
		m.run(time.Second, 4, 0)
		for _, when := range []string{"next second", "third second"} {
			expectShare(t, when, m.run(time.Second, 4, 0), 0.9)
		}
	}, few, shape{stores: 5, gateways: 200, capacity: 2000})
}

// Collecting garbage or flushing to disk slows a small store now and then. The
// levels must not remember that for longer than it lasts.
func TestSlowSpellsAreSoonForgotten(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.timeout = hurried
		m.run(3*time.Second, 4, 0)
		var useful outcome
		for range 4 {
			for _, spell := range []struct {
				slowdown float64
				lasts    time.Duration
			}{{3, 400 * time.Millisecond}, {1, 2600 * time.Millisecond}} {
				for _, s := range m.stores {
					s.slowdown = spell.slowdown
				}
				useful.share += m.run(spell.lasts, 4, 0).share * spell.slowdown * spell.lasts.Seconds() / 12
			}
		}
		expectShare(t, "slow for 0.4 s in every 3", useful, 0.85)
	}, few, shape{stores: 5, gateways: 200, capacity: 2000})
}

// These hosts run out of packets, and the stores behind them never have a queue.
func TestQueueInTheHostIsShed(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		for _, load := range []float64{1.15, 2} {
			m.run(20*time.Second, load, 0)
			got := m.run(60*time.Second, load, 0)
			expectShare(t, "overloaded", got, 0.9)
			if t.Logf("queue up to %v", got.longestQueue); got.longestQueue > 500*time.Millisecond {
				t.Error("that is over 0.5 s")
			}
		}
	}, shape{stores: 5, gateways: 5, capacity: 500, hostBound: true, kernelSees: true},
		shape{stores: 5, gateways: 2000, capacity: 500, hostBound: true, kernelSees: true})
}

// A storm aims all its retries at the one store that fails, and gateways that wait for it would probe it.
func TestIllHostIsNotBuried(t *testing.T) {
	inShapes(t, func(t *testing.T, m *model) {
		m.probe()
		m.timeout, m.storm, m.stores[3].slowdown = hurried, 5, 3
		if got := m.run(6*time.Second, 0.48, 0); got.failedProbes > 0 || got.longestQueue > time.Second {
			t.Errorf("%d probes failed, behind a queue of up to %v", got.failedProbes, got.longestQueue)
		}
	}, small)
}
