package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestColdHistory(t *testing.T) {
	long.Test(t)
	runSeeds(t, sim.ColdHistory+*first, *seeds/3)
}
