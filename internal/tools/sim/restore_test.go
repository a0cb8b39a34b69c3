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
