package sim_test

import (
	"maps"
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestMarkets(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.WithMarkets+*first, *seeds/3)
}

func TestCards(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.WithCards+*first, *seeds/6)
}

func TestAMarketsSeedRepeats(t *testing.T) {
	long.Test(t)
	a, b := sim.Run(sim.WithMarkets+1, sim.Trace{}), sim.Run(sim.WithMarkets+1, sim.Trace{})
	if a.Digest != b.Digest || !maps.Equal(a.Counts, b.Counts) {
		t.Error("one seed gives different runs")
	}
}
