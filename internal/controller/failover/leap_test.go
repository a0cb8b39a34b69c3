package failover

import (
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/protocol/cell"
)

func TestALeapIsSafeOnAnyClock(t *testing.T) {
	year := func(y int) time.Time { return time.Date(y, 1, 1, 0, 0, 0, 0, time.UTC) }
	clocks := []time.Time{{}, year(1970), year(2026), year(2030), clockOrigin.Add((clockLimit - 1) * time.Microsecond), year(2169), year(9999), year(2031)}
	highest := cell.Epoch(7)
	for _, wall := range append(clocks, clocks...) {
		epoch, due := leapFrom(highest, highest, wall)
		if !due || epoch < highest+1<<20 || epoch > 1<<52+1<<30 {
			t.Fatalf("at %v, the leap from %d is to %d; due: %t", wall, highest, epoch, due)
		}
		highest = epoch
	}
}

// Each leap follows the last so soon that 2^20 more would be ahead of the clock.
func TestALeapFromABackupPassesARunOfQuickLeaps(t *testing.T) {
	wall := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	highest, leaps := cell.Epoch(7), 0
	for range 50 {
		if epoch, due := leapFrom(highest, highest, wall); due {
			highest, leaps = epoch+4, leaps+1
		}
		wall = wall.Add(100 * time.Millisecond)
		if epoch, _ := leapFrom(7, 7, wall); epoch <= highest {
			t.Fatalf("a backup would leap to %d, and %d has been used", epoch, highest)
		}
	}
	if leaps != 5 {
		t.Errorf("there were %d leaps in 5 s", leaps)
	}
}

func TestACellThatHasLeaptDoesNotHoldUpTheNext(t *testing.T) {
	wall := time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)
	first, _ := leapFrom(7, 7, wall)
	state := NewState()
	state.records[0].Epoch, state.records[1].Epoch, state.unconfirmed[1] = first, 7, true
	topology := new(cell.Topology)
	for site := range cell.Site(cell.Sites) {
		topology.Nodes = append(topology.Nodes, cell.Node{ID: cell.Member(site), Site: site})
	}
	d := NewCoordinator(0, topology, 0).newRound(time.Minute, wall.Add(time.Millisecond), state)
	if d.confirm(state.records[1]); len(d.steps) != 1 || d.steps[0].records[0].Epoch != first+1000 {
		t.Errorf("1 ms after a leap to %d, the steps are %+v", first, d.steps)
	}
}
