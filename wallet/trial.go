package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
)

// TotalsReport has each currency's money at a cut. What is held is part of the balances, and the total is those and what is in transit.
var TotalsReport = cellgate.Report{
	Name: "totals", Columns: []string{"currency", "balances", "held", "in_transit", "total"},
	Tables: string([]table{tableAccount, tableCurrency}) + outboxConfig(nil).Tables.AtCut(),
	New: func(regions cellgate.Regions) cellgate.Tally {
		return &trialBalance{Cut: outbox.NewCut(outboxConfig(regions))}
	},
}

// trialBalance implements cellgate.Tally.
type trialBalance struct {
	*outbox.Cut
	cells [cellgate.Cells]struct {
		tables
		currency string
		sums     map[string]*Sums
	}
}

func (b *trialBalance) Add(id cellgate.Cell, key, before, value []byte) error {
	c := &b.cells[id]
	switch {
	case key[0] != tableAccount && key[0] != tableCurrency:
		return b.Cut.Add(id, key, before, value)
	case len(value) == 0:
	case key[0] == tableCurrency:
		var n naming
		c.Decode(key, value, n.code)
		c.currency = n.currency
	default:
		var a account
		c.Decode(key, value, a.code)
		if c.sums == nil {
			c.sums = map[string]*Sums{}
		}
		slot(c.sums, a.currency).add(Sums{Balances: MoneyOf(a.balance), OnHold: MoneyOf(a.held), InDoubt: MoneyOf(a.inDoubt)})
	}
	return c.Err()
}

func (b *trialBalance) Rows() (rows [][]any, _ error) {
	books := Books{Currencies: map[string]*Book{}}
	for i := range b.cells {
		books.DefaultCurrency = cmp.Or(books.DefaultCurrency, b.cells[i].currency)
	}
	for i := range b.cells {
		for currency, sums := range b.cells[i].sums {
			books.book(currency).add(*sums)
		}
	}
	var t tables
	err := b.InTransit(func(payload []byte) {
		var m message
		if t.Parse(payload, m.code) && m.carriesMoney() {
			books.addInFlight(m.currency, MoneyOf(m.amount))
		}
	})
	for _, currency := range slices.Sorted(maps.Keys(books.Currencies)) {
		c := books.Currencies[currency]
		rows = append(rows, []any{currency, c.Balances.value(), c.OnHold.value(), c.InFlight.Add(c.InDoubt).value(), c.Held().value()})
	}
	return rows, err
}

// value gives a sum for a row: a number, or its digits if that cannot hold it.
func (m Money) value() any {
	if m == MoneyOf(int64(m.low)) {
		return int64(m.low)
	}
	return m.String()
}
