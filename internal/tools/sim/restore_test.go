package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestRestoredControllers(t *testing.T) { runSeeds(t, sim.RestoredControllers+*first, *seeds/10) }
