package sim_test

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/sim"
)

func TestIncarnations(t *testing.T) { runSeeds(t, sim.Incarnations+*first, *seeds/10) }

func TestUpgrades(t *testing.T) { runSeeds(t, sim.Upgrades+*first, *seeds/10) }
