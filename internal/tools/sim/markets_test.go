package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestMarkets(t *testing.T) { runSeeds(t, sim.WithMarkets+*first, *seeds/3) }
