package commerce

import (
	"cmp"
	"fmt"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
)

// A hold lasts at most ShortHold seconds, and so expires before the market is judged, or else for as long as any may.
const (
	ShortHold = 3
	longHold  = 31 * 24 * 60 * 60
)

var kinds = []struct {
	weight int
	draw   func(*Market, *trader) Request
}{
	{9, (*Market).deposit},
	{3, (*Market).withdraw},
	{14, (*Market).transfer},
	{8, (*Market).pay},
	{9, (*Market).placeHold},
	{6, (*Market).capture},
	{7, (*Market).askAboutHold},
	{8, (*Market).refund},
	{4, (*Market).setStatus},
	{1, (*Market).windUp},
	{2, (*Market).open},
	{12, (*Market).readAccount},
	{8, (*Market).readEntries},
	{4, (*Market).search},
	{4, (*Market).readStatement},
	{9, (*Market).askAgain},
	{2, (*Market).edit},
}

// write gives a request its key, and at times a reference and a condition.
func (m *Market) write(t *trader, op Op, body Body) Request {
	r := Request{Op: op, Account: t.id, Key: fmt.Sprint("k", len(m.writes)), Body: body}
	if op != SetStatus && m.chance(0.4) {
		r.Reference = fmt.Sprintf(`order "%d" é/<&>`, len(m.writes))
	}
	if m.chance(0.05) {
		r.IfVersion = new(t.Version)
	}
	if op == Withdraw || op == Transfer {
		r.Override = m.chance(0.05) || t.Status == client.AccountFrozen && m.chance(0.4)
	}
	r.Wait = (op == Transfer || op == Pay) && m.chance(0.4)
	m.writes = append(m.writes, r)
	return r
}

func (m *Market) open(t *trader) Request {
	return Request{Op: Open, Account: t.id, Body: Body{Currency: pick(m, t.currency, t.currency, "", m.anyTrader().currency)}}
}

func (m *Market) deposit(t *trader) Request { return m.write(t, Deposit, Body{Amount: m.upTo(400)}) }

// price is mostly small, and at times tests what the account has.
func (m *Market) price(t *trader) int64 {
	if m.chance(0.2) {
		return m.near(pick(m, t.Available, t.Balance))
	}
	return m.upTo(100)
}

func (m *Market) withdraw(t *trader) Request { return m.write(t, Withdraw, Body{Amount: m.price(t)}) }

func (m *Market) transfer(t *trader) Request {
	return m.send(t, Body{To: m.payee(t, t.id), Amount: m.price(t)}, 0.4)
}

func (m *Market) send(t *trader, body Body, feeChance float64) Request {
	if m.chance(feeChance) {
		body.Fee = client.Fee{To: m.payee(t, body.To), Amount: min(m.near(body.Amount), body.Amount)}
	}
	return m.write(t, Transfer, body)
}

func (m *Market) placeHold(t *trader) Request {
	r := m.write(t, PlaceHold, Body{Amount: m.price(t), Seconds: pick[int64](m, 1, 1, 2, ShortHold, longHold)})
	t.holds = append(t.holds, r)
	return r
}

// hoard takes one account to its limit of open holds.
func (m *Market) hoard(*trader) Request {
	if t := m.traders[0]; t.Available > 1000 {
		return m.write(t, PlaceHold, Body{Amount: 1, Seconds: longHold})
	}
	return m.write(m.traders[0], Deposit, Body{Amount: 5000})
}

// capture at times races with a release, or with another capture.
func (m *Market) capture(t *trader) Request {
	if len(t.holds) == 0 {
		return m.placeHold(t)
	}
	h := pick(m, last(t.holds, 3)...)
	draw := func() Request {
		if m.chance(0.3) {
			return m.write(t, Withdraw, Body{Hold: h.Key, Amount: m.near(h.Amount)})
		}
		return m.send(t, Body{Hold: h.Key, Amount: m.near(h.Amount), To: m.payee(t, t.id)}, 0.3)
	}
	if m.chance(0.15) {
		m.due = append(m.due, Request{Op: Release, Account: t.id, Key: h.Key})
	} else if m.chance(0.15) {
		m.due = append(m.due, draw())
	}
	return draw()
}

func (m *Market) askAboutHold(t *trader) Request {
	if len(t.holds) == 0 || m.chance(0.3) {
		return Request{Op: ReadHolds, Account: t.id}
	}
	return Request{Op: pick(m, ReadHold, ReadHold, Release), Account: t.id, Key: pick(m, t.holds...).Key}
}

func (m *Market) refund(t *trader) Request {
	if len(t.credits) == 0 {
		return m.readEntries(t)
	}
	credit := pick(m, t.credits...)
	body := Body{To: credit.Counterparty, RefundOf: credit.Version, Amount: m.near(credit.Amount)}
	switch {
	case m.chance(0.05):
		body.To = m.payee(t, t.id)
	case m.chance(0.1):
		body.RefundOf = uint64(m.upTo(int64(t.Version) + 3))
	case m.chance(0.3):
		m.due = append(m.due, m.write(t, Transfer, body))
	}
	return m.send(t, body, 0.1)
}

func (m *Market) setStatus(t *trader) Request {
	for _, other := range m.traders {
		if other.Status == client.AccountFrozen && m.chance(0.6) {
			return m.write(other, SetStatus, Body{Status: client.AccountOpen})
		}
	}
	if t.Version > 0 && m.chance(0.2) {
		return m.write(t, SetStatus, Body{Status: client.AccountClosed})
	}
	return m.write(t, SetStatus, Body{Status: pick(m, client.AccountFrozen, client.AccountFrozen, client.AccountOpen)})
}

// windUp empties an account, and tries to close it while that may be under way. Three accounts are spared.
func (m *Market) windUp(*trader) Request {
	t := pick(m, m.traders[3:]...)
	for _, h := range last(t.holds, 3) {
		m.due = append(m.due, Request{Op: Release, Account: t.id, Key: h.Key})
	}
	switch payer := m.traders[0]; {
	case t.Balance == 0: // All of this passes through, and leaves only a pending fee.
		m.due = append(m.due, m.write(payer, Transfer, Body{To: t.id, Amount: 1, Fee: client.Fee{To: pick(m, m.traders[1], m.traders[2]).id, Amount: 1}}))
	case m.chance(0.3):
		m.due = append(m.due, m.write(t, Withdraw, Body{Amount: t.Balance}))
	case t.Balance > 1 && m.chance(0.4): // The payee's cell may tell of the transfer before the payer's knows.
		m.due = append(m.due, m.write(t, Transfer, Body{To: m.payee(m.anyTrader(), t.id), Amount: t.Balance - 1}), m.write(t, Withdraw, Body{Amount: 1}))
	default:
		m.due = append(m.due, m.write(t, Transfer, Body{To: m.payee(m.anyTrader(), t.id), Amount: t.Balance}))
	}
	m.due = append(m.due, m.write(t, SetStatus, Body{Status: client.AccountClosed}))
	m.later = append(m.later, m.write(t, SetStatus, Body{Status: client.AccountClosed}))
	return m.readAccount(t)
}

func (m *Market) readAccount(t *trader) Request { return Request{Op: ReadAccount, Account: t.id} }

func (m *Market) readEntries(t *trader) Request {
	if m.chance(0.3) {
		return Request{Op: ReadEntries, Account: t.id, After: m.random.Uint64N(t.read + 1), Limit: int(m.upTo(5))}
	}
	return Request{Op: ReadEntries, Account: t.id, After: t.read, Limit: 20}
}

// search looks for a recent write's reference, at its payer or its payee, or else for the one that many legs share.
func (m *Market) search(t *trader) Request {
	r := Request{Op: Search, Account: t.id, Sought: sharedReference, After: pick(m, 0, m.random.Uint64N(t.Version+1)), Limit: int(m.upTo(5))}
	if len(m.decided) > 0 {
		if w := pick(m, last(m.decided, 10)...); w.Reference != "" {
			r.Account, r.Sought, r.After = pick(m, w.Account, cmp.Or(w.To, w.Account)), w.Reference, 0
		}
	}
	return r
}

// readStatement asks for a period, and then for the next. Their ends lie on entries' times, or just beside them.
func (m *Market) readStatement(t *trader) Request {
	if len(t.dates) == 0 {
		return m.readEntries(t)
	}
	var ends [3]time.Time
	for i := range ends {
		shift := pick(m, 0, 0, 0, time.Nanosecond, -time.Nanosecond, time.Microsecond, time.Second, 1000*time.Hour, -1000*time.Hour)
		ends[i] = pick(m, t.dates...).Add(shift).In(pick(m, time.UTC, time.FixedZone("", 3*60*60)))
	}
	slices.SortFunc(ends[:], time.Time.Compare)
	m.due = append(m.due, Request{Op: ReadStatement, Account: t.id, From: ends[1], Until: ends[2]})
	return Request{Op: ReadStatement, Account: t.id, From: ends[0], Until: ends[1]}
}

// askAgain repeats, looks up or cancels a recent write, whether or not that has been answered.
func (m *Market) askAgain(t *trader) Request {
	if len(m.writes) == 0 {
		return m.deposit(t)
	}
	r := pick(m, last(m.writes, pick(m, 1, 4, 30))...)
	switch op := pick(m, r.Op, r.Op, r.Op, LookUp, Cancel); {
	case r.Op == Transfer && m.chance(0.4):
		return Request{Op: ReadTransfer, Account: r.Account, Key: r.Key}
	case r.Op == Pay && m.chance(0.4):
		return Request{Op: ReadPayment, Account: r.Account, Key: r.Key}
	case op != r.Op:
		return Request{Op: op, Account: r.Account, Key: r.Key}
	}
	r.Wait = (r.Op == Transfer || r.Op == Pay) && m.chance(0.5) // It is no part of the request.
	return r
}

// edit sends an applied write's key again, with one field changed.
func (m *Market) edit(t *trader) Request {
	if len(m.decided) == 0 {
		return m.deposit(t)
	}
	r := pick(m, last(m.decided, 30)...)
	for was := r.Body; r.Body == was; {
		switch field := m.random.IntN(8); {
		case r.Op == SetStatus:
			r.Status = pick(m, client.AccountOpen, client.AccountFrozen)
		case r.Op == Pay:
			m.editPayment(&r)
		case field == 0:
			r.Amount++
		case field == 1:
			r.Reference = pick(m, "", "another")
		case field == 2:
			r.Hold = ""
		case field == 3:
			r.RefundOf /= 2
		case field == 4 && r.Fee.Amount > 0:
			r.Fee = pick(m, client.Fee{}, client.Fee{To: r.Fee.To, Amount: 1}, client.Fee{To: r.Account, Amount: r.Fee.Amount})
		case field == 5 && r.Op == PlaceHold:
			r.Seconds = ShortHold + 1
		case field == 6 && (r.Op == Withdraw || r.Op == Transfer):
			r.Override = !r.Override
		}
	}
	r.Edited = true
	return r
}
