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

func TestAPaymentIsMadeOnceThroughAnyRestores(t *testing.T) {
	var m mending
	states, ok := explore.All(firstBooks(), m.steps, m.sound)
	if t.Log(states, "states"); !ok {
		t.Error("a payee has too much or too little")
	}
}

func TestEachRuleOfMendingIsNeeded(t *testing.T) {
	for name, r := range map[string]rule{
		"loss-travels": lossTravels, "earliest-loss": earliestLoss, "search-from-loss": searchFromLoss,
		"key-for-each-stray": keyForEachStray, "withdrawn-is-gone": withdrawnIsGone,
		"deposit-stands": depositStands, "deposit-taken-back": depositTakenBack, "stray-stands": strayStands,
	} {
		m := mending{without: r}
		if _, ok := explore.All(firstBooks(), m.steps, m.sound); ok {
			t.Error("nothing goes wrong without", name)
		}
	}
}
