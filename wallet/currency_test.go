package wallet

import (
	"maps"
	"strconv"
	"strings"
	"testing"

	"github.com/ferrowise/cellgate"
)

func (h *home) fundIn(n int, balance int64, currency string) string {
	h.Helper()
	equal(h, h.do(Command{Op: OpImport, Accounts: []Opening{{h.name(n), balance, currency}}}, OK).Imported.Opened, 1)
	return h.name(n)
}

func nameCurrency(name string) Command { return Command{Op: OpNameCurrency, Currency: name} }

func TestNothingConverts(t *testing.T) {
	inEachLayout(t, func(t *testing.T, a, b, c *home) {
		ann, bob, dollars, plain := a.fundIn(0, 100, "KES"), b.fundIn(1, 0, "KES"), c.fundIn(2, 7, "USD"), c.fund(3, 0)
		a.do(transfer(ann, "dollars", dollars, 10), OK)
		a.do(transfer(ann, "plain", plain, 10), OK)
		a.do(with(transfer(ann, "fee", bob, 10), Terms{Fee: Fee{dollars, 1}}), OK)
		balanced(a, b, c)
		if a != c {
			c.receive(a, a.batch(c))
			balanced(a, b, c)
		}
		drain(a, b, c)
		equal(t, [...]Code{a.reason(ann, "dollars"), a.reason(ann, "plain"), b.newest(bob).Reason}, [...]Code{CurrencyMismatch, CurrencyMismatch, CurrencyMismatch})
		books := balanced(a, b, c)
		equal(t, [...]Money{books.Currencies["KES"].Balances, books.Currencies["USD"].Balances}, [...]Money{MoneyOf(100), MoneyOf(7)})

		a.do(Command{Op: OpOpen, Account: ann, Currency: "USD"}, CurrencyMismatch)
		equal(t, a.do(Command{Op: OpOpen, Account: ann}, OK).Currency, "KES")
		equal(t, a.do(Command{Op: OpImport, Accounts: []Opening{{ann, 100, "KES"}, {ann, 100, ""}}}, OK).Imported,
			Imported{Existing: 1, Conflicts: []Opening{{ann, 100, "KES"}}})
	})
}

func TestDefaultCurrencyIsNamedOnce(t *testing.T) {
	var homes []*home
	for id := range cellgate.Cells {
		homes = append(homes, newHome(t, cellgate.Cell(id)))
	}
	first, a, b := homes[namingCell], homes[1], homes[2]
	zed, ann, bob, shillings := first.fund(0, 0), a.fund(0, 100), b.fund(0, 100), a.fundIn(1, 0, "KES")
	before := first.audit()

	first.start(nameCurrency("USD"))
	equal(t, first.start(Command{Op: OpAccount, Account: zed}).Currency, "")
	first.failOver()
	equal(t, first.do(nameCurrency("KES"), OK).PendingCells, cellgate.Cells-1)
	first.do(nameCurrency("USD"), CurrencyMismatch)
	equal(t, first.account(zed).Currency, "KES")
	first.failOver()
	first.deliver(a)
	equal(t, first.do(nameCurrency("KES"), OK).PendingCells, cellgate.Cells-2)
	equal(t, Reconcile([]Totals{before, a.audit()}).Problems, nil)

	// Only one of the two cells has heard.
	a.do(transfer(ann, "k", bob, 1), OK)
	b.do(transfer(bob, "k", ann, 2), OK)
	b.do(transfer(bob, "named", shillings, 4), OK)
	drain(a, b)
	equal(t, [...]int64{a.balance(ann), b.balance(bob), a.balance(shillings)}, [...]int64{101, 95, 4})
	balanced(homes...)

	for _, h := range homes {
		first.deliver(h)
	}
	equal(t, first.do(Command{Op: OpCurrency, Wait: true}, OK), Result{Op: OpCurrency, Ledger: Ledger{Currency: "KES"}})
	b.failOver()
	equal(t, b.do(Command{Op: OpOpen, Account: bob, Currency: "KES"}, OK).Currency, "KES")
	books := balanced(homes...)
	equal(t, books.Currencies, map[string]*Book{"KES": &books.Book})

	// A repeat mends a cell that has lost the name.
	maps.DeleteFunc(b.applied, func(key string, _ []byte) bool { return key[0] == tableCurrency })
	b.failOver()
	equal(t, strings.Join(Reconcile([]Totals{first.audit(), b.audit()}).Problems, ""), `cell 2 has the default currency "", and others have "KES"`)
	first.do(nameCurrency("KES"), OK)
	first.deliver(b)
	equal(t, b.account(bob).Currency, "KES")
}

func TestTooManyCurrenciesAreAuditedTogether(t *testing.T) {
	h := newHome(t, 1)
	for i, opened := 100, 0; opened <= maxListedCurrencies; i++ {
		if id := strconv.Itoa(i); cellgate.CellOf(id) == h.id {
			opened += h.start(Command{Op: OpImport, Accounts: []Opening{{id, 1, id}}}).Imported.Opened
		}
	}
	h.commit()
	books := balanced(h)
	equal(t, books.Currencies, nil)
	equal(t, books.Balances, MoneyOf(maxListedCurrencies+1))
}

// named returns a cell that has been told the default currency, by a naming cell of its own.
func named(t *testing.T, id cellgate.Cell, currency string) *home {
	first, h := newHome(t, namingCell), newHome(t, id)
	first.do(nameCurrency(currency), OK)
	first.deliver(h)
	return h
}

func TestATransferThatOutrunsTheDefaultCurrencysNameIsCredited(t *testing.T) {
	for _, stated := range [][2]string{{"", "KES"}, {"KES", ""}} {
		a, closed := named(t, 1, "KES"), newHome(t, 2)
		ann, bob := a.fundIn(0, 100, stated[0]), closed.fundIn(0, 0, stated[1])
		a.do(transfer(ann, "k", bob, 10), OK)
		a.deliver(closed)
		equal(t, a.status(ann, "k"), Completed)
		equal(t, closed.account(bob), Result{Op: OpAccount, Ledger: Ledger{Balance: 10, Version: 1, Currency: "KES"}})
	}
}

func TestANameThatMayYetBeLostIsNotPassedOn(t *testing.T) {
	first, b := newHome(t, namingCell), newHome(t, 2)
	bob := b.fund(0, 0)
	first.do(transfer(first.fund(0, 100), "k", bob, 10), OK)
	first.start(nameCurrency("USD"))
	b.receive(first, first.batch(b))
	equal(t, b.account(bob), Result{Op: OpAccount, Ledger: Ledger{Balance: 10, Version: 1}})
}

// In both cases a force has taken the name from the naming cell.
func TestALostNameComesBackAndASecondConvertsNothing(t *testing.T) {
	a, first, b := named(t, 1, "KES"), newHome(t, namingCell), named(t, 2, "USD")
	ann := a.fund(0, 100)
	a.do(transfer(ann, "first", first.fund(0, 0), 10), OK)
	a.deliver(first)
	first.do(nameCurrency("USD"), CurrencyMismatch)

	a.do(transfer(ann, "dollars", b.fund(0, 0), 10), OK)
	a.deliver(b)
	equal(t, a.reason(ann, "dollars"), CurrencyMismatch)
}

// rewound returns every cell, of which the naming one has been forced.
func rewound(t *testing.T) (homes []*home) {
	for id := range cellgate.Cells {
		homes = append(homes, newHome(t, cellgate.Cell(id)))
	}
	homes[namingCell].at.Rewound = true
	homes[namingCell].failOver()
	return homes
}

func expectOneName(t *testing.T, homes []*home, want string) {
	t.Helper()
	first := homes[namingCell]
	for first.Pending() > 0 {
		for _, h := range homes {
			first.deliver(h)
		}
		balanced(homes...)
		first.failOver()
	}
	equal(t, first.do(Command{Op: OpCurrency, Wait: true}, OK).Currency, want)
	for _, h := range homes {
		equal(t, h.audit().DefaultCurrency, want)
	}
}

func TestTheDefaultCurrencyIsNamedOnceDespiteAForce(t *testing.T) {
	homes := rewound(t)
	first := homes[namingCell]
	homes[cellgate.Cells-1] = named(t, cellgate.Cells-1, "KES") // Only the last to be asked has heard.
	equal(t, first.do(nameCurrency("UGX"), OK).Currency, "")
	equal(t, first.do(nameCurrency("KES"), OK), Result{Op: OpNameCurrency, PendingCells: cellgate.Cells - 1}) // It may yet be the name.
	first.failOver()
	expectOneName(t, homes, "KES")
	first.do(nameCurrency("UGX"), CurrencyMismatch)
}

func TestALostNameThatNoCellHadHeardStaysLost(t *testing.T) {
	homes, givenUp := rewound(t), newHome(t, namingCell)
	givenUp.do(nameCurrency("KES"), OK)
	homes[namingCell].do(nameCurrency("UGX"), OK)
	homes[namingCell].deliver(homes[1])
	givenUp.deliver(homes[1])
	expectOneName(t, homes, "UGX")
}

// A second force brings back the home that had proposed the first name.
func TestAQuestionThatWasPassedOverIsAskedAgain(t *testing.T) {
	homes, later := rewound(t), newHome(t, namingCell)
	first := homes[namingCell]
	first.do(nameCurrency("UGX"), OK)
	later.at.Mark.Epoch = first.at.Mark.Epoch + 1
	later.do(nameCurrency("KES"), OK)
	later.deliver(homes[9])
	first.failOver()
	expectOneName(t, homes, "KES")
}

func TestAQueryInTheLogShowsOthersNoUncommittedCurrency(t *testing.T) {
	h := newHome(t, namingCell)
	read := Command{Op: OpAccount, Account: h.fund(0, 0)}
	h.start(nameCurrency("KES"))
	equal(t, h.result(h.Query(h.end, read.Encode(nil))).Currency, "KES")
	equal(t, h.start(read).Currency, "")
}

func TestTheDefaultCurrencyIsNamedOnceDespiteASecondForce(t *testing.T) {
	const last = cellgate.Cells - 1
	// The second force puts homes[last] in the place of the only home that had heard.
	homes, givenUp := rewound(t), named(t, last, "KES")
	first, asked := homes[namingCell], homes[1]
	first.do(nameCurrency("UGX"), OK)
	first.deliver(asked)
	givenUp.do(transfer(givenUp.fund(0, 100), "k", asked.fund(0, 0), 10), OK)
	givenUp.deliver(asked)
	for first.Pending() > 0 {
		for _, h := range homes {
			first.deliver(h)
		}
	}
	if decided, learnt := first.audit().DefaultCurrency, asked.audit().DefaultCurrency; decided != learnt {
		t.Errorf("cell 0 has the name %q, and cell 1 %q", decided, learnt)
	}
}

func TestMoneyThatOutrunsTheNameWaitsAtACellThatWasAsked(t *testing.T) {
	homes := rewound(t)
	first, a, b := homes[namingCell], homes[1], homes[2]
	ann, plain, stated := a.fund(0, 100), b.fund(0, 0), b.fundIn(1, 0, "KES")
	first.do(nameCurrency("KES"), OK)
	for _, h := range homes {
		first.deliver(h)
	}
	first.deliver(a)
	a.do(transfer(ann, "plain", plain, 10), OK)
	a.do(transfer(ann, "stated", stated, 10), OK)
	a.settle(b, b.receive(a, a.batch(b)))
	a.commit()
	equal(t, [...]Status{a.status(ann, "plain"), a.status(ann, "stated")}, [...]Status{Completed, Pending})
	expectOneName(t, homes, "KES")
	a.deliver(b)
	equal(t, a.status(ann, "stated"), Completed)
}

func TestMoneyFromTheNamingCellDoesNotWaitForTheNoticeBehindIt(t *testing.T) {
	homes := rewound(t)
	first, b := homes[namingCell], homes[1]
	ann := first.fund(0, 100)
	first.do(nameCurrency("KES"), OK)
	first.deliver(b)
	first.do(transfer(ann, "k", b.fundIn(0, 0, "KES"), 10), OK)
	for _, h := range homes[2:] {
		first.deliver(h)
	}
	first.settle(b, b.receive(first, first.batch(b)))
	first.commit()
	equal(t, first.status(ann, "k"), Completed)
}

// A third force brings back a copy that has the lost name, after its cell has answered that it has none.
func TestANoticeOverrulesANameThatAForceHasBroughtBack(t *testing.T) {
	homes := rewound(t)
	homes[namingCell].do(nameCurrency("UGX"), OK)
	for _, h := range homes {
		homes[namingCell].deliver(h)
	}
	homes[1] = named(t, 1, "KES")
	expectOneName(t, homes, "UGX")
}
