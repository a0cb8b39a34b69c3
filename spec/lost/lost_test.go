package lost

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/spec/explore"
)

func holds(t *testing.T, m model) bool {
	states, ok := explore.All(first(), m.steps, world.sound)
	t.Log(states, "states")
	return ok
}

func TestEveryLostEntryIsToldOf(t *testing.T) {
	long.Test(t)
	if !holds(t, model{}) {
		t.Error("a lost entry passes for kept, or a kept one for lost")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	long.Test(t)
	for name, r := range map[string]rule{
		"by-lineage": byLineage, "committed-anchor": committedAnchor, "anchor-since": anchorSince, "each-force": eachForce, "missed-forces": missedForces,
	} {
		t.Run(name, func(t *testing.T) {
			if holds(t, model{without: r}) {
				t.Error("nothing goes wrong without it")
			}
		})
	}
}
