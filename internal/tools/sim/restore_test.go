package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestRestoredMembers(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.RestoredMembers+*first, *seeds/2)
}

func TestLostPromotions(t *testing.T) {
	t.Run("five sites", func(t *testing.T) { runSeeds(t, sim.LostPromotions+*first, *seeds/5) })
	t.Run("any sites", func(t *testing.T) { runSeeds(t, sim.AnySites+sim.LostPromotions+*first, *seeds/5) })
}
