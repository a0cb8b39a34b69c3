package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestRestoredControllers(t *testing.T) { runSeeds(t, sim.RestoredControllers+*first, *seeds/10) }

func TestFourRestoredMembers(t *testing.T) { runSeeds(t, sim.FourRestored+*first, *seeds/10) }
