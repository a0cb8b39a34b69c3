package sim

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
)

// In each, a forced plan's own entries once made its next home seem to reach a later log, so the cell never reopened.
func TestAForcedPlanIsNotOutdoneThroughItsOwnEntries(t *testing.T) {
	long.Test(t)
	for _, seed := range []uint64{701562, 705097, LargeSites + 700437} {
		if v := Run(seed, Trace{}).Violation; v != nil {
			t.Errorf("seed %d: %v", seed, v)
		}
	}
}

// One member is down, one boots for seconds behind a cut, and a third then loses its disk.
func TestAFoundingOnOldAnswersLosesNoRecord(t *testing.T) {
	if v := Run(DamagedFills+700591, Trace{}).Violation; v != nil {
		t.Fatal(v)
	}
}

// A cell is to change stores within a site, and only an evacuated site could stand in. Its spare is at the site that is leaving.
func TestADrainDoesNotWaitForAPairThatCannotMove(t *testing.T) {
	if v := Run(ChangingSites+AggregatedSites+17, Trace{}).Violation; v != nil {
		t.Fatal(v)
	}
}
