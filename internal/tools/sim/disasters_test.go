package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestForces(t *testing.T) { runSeeds(t, sim.Forces+*first, *seeds/2) }

func TestOldPairs(t *testing.T) { runSeeds(t, sim.OldPairs+*first, *seeds/5) }
