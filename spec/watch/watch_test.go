package watch

import (
	"testing"

	"github.com/ferrowise/cellgate/spec/explore"
)

func holds(t *testing.T, m model) bool {
	for _, watched := range []bool{false, true} {
		states, ok := explore.All(world{watched: watched}, m.steps, world.sound)
		if t.Log(states, "states"); !ok {
			return false
		}
	}
	return true
}

func TestATransfersStatusNeverGoesBack(t *testing.T) {
	if !holds(t, model{}) {
		t.Error("a caller is told what is not so, or no longer")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, r := range map[string]rule{
		"only-watched": onlyWatched, "status-asks": statusAsks, "silence-refuses": silenceRefuses,
		"close-refuses": closeRefuses, "return-at-payer": returnAtPayer, "rejection-noted": rejectionNoted,
	} {
		t.Run(name, func(t *testing.T) {
			if holds(t, model{without: r}) {
				t.Error("nothing goes wrong without it")
			}
		})
	}
}
