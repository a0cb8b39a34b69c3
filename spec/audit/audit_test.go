package audit

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/spec/explore"
)

// holds searches from just after a migration at which one copy was wrong. If that is the spare, it leads to all states of a sound cell.
func holds(t *testing.T, m model) bool {
	for wrong := range 3 {
		first := cell{standby: 1}
		for i := range first.copies {
			first.copies[i] = state{whole: true, provisional: true, misled: i == wrong}
		}
		states, ok := explore.All(first, m.steps, cell.sound)
		t.Log(states, "states")
		if !ok {
			return false
		}
	}
	return true
}

func TestNoWrongRowReachesACaller(t *testing.T) {
	long.Test(t)
	if !holds(t, model{}) {
		t.Error("a wrong answer is given, or a right copy stands down")
	}
}

func TestTheCaseThatIsLeftOutIsReal(t *testing.T) {
	if holds(t, model{strict: true}) {
		t.Error("the model need not leave it out, nor the guarantees")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	long.Test(t)
	for name, r := range map[string]rule{
		"row-checksum": rowChecksum, "load-audit": loadAudit, "memory-digest": memoryDigest, "unproven-asks": unprovenAsks,
		"absent-asks": absentAsks, "standby-check": standbyCheck, "checked-first": checkedFirst, "past-filters": pastFilters,
		"audit-unproven": auditUnproven, "install-audit": installAudit, "dispute-audits": disputeAudits,
		"suspect-closes": suspectCloses, "suspect-durable": suspectDurable, "confirm-first": confirmFirst, "same-pair": samePair,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if holds(t, model{without: r}) {
				t.Error("nothing goes wrong without it")
			}
		})
	}
}

func verdictsHold(m model) bool {
	for i := range (nobody + 1) * (nobody + 1) {
		if _, ok := explore.All(verdict{wrongAt: [3]int{1: i / (nobody + 1), 2: i % (nobody + 1)}}, m.verdictSteps, m.just); !ok {
			return false
		}
	}
	return true
}

func TestASecondStandby(t *testing.T) {
	long.Test(t)
	for name, r := range map[string]rule{
		"none": 0, "peer-first": peerFirst, "same-size": sameSize, "either-refuses": eitherRefuses, "upheld-refuser": upheldRefuser,
	} {
		t.Run("without "+name, func(t *testing.T) {
			t.Parallel()
			m := model{without: r, twoStandbys: true}
			if sound := verdictsHold(m) && holds(t, m); sound != (r == 0) {
				t.Errorf("sound is %t", sound)
			}
		})
	}
}
