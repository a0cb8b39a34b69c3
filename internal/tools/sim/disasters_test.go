package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestForces(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.Forces+*first, *seeds/2)
}

func TestOldPairs(t *testing.T) { runSeeds(t, sim.OldPairs+*first, *seeds/5) }

// The named store has an empty state and a tail, and restarts in the force. Others then return, and reach that tail, which an earlier force gave up.
func TestAForceOntoANamedEmptyCopyEndsThoughOthersReturn(t *testing.T) {
	if v := sim.Run(sim.Forces+45014160, sim.Trace{}).Violation; v != nil {
		t.Fatal(v)
	}
}
