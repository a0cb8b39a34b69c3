package partial

import (
	"testing"

	"github.com/ferrowise/cellgate/spec/explore"
)

func TestARestoreLosesOnlyWhatItIsToldTo(t *testing.T) {
	var m model
	states, ok := explore.All(first(), m.steps, m.sound)
	if t.Log(states, "states"); !ok {
		t.Error("a transfer is torn, lost or made twice")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, r := range map[string]rule{"partial-apart": partialApart, "others-at-marks": othersAtMarks, "origin-past-unseen": originPastUnseen} {
		m := model{without: r}
		if _, ok := explore.All(first(), m.steps, m.sound); ok {
			t.Error("nothing goes wrong without", name)
		}
	}
}
