package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestConsumers(t *testing.T) {
	long.Test(t)
	for _, kind := range []uint64{0, sim.Forces, sim.OldPairs, sim.WithRouters, sim.WithMarkets, sim.WrongRows, sim.ColdHistory} {
		runSeeds(t, sim.WithConsumers+kind+*first, *seeds/16)
	}
}
