package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestTwoStandbys(t *testing.T) { runSeeds(t, sim.WithTwoStandbys+*first, *seeds/4) }

func TestTwoStandbysInEachKindOfRun(t *testing.T) {
	long.Test(t)
	for _, kind := range []uint64{
		sim.LargeSites, sim.WithRouters, sim.WithCuts, sim.UnfinishedPlans, sim.DamagedFills, sim.WrongRows, sim.Forces, sim.RestoredMembers,
		sim.LostPromotions, sim.WithMarkets, sim.ColdHistory, sim.WithConsumers, sim.WithRegions, sim.ChangingSites, sim.Runaways, sim.WithSales,
	} {
		runSeeds(t, sim.WithTwoStandbys+kind+*first, *seeds/32)
	}
}
