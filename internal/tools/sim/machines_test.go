package sim_test

import (
	"os"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestFaultsOfSingleMachines(t *testing.T) {
	if *seed == 0 {
		runSeedsOf(t, sim.RunMachines, *first, *seeds/3)
	} else if v := sim.RunMachines(*seed, sim.Trace{To: os.Stdout, Messages: *messages}).Violation; v != nil {
		t.Fatal(v)
	}
}

func TestStatusCallsNoCellOpenThatTakesNoWrites(t *testing.T) {
	if *seed == 0 {
		runSeedsOf(t, sim.RunStatus, *first, *seeds/3)
	} else if v := sim.RunStatus(*seed, sim.Trace{To: os.Stdout, Messages: *messages}).Violation; v != nil {
		t.Fatal(v)
	}
}
