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
//
// A force can take the name from the deciding cell after others have heard it. So once that cell has been
// rewound, it first asks each of the others, by a notice with no name, which one that has a name rejects.
// A notice of the lost naming that comes after the question is passed over, and a cell that has answered takes
// no name from a third cell, so the answer stays true. Should further forces undo even that, a notice overrules any other name.

// namingCell decides on the default currency's name.
const namingCell cellgate.Cell = 0

// naming is a cell's record of the default currency. An empty one says that the cell has answered that it has no name.
type naming struct {
	currency string
	// notices, in the naming cell, is the first of those that it last sent.
	notices outbox.ID
	// proposed, unless it is empty, says that those are questions. It becomes the name if no cell has one.
	proposed string
}

func (n *naming) code(k *codec.Coder) {
	codec.String(k, &n.currency)
	n.notices.CodeMark(k)
	if k.More(n.notices.Index != 0 || n.proposed != "") {
		codec.Uint(k, &n.notices.Index)
		codec.String(k, &n.proposed)
	}
}

func (t *tables) naming() (n naming) {
	t.Get(currencyKey(t.Key), n.code)
	return n
}

// resolve gives a write the name of a stored currency.
func (m *Machine) resolve(currency string) string { return cmp.Or(currency, m.currency) }

// shownCurrency gives a query the default currency. It keeps no cache: some queries run on the end of the
// log, and would pass the others a name that may yet be lost.
func (m *Machine) shownCurrency(a *account) string {
	if m.currency == "" && !m.atStandby || a.currency != "" {
		return ""
	}
	return m.tables.naming().currency
}

// nameCurrency decides on the name, or begins to. Once all notices are settled, a repeat
// sends them again, for the sake of a cell that has lost its own to a forced promotion.
func (m *Machine) nameCurrency(c *Command, at cellgate.Stamp) Result {
	switch n := m.tables.naming(); {
	case cmp.Or(n.currency, c.Currency) != c.Currency:
		return Result{Code: CurrencyMismatch}
	case m.currencyStatus().PendingCells > 0:
	case n.currency == "" && at.Rewound:
		m.sendNotices(naming{proposed: c.Currency}, at)
	default:
		m.sendNotices(naming{currency: c.Currency}, at)
	}
	return m.currencyStatus()
}

// sendNotices stores n, and sends its name to every other cell.
func (m *Machine) sendNotices(n naming, at cellgate.Stamp) {
	t := &m.tables
	for to := range otherCells {
		n.notices = cmp.Or(n.notices, m.sendNotice(to, n.currency, at))
	}
	t.Put(currencyKey(t.Key), n.code)
	m.asking = n.proposed != ""
	if m.currency == "" {
		m.currency, m.namedAt = n.currency, at.Mark.Position
	}
}

func (m *Machine) sendNotice(to cellgate.Cell, currency string, at cellgate.Stamp) outbox.ID {
	notice := message{amount: int64(to), currency: currency}
	return m.outbox.Send(at, notice.envelope(m.regions), m.tables.Encode(notice.code))
}

// otherCells yields all but the naming cell.
func otherCells(yield func(cellgate.Cell) bool) {
	for id := range cellgate.Cells {
		if cellgate.Cell(id) != namingCell && !yield(cellgate.Cell(id)) {
			return
		}
	}
}

// hearAnswers follows each settlement while a name is proposed, and decides on the name once it can.
// unheard says that a cell has passed its question over, so that all must be asked again.
func (m *Machine) hearAnswers(unheard bool, at cellgate.Stamp) {
	switch n := m.tables.naming(); {
	case unheard && n.currency == "":
		m.sendNotices(naming{proposed: n.proposed}, at)
	case n.currency != "" || m.currencyStatus().PendingCells == 0:
		m.sendNotices(naming{currency: cmp.Or(n.currency, n.proposed)}, at)
	}
}

// appendCurrency ends a batch, if there is one, with the name and its length. The naming cell keeps back a name that it may yet lose.
func (m *Machine) appendCurrency(batch []byte, applied cellgate.Position) []byte {
	if batch == nil {
		return nil
	} else if applied < m.namedAt {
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

// hearNotice takes the naming cell's name, or answers its question.
func (m *Machine) hearNotice(currency string) (v outbox.Verdict) {
	if currency == "" && m.currency != "" {
		v.Reason = m.tables.Encode((&rejection{reason: CurrencyMismatch, currency: m.currency}).code)
	} else {
		m.setCurrency(currency)
	}
	return v
}

// learnCurrency takes the name from another cell, unless this one has a name or waits for the naming cell's.
func (m *Machine) learnCurrency(currency string) {
	if m.currency == "" && currency != "" && (m.id == namingCell || !m.tables.Has(currencyKey(m.tables.Key))) {
		m.setCurrency(currency)
	}
}

func (m *Machine) setCurrency(currency string) {
	n := m.tables.naming()
	m.currency, n.currency = currency, currency
	m.tables.Put(currencyKey(m.tables.Key), n.code)
}

// nameMessage gives a message its sender's name for the default currency. A cell that waits for the naming cell's
// cannot, and reports false if that name will decide whether the payee has the message's currency.
//
// amongNotices says that it came in the naming cell's lane 0. In any other, a lost home's message could come after a question.
func (m *Machine) nameMessage(msg *message, amongNotices bool, sendersDefault string) bool {
	if amongNotices && m.currency == "" && sendersDefault != "" { // Its notice says no more, and may be queued behind this message.
		m.setCurrency(sendersDefault)
	}
	m.learnCurrency(sendersDefault)
	if m.currency != "" || sendersDefault == "" {
		msg.currency = cmp.Or(msg.currency, sendersDefault)
		return true
	}
	payee, _ := m.tables.account(msg.to)
	return payee.currency == msg.currency || cmp.Or(payee.currency, sendersDefault) != cmp.Or(msg.currency, sendersDefault)
}

func (m *Machine) currencyStatus() Result {
	n := m.tables.naming()
	r := Result{Ledger: Ledger{Currency: n.currency}}
	for id := n.notices; id.Index < n.notices.Index+cellgate.Cells-1; id.Index++ {
		if m.outbox.Has(id) {
			r.PendingCells++
		}
	}
	return r
}
