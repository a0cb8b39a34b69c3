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

func TestANamingSucceedsOnlyOnceItsNameIsTaken(t *testing.T) {
	for name, want := range map[string]*cellgate.Problem{"UGX": nil, "KES": declines[wallet.CurrencyMismatch], "": errUndecided} {
		reply := cellgate.Reply{
			Command: (&wallet.Command{Op: wallet.OpNameCurrency, Currency: "UGX"}).Encode(nil),
			Result:  (&wallet.Result{Op: wallet.OpNameCurrency, PendingCells: 255}).Encode(nil),
			Await:   (&wallet.Command{Op: wallet.OpCurrency, Wait: true}).Encode(nil),
		}
		if name != "" {
			reply.Awaited = (&wallet.Result{Op: wallet.OpCurrency, Ledger: wallet.Ledger{Currency: name}}).Encode(nil)
		}
		got, err := render(nil, reply)
		if err != nil || got.Problem != want || !got.Provisional {
			t.Errorf("with the name %q, the answer is %+v, %v", name, got, err)
		}
	}
}
