package payment

import (
	"testing"

	"github.com/ferrowise/cellgate/spec/explore"
)

func holds(t *testing.T, m model) bool {
	states, ok := explore.All(world{}, m.steps, m.sound)
	t.Log(states, "states")
	return ok
}

func TestNoPaymentIsHalfMade(t *testing.T) {
	if !holds(t, model{}) {
		t.Error("a payment is half made, or a promise is left")
	}
}

func TestEachRuleIsNeeded(t *testing.T) {
	for name, r := range map[string]rule{
		"promise-binds": promiseBinds, "promise-blocks-close": promiseBlocksClose, "paid-once": paidOnce, "rewound-waits": rewoundWaits,
		"rewound-asks-again": rewoundAsksAgain, "promise-inquires": promiseInquires, "inquiry-pays": inquiryPays, "inquiry-waits": inquiryWaits,
		"claim-stays": claimStays, "rewound-pays": rewoundPays, "refusal-stays": refusalStays,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			if holds(t, model{without: r}) {
				t.Error("nothing goes wrong without it")
			}
		})
	}
}
