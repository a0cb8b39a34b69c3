package commerce

import "github.com/ferrowise/cellgate/client"

// sharedReference is that of many legs.
const sharedReference = "share"

// AllLegs returns a payment's legs, or nil.
func (b *Body) AllLegs() []client.Leg {
	if b.Legs == nil {
		return nil
	}
	return *b.Legs
}

// Total is the amount, or the sum of the legs.
func (b *Body) Total() int64 {
	sum := b.Amount
	for _, leg := range b.AllLegs() {
		sum += leg.Amount
	}
	return sum
}

// Polls reports whether the request is a payment of all legs or none.
func (r *Request) Polls() bool { return r.Op == Pay && r.Mode != client.Each }

// pay at times races with a payee's freeze or close, or with the release of the hold that it captures.
func (m *Market) pay(t *trader) Request {
	body, total := Body{Mode: pick(m, "", client.All, client.Each)}, m.price(t)
	if len(t.holds) > 0 && m.chance(0.25) {
		h := pick(m, last(t.holds, 3)...)
		body.Hold, total = h.Key, m.near(h.Amount)
		if m.chance(0.2) {
			m.due = append(m.due, Request{Op: Release, Account: t.id, Key: h.Key})
		}
	}
	var legs []client.Leg
	for left := m.upTo(4); total > 0; left-- {
		leg := client.Leg{To: m.payee(t, t.id), Amount: max(total/left, 1), Reference: pick(m, "", "", "", sharedReference)}
		legs, total = append(legs, leg), total-leg.Amount
	}
	if payee := m.trader(pick(m, legs...).To); m.chance(0.2) {
		status := client.AccountFrozen
		if payee.Balance == 0 && payee.Version > 0 {
			status = client.AccountClosed
		}
		m.due = append(m.due, m.write(payee, SetStatus, Body{Status: status}))
	}
	body.Legs = &legs
	return m.write(t, Pay, body)
}

// followPayment looks for what a payment's ending has promised.
func (m *Market) followPayment(c *Call) {
	m.later = append(m.later, Request{Op: ReadPayment, Account: c.Account, Key: c.Key})
	if c.Answer.Transfer != "" {
		m.due = append(m.due, Request{Op: ReadAccount, Account: pick(m, c.AllLegs()...).To}, Request{Op: ReadAccount, Account: c.Account})
	}
}

// editPayment changes one part of a payment.
func (m *Market) editPayment(r *Request) {
	legs := append([]client.Leg{}, r.AllLegs()...)
	switch leg := &legs[m.random.IntN(len(legs))]; m.random.IntN(4) {
	case 0:
		r.Mode = map[bool]client.Mode{true: client.Each, false: client.All}[r.Polls()]
	case 1:
		leg.Reference = "another"
	case 2:
		leg.To = m.payee(m.anyTrader(), r.Account)
		leg.Amount++
	default:
		r.Reference = "another"
	}
	r.Legs = &legs
}
