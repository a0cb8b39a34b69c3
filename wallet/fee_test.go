package wallet

import (
	"strconv"
	"testing"
	"time"

	"github.com/ferrowise/cellgate/internal/tools/long"
	"github.com/ferrowise/cellgate/outbox"
)

// ledger returns an account's entries above a version, oldest first and without their times.
func (h *home) ledger(id string, after uint64) []Entry {
	h.Helper()
	entries := h.do(Command{Op: OpEntries, Account: id, Limit: MaxPage, After: &after}, OK).Entries
	for i := range entries {
		entries[i].UnixMicro = 0
	}
	return entries
}

func TestFeeLeavesWithItsCredit(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, shop, platform := a.fund(0, 1000), b.fund(1, 0), c.fund(2, 0)
		order := Terms{Reference: "order"}
		terms := Terms{Reference: "order", Fee: Fee{platform, 30}}
		a.do(with(transfer(ann, "k", shop, 1000), terms), OK)
		drain(a, b, c)
		equal(t, b.ledger(shop, 0), []Entry{
			{Version: 1, Kind: KindTransferIn, Amount: 1000, Balance: 1000, Key: "k", Counterparty: ann, Terms: terms},
			{Version: 2, Kind: KindTransferOut, Amount: -30, Balance: 970, Key: "k", Counterparty: platform, Terms: order, FeeOf: 1},
		})
		equal(t, c.ledger(platform, 0), []Entry{{Version: 1, Kind: KindTransferIn, Amount: 30, Balance: 30, Key: "k", Counterparty: shop, Terms: order, FeeOf: 1}})
		b.do(lookUp(shop, "k"), KeyUnused)
		a.do(with(transfer(ann, "k", shop, 1000), Terms{Reference: "order", Fee: Fee{platform, 31}}), KeyReused)
	})
}

func TestFeeMayGoToThePayer(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, _ *home) {
		ann, shop := a.fund(0, 100), b.fund(1, 0)
		a.do(hold(ann, "h", 100, 9), OK)
		equal(t, a.do(with(transfer(ann, "k", shop, 100), Terms{Hold: "h", Fee: Fee{ann, 100}}), OK).Entry.Balance, 0)
		drain(a, b)
		equal(t, a.account(ann), Result{Op: OpAccount, Ledger: Ledger{Balance: 100, Version: 3}})
		equal(t, b.account(shop), Result{Op: OpAccount, Ledger: Ledger{Version: 2}})
	})
}

func TestReturnedPaymentHasNoFeeAndAReturnedFeeGoesToThePayee(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, shop, platform := a.fund(0, 100), b.fund(1, 5), c.fund(2, 0)
		a.do(with(transfer(ann, "lost", b.name(9), 100), Terms{Fee: Fee{platform, 3}}), OK)
		b.do(transfer(shop, "k", platform, 5), OK) // The fee below has this key too.
		drain(a, b, c)
		c.do(setStatus(platform, "freeze", StatusFrozen), OK)
		a.do(with(transfer(ann, "k", shop, 100), Terms{Fee: Fee{platform, 3}}), OK)
		drain(a, b, c)
		equal(t, b.newest(shop), Entry{Version: 5, Kind: KindTransferReturn, Reason: AccountFrozen, Amount: 3, Balance: 100, Key: "k", Counterparty: platform, FeeOf: 3})
		equal(t, [...]Status{a.status(ann, "lost"), a.status(ann, "k"), b.status(shop, "k")}, [...]Status{Returned, Completed, Completed})
		equal(t, c.balance(platform), 5)
	})
}

func TestAPlatformsStuckCellStopsNoPayment(t *testing.T) {
	long.Test(t)
	const payments = outbox.MaxQueueMessages + 100
	a, b, stuck := newHome(t, 1), newHome(t, 2), newHome(t, 3)
	ann, shop, platform := a.fund(0, 2*payments), b.fund(0, 0), stuck.fund(0, 0)
	carry := func(from, to *home) {
		from.committed = from.at.Mark.Position        // A whole commit copies the state.
		to.at.UnixMicro += time.Minute.Microseconds() // So the fees so far are no longer young.
		for from.batch(to) != nil {
			ack, err := to.Receive(to.tx(), to.stamp(), from.id, from.batch(to))
			must(t, err)
			from.settle(to, ack)
		}
	}
	for i := range payments {
		equal(t, a.start(with(transfer(ann, strconv.Itoa(i), shop, 2), Terms{Fee: Fee{platform, 1}})).Code, OK)
		if i%700 == 0 {
			carry(a, b)
		}
	}
	carry(a, b)
	b.commit()
	b.checkBounded()
	b.failOver()
	equal(t, b.Pending(), payments)
	b.do(transfer(shop, "own", platform, 1), OK)
	carry(b, stuck)
	for _, h := range []*home{a, b, stuck} {
		h.commit()
	}
	equal(t, stuck.balance(platform), payments+1)
	equal(t, balanced(a, b, stuck).InFlight, Money{})
}
