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
