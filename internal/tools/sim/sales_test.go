package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestSales(t *testing.T) {
	long.Test(t)
	for _, kind := range []uint64{0, sim.Forces, sim.OldPairs, sim.WithCuts, sim.WrongRows, sim.ColdHistory, sim.WithConsumers} {
		runSeeds(t, sim.WithSales+kind+*first, *seeds/20)
	}
}

func TestASaleOpensLanes(t *testing.T) {
	batches := 0
	for seed := range uint64(3) {
		r := sim.Run(sim.WithSales+seed, sim.Trace{})
		if r.Violation != nil {
			t.Errorf("replay with -seed=%d: %v", sim.WithSales+seed, r.Violation)
		}
		batches += r.Counts[sim.LaneBatches]
	}
	if batches == 0 {
		t.Error("no batch was sent in a lane")
	}
}
