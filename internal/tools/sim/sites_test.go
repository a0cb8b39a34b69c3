package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestAnySites(t *testing.T) {
	long.Test(t)
	runEachKind(t, sim.AnySites)
}

func TestRegions(t *testing.T) {
	long.Test(t)
	runEachKind(t, sim.WithRegions)
}

func TestChangingSites(t *testing.T) {
	long.Test(t)
	runEachKind(t, sim.ChangingSites)
}

func runEachKind(t *testing.T, from uint64) {
	for name, kind := range map[string]uint64{
		"large": sim.LargeSites, "aggregated": sim.AggregatedSites, "routers": sim.WithRouters, "cuts": sim.WithCuts, "restored": sim.RestoredMembers,
		"unfinished": sim.UnfinishedPlans, "fills": sim.DamagedFills, "forces": sim.Forces, "old-pairs": sim.OldPairs, "incarnations": sim.Incarnations,
	} {
		t.Run(name, func(t *testing.T) { runSeeds(t, from+kind+*first, max(*seeds/30, 1)) })
	}
	t.Run("plain", func(t *testing.T) { runSeeds(t, from+*first, *seeds/2) })
}
