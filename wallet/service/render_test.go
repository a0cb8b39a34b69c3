package service

import (
	"testing"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/wallet"
)

// A key keeps only its decline's code. So new words for a code would change the replays of every key that has it.
func TestADeclineThatAReleaseRecordedReplaysInItsWords(t *testing.T) {
	for code, detail := range map[wallet.Code]string{
		wallet.InsufficientFunds:  "the balance is less than the amount",
		wallet.BalanceLimit:       "the balance could pass 2^53 - 1",
		wallet.PreconditionFailed: "the account's version was not the one in If-Match; try again with a new key",
	} {
		result := wallet.Result{Op: wallet.OpWithdraw, Code: code, Replayed: true}
		answer, err := render(nil, cellgate.Reply{Result: result.Encode(nil)})
		if err != nil || answer.Problem.Detail != detail {
			t.Errorf("%v gave %+v, %v", code, answer.Problem, err)
		}
	}
}
