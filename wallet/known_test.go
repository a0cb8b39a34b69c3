package wallet

import (
	"testing"

	"github.com/ferrowise/cellgate/internal/tools/knownbug"
)

func TestTheDefaultCurrencyIsNamedOnceDespiteAForce(t *testing.T) {
	if knownbug.Shows(t, `two names`) {
		return
	}
	other, forced := named(t, 1, "KES"), newHome(t, namingCell)
	forced.start(nameCurrency("UGX"))
	forced.commit()
	forced.deliver(other)
	if got := forced.account(forced.fund(0, 0)).Currency; got == "UGX" {
		t.Errorf("the default currency has two names, KES and %s", got)
	}
}

func TestAQueryInTheLogShowsOthersNoUncommittedCurrency(t *testing.T) {
	if knownbug.Shows(t, `not committed`) {
		return
	}
	h := newHome(t, namingCell)
	read := Command{Op: OpAccount, Account: h.fund(0, 0)}
	h.start(nameCurrency("KES"))
	h.result(h.Query(h.end, read.Encode(nil)))
	if got := h.start(read).Currency; got != "" {
		t.Errorf("a read shows %s, which is not committed", got)
	}
}

// The payer's cell is as a restore leaves it, with a transfer in flight whose payee was opened after the cut.
func TestATransferThatHadCompletedIsPaidAfterARestore(t *testing.T) {
	if knownbug.Shows(t, `the payee has 0`) {
		return
	}
	a, b := newHome(t, 1), newHome(t, 2)
	pay := transfer(a.fund(0, 100), "pay", b.name(0), 100)
	a.do(pay, OK)
	drain(a, b)
	bob := b.fund(0, 0)
	a.do(pay, OK)
	drain(a, b)
	if got := b.balance(bob); got != 100 {
		t.Errorf("after the opening and the transfer were sent again, the payee has %d", got)
	}
}
