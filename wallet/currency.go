package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/outbox"
)

// An account that states no currency has the default one, which has no name at first. Two names would turn
// one currency into another, so one cell decides on it, and tells each of the others by a message.
//
// Accounts and messages keep the empty name, and only a receiver compares currencies. So
// default accounts can pay each other throughout, whichever cells have heard. Money may
// outrun the notice, so each batch also carries the name that its sender knows.

// namingCell decides on the default currency's name.
const namingCell cellgate.Cell = 0

// naming is a cell's record of the default currency.
type naming struct {
	currency string
	// notices, in the naming cell, is the entry that last sent them.
	notices cellgate.Mark
}

func (n *naming) code(k *codec.Coder) {
	codec.String(k, &n.currency)
	cellgate.CodeMark(k, &n.notices)
}

func (t *tables) naming() (n naming) {
	t.Get(currencyKey(t.Key), n.code)
	return n
}

// resolve gives a write the name of a stored currency.
func (m *Machine) resolve(currency string) string { return cmp.Or(currency, m.currency) }

// appliedCurrency gives a query the default currency. It reads the state only while the name is in the log and not yet applied.
func (m *Machine) appliedCurrency() string {
	if m.currency != m.currencyApplied {
		m.currencyApplied = m.tables.naming().currency
	}
	return m.currencyApplied
}

// nameCurrency decides on the name. Once all notices are settled, a repeat sends
// them again, for the sake of a cell that has lost its own to a forced promotion.
func (m *Machine) nameCurrency(c *Command, at cellgate.Stamp) Result {
	t := &m.tables
	if m.currency != "" && m.currency != c.Currency {
		return Result{Code: CurrencyMismatch}
	}
	if m.currencyStatus().PendingCells == 0 {
		n := naming{c.Currency, at.Mark}
		for to := range cellgate.Cells {
			if notice := (message{amount: int64(to), currency: c.Currency}); cellgate.Cell(to) != namingCell {
				m.outbox.Send(at, notice.envelope(m.regions), t.Encode(notice.code))
			}
		}
		t.Put(currencyKey(t.Key), n.code)
		if m.currency == "" {
			m.currency, m.namedAt = c.Currency, at.Mark.Position
		}
	}
	return m.currencyStatus()
}

// appendCurrency ends a batch with the name and its length. The naming cell keeps back a name that it may yet lose.
func (m *Machine) appendCurrency(batch []byte, applied cellgate.Position) []byte {
	if applied < m.namedAt {
		return append(batch, 0)
	}
	return append(append(batch, m.currency...), byte(len(m.currency)))
}

// cutCurrency undoes appendCurrency. If it cannot, it returns a batch that cannot be read.
func cutCurrency(body []byte) (batch []byte, currency string) {
	end := len(body) - 1
	if end < 0 || int(body[end]) > end {
		return nil, ""
	}
	start := end - int(body[end])
	currency = string(body[start:end])
	if optional(currency, CheckCurrency) != nil {
		return nil, ""
	}
	return body[:start], currency
}

// learnCurrency takes the name from another cell. A cell never changes the one that it has.
func (m *Machine) learnCurrency(currency string) {
	if m.currency == "" && currency != "" {
		m.currency = currency
		m.tables.Put(currencyKey(m.tables.Key), (&naming{currency: currency}).code)
	}
}

func (m *Machine) currencyStatus() Result {
	n := m.tables.naming()
	r := Result{Currency: n.currency}
	for id := (outbox.ID{Epoch: n.notices.Epoch, Position: n.notices.Position}); id.Index < cellgate.Cells-1; id.Index++ {
		if m.outbox.Has(id) {
			r.PendingCells++
		}
	}
	return r
}
