package wallet

import (
	"fmt"
	"slices"
	"testing"
	"time"
)

func openPocket(id, pocket, currency string) Command {
	return Command{Op: OpOpen, Account: id, Pocket: pocket, Currency: currency}
}

func move(id, key, from, to string, amount int64) Command {
	return Command{Op: OpMove, Account: id, Key: key, Pocket: from, ToPocket: to, Amount: amount}
}

func inPocket(c Command, pocket string) Command {
	c.Pocket = pocket
	return c
}

func toPocket(c Command, pocket string) Command {
	c.ToPocket = pocket
	return c
}

func (h *home) balances(id string) (all []int64) {
	for _, l := range h.do(Command{Op: OpPockets, Account: id}, OK).Pockets {
		all = append(all, l.Balance)
	}
	return all
}

func TestAPocketPaysAndIsPaid(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, shop, platform := a.fund(0, 100), b.fund(1, 0), c.fund(2, 0)
		a.do(openPocket(ann, "p", ""), OK)
		b.do(openPocket(shop, "sales", ""), OK)
		a.do(move(ann, "m", "", "p", 60), OK)
		sale := with(toPocket(inPocket(transfer(ann, "t", shop, 30), "p"), "sales"), Terms{Fee: Fee{platform, 3}})
		debit := a.do(sale, OK).Entry
		a.do(toPocket(inPocket(transfer(ann, "lost", shop, 7), "p"), "none"), OK)
		drain(a, b, c)
		equal(t, [2]Status{a.status(ann, "t"), a.status(ann, "lost")}, [2]Status{Completed, Returned})
		refund := with(inPocket(transfer(shop, "r", ann, 10), "sales"), Terms{RefundOf: 1})
		b.do(refund, NotRefundable)
		refund.Key = "r2"
		b.do(toPocket(refund, "p"), OK)
		drain(a, b, c)
		equal(t, slices.Concat(a.balances(ann), b.balances(shop), c.balances(platform)), []int64{40, 40, 0, 17, 3})

		equal(t, a.do(sale, OK).Entry, debit)
		a.do(inPocket(sale, ""), KeyReused)
		a.do(toPocket(sale, ""), KeyReused)
		a.do(inPocket(deposit(ann, "m", 60), "p"), KeyReused)
		found := a.do(lookUp(ann, "t"), OK)
		equal(t, [2]any{found.Entry, found.Pocket}, [2]any{debit, "p"})
		a.do(Command{Op: OpCancel, Account: ann, Pocket: "p", Key: "c"}, OK)
		a.do(deposit(ann, "c", 1), KeyCancelled)
	})
}

func TestAnExchangeIsBookedInBothCurrencies(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 1300)
	a.do(openPocket(ann, "usd", "USD"), OK)
	a.do(openPocket(ann, "usd", "EUR"), CurrencyMismatch)
	a.do(move(ann, "m", "", "usd", 1300), ToAmountMissing)
	a.do(with(move(ann, "over", "", "usd", 1301), Terms{ToAmount: 10}), InsufficientFunds)
	a.do(with(move(ann, "m", "", "usd", 1300), Terms{ToAmount: 10}), OK)
	a.do(with(move(ann, "m", "", "usd", 1300), Terms{ToAmount: 11}), KeyReused)
	equal(t, a.balances(ann), []int64{0, 10})
	books := balanced(a)
	equal(t, [3]Money{books.Currencies[""].Sold, books.Currencies["USD"].Bought, books.Currencies["USD"].Held()}, [3]Money{MoneyOf(1300), MoneyOf(10), MoneyOf(10)})
	equal(t, books.Accounts, 1)
}

func TestAPocketThatStatesNoCurrencyHasItsAccounts(t *testing.T) {
	a := newHome(t, 1)
	ann := a.name(0)
	a.do(Command{Op: OpOpen, Account: ann, Currency: "USD"}, OK)
	a.do(deposit(ann, "d", 5), OK)
	equal(t, a.do(openPocket(ann, "savings", ""), OK).Currency, "USD")
	a.do(move(ann, "m", "", "savings", 5), OK)
	balanced(a)
}

func TestPocketsShareTheStatus(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann, bob := a.fund(0, 10), b.fund(0, 10)
	a.do(openPocket("u-1", "p", ""), Invalid)
	a.do(openPocket(a.name(1), "p", ""), AccountNotFound)
	a.do(openPocket(ann, "p", ""), OK)
	a.do(move(ann, "m", "", "p", 10), OK)
	a.do(inPocket(hold(ann, "h", 4, 9), "p"), OK)
	a.do(with(withdraw(ann, "elsewhere", 4), Terms{Hold: "h"}), HoldNotFound)
	a.do(setStatus(ann, "freeze", StatusFrozen), OK)
	equal(t, a.do(openPocket(ann, "late", ""), OK).Status, StatusFrozen)
	a.do(move(ann, "frozen", "p", "late", 1), AccountFrozen)
	b.do(toPocket(transfer(bob, "t", ann, 1), "late"), OK)
	drain(a, b)
	equal(t, b.status(bob, "t"), Returned)
	balanced(a, b)

	a.do(inPocket(setStatus(ann, "thaw", StatusOpen), "late"), OK)
	a.do(setStatus(ann, "full", StatusClosed), AccountNotEmpty)
	a.pass(9 * time.Second)
	a.do(move(ann, "on", "p", "late", 10), OK)
	a.do(inPocket(transfer(ann, "out", bob, 10), "late"), OK)
	a.do(setStatus(ann, "pending", StatusClosed), AccountNotEmpty)
	drain(a, b)
	a.do(setStatus(ann, "close", StatusClosed), OK)
	a.do(inPocket(deposit(ann, "d", 1), "p"), AccountClosed)
	a.do(openPocket(ann, "q", ""), AccountClosed)
	balanced(a, b)
	for _, pocket := range []string{"", "p", "late"} {
		key := accountKey(nil, LedgerName(ann, pocket))
		got, err := versions{}.Recount(a.applied, key)
		must(t, err)
		equal(t, got, a.applied[string(key)])
	}
}

func TestAnAccountHasALimitOfPockets(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 10)
	for i := range MaxPockets {
		a.do(openPocket(ann, fmt.Sprint(i), ""), OK)
	}
	a.do(openPocket(ann, "more", ""), PocketLimit)
	a.do(inPocket(setStatus(ann, "s", StatusFrozen), "7"), OK)
	equal(t, len(a.balances(ann)), 1+MaxPockets)
	balanced(a)
}

func TestAPocketsRowsAreOnlyInEventsAndItsOwnTables(t *testing.T) {
	a := newHome(t, 1)
	ann := a.fund(0, 10)
	for _, c := range []Command{openPocket(ann, "p", ""), move(ann, "m", "", "p", 4), inPocket(hold(ann, "h", 1, 9), "p"),
		inPocket(adjust(ann, "a", "h", 2, 0), "p"), inPocket(daily(ann, "d", 9), "p"), inPocket(release(ann, "h"), "p")} {
		a.do(c, OK)
	}
	got := map[string][]string{}
	for _, table := range Tables {
		must(t, a.applied.Scan([]byte{'A'}, []byte{'z'}, func(key, value []byte) bool {
			row, err := table.Row(key, value)
			must(t, err)
			if row == nil {
				return true
			}
			equal(t, [2]any{len(row), row[0]}, [2]any{len(table.Columns), ann})
			var text string
			for _, column := range []string{"pocket", "kind"} {
				if i := slices.Index(table.Columns, column); i >= 0 {
					text += "/" + row[i].(string)
				}
			}
			got[table.Name] = append(got[table.Name], text)
			return true
		}))
	}
	equal(t, got["activity"], []string{"//move_out", "//opening"})
	equal(t, got["activity-full"], []string{"/p/hold_adjusted", "/p/policy_set", "/p/hold_open", "//move_out", "//opening", "/p/move_in", "/p/hold_released"})
	equal(t, [][]string{got["entries"], got["accounts"], got["pocket-entries"], got["pockets"]}, [][]string{{"/move_out", "/opening"}, {""}, {"/p/move_in"}, {"/p"}})
}

func TestAPaymentObeysPoliciesAndReachesPockets(t *testing.T) {
	for _, mode := range []Mode{ModeAll, ModeEach} {
		inEachLayout(t, func(t *testing.T, a, b, c *home) {
			ann, bob, cy := a.fund(0, 0), b.fund(1, 0), c.fund(2, 0)
			b.do(openPocket(bob, "q", ""), OK)
			for _, c := range []Command{openPocket(ann, "p", ""), inPocket(credit(ann, "c", 100), "p"), inPocket(daily(ann, "d", 60), "p"), inPocket(hold(ann, "h", 40, 99), "p")} {
				a.do(c, OK)
			}
			pay := func(key string, amount int64) Command {
				return inPocket(payOut(ann, key, mode, Leg{To: bob, Pocket: "q", Amount: amount}, leg(cy, 10)), "p")
			}
			a.do(pay("over", 11), LimitExceeded)
			a.do(pay("first", 10), OK)
			a.do(inPocket(withdraw(ann, "w", 1), "p"), LimitExceeded)
			a.do(with(pay("second", 5), Terms{Hold: "h", Partial: true}), OK)
			a.do(inPocket(daily(ann, "stop", 0), "p"), OK)
			drain(a, b, c)
			equal(t, a.do(Command{Op: OpPaymentStatus, Account: ann, Key: "second"}, OK).Payment.Status, Completed)
			equal(t, a.do(pay("first", 10), OK).Replayed, true)
			equal(t, a.do(lookUp(ann, "first"), OK).Pocket, "p")
			a.do(inPocket(pay("first", 10), ""), KeyReused)
			equal(t, slices.Concat(a.balances(ann), b.balances(bob), c.balances(cy)), []int64{0, -35, 0, 15, 20})
			equal(t, a.do(Command{Op: OpAccount, Account: ann, Pocket: "p"}, OK).Held, 25)
		})
	}
}

func TestAPocketsTransferInDoubtIsSentAgainOrRecalled(t *testing.T) {
	for _, again := range []bool{true, false} {
		m := newMarket(t)
		ann, bob := m.homes[0].fund(0, 0), m.homes[1].fund(0, 0)
		pay := forced(toPocket(inPocket(transfer(ann, "pay", bob, 100), "p"), "q"))
		m.mustCall(openPocket(ann, "p", ""))
		m.mustCall(pay)
		m = m.restored()
		m.settle()
		equal(t, balanced(m.homes...).InDoubt, MoneyOf(100))
		m.mustCall(openPocket(bob, "q", ""))
		want := []int64{0, -100, 0, 100}
		if again {
			m.mustCall(pay)
		} else {
			m.mustCall(cancelOf(pay))
			want = []int64{0, 0, 0, 0}
		}
		m.settle()
		equal(t, slices.Concat(m.homes[0].balances(ann), m.homes[1].balances(bob)), want)
		equal(t, balanced(m.homes...).InDoubt, Money{})
	}
}

func TestNoStatusIsFoundBeneathAMissingPocket(t *testing.T) {
	a, b := newHome(t, 1), newHome(t, 2)
	ann := a.fund(0, 100)
	a.do(openPocket(ann, "other", ""), OK)
	a.do(transfer(ann, "sent", b.name(0), 1), OK)
	a.do(payOut(ann, "paid", ModeEach, leg(b.name(0), 1)), OK)
	for pocket, want := range map[string]Code{"": OK, "other": OK, "missing": AccountNotFound} {
		a.do(Command{Op: OpTransferStatus, Account: ann, Pocket: pocket, Key: "sent"}, want)
		a.do(Command{Op: OpPaymentStatus, Account: ann, Pocket: pocket, Key: "paid"}, want)
	}
}
