package judge

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// model is an account of a card market, as docs/payments.md describes it. No run lasts a day, so every debit
// counts toward a daily limit, and no hold expires.
type model struct {
	id      string
	status  client.AccountStatus
	ledgers [len(commerce.CardPockets)]modelLedger
	holds   []modelHold
}

type modelLedger struct {
	balance, credit, spent int64
	version                uint64
	limit                  client.Limit
}

type modelHold struct {
	pocket string
	client.Hold
}

func newModel(id string) *model { return &model{id: id, status: client.AccountOpen} }

func (m *model) clone() *model {
	c := *m
	c.holds = slices.Clone(m.holds)
	return &c
}

func (m *model) String() string { return fmt.Sprint(m.status, m.ledgers, m.holds) }

func currencyOf(pocket string) string {
	return commerce.CardCurrencies[slices.Index(commerce.CardPockets[:], pocket)]
}

func credited(move *commerce.Request) int64 { return cmp.Or(move.ToAmount, move.Amount) }

func (m *model) ledger(pocket string) *modelLedger {
	return &m.ledgers[slices.Index(commerce.CardPockets[:], pocket)]
}

func (m *model) hold(key string) *client.Hold {
	if i := slices.IndexFunc(m.holds, func(h modelHold) bool { return h.Key == key }); i >= 0 {
		return &m.holds[i].Hold
	}
	return nil
}

func (m *model) open(pocket string) (holds []client.Hold, held int64) {
	for _, h := range m.holds {
		if h.pocket == pocket && h.Status == client.HoldOpen {
			holds, held = append(holds, h.Hold), held+h.Amount-h.Captured
		}
	}
	return holds, held
}

func (m *model) shows(h client.Hold) bool {
	h.SecondsLeft = 0
	return m.hold(h.Key) != nil && h == *m.hold(h.Key)
}

func (m *model) showsOpen(pocket string, seen []client.Hold) bool {
	open, _ := m.open(pocket)
	return slices.EqualFunc(seen, open, func(h, want client.Hold) bool { return h.Key == want.Key && m.shows(h) })
}

func (m *model) account(pocket string) client.Account {
	l := m.ledger(pocket)
	_, held := m.open(pocket)
	return client.Account{ID: m.id, Pocket: pocket, Balance: l.balance, Version: l.version, Currency: currencyOf(pocket), Status: m.status,
		Held: held, Available: l.balance - held, Spendable: l.balance - held + l.credit, CreditLimit: l.credit, DailyLimit: l.limit}
}

func (m *model) post(pocket string, e client.Entry) client.Entry {
	l := m.ledger(pocket)
	l.balance, l.version, l.spent = l.balance+e.Amount, l.version+1, l.spent+max(-e.Amount, 0)
	e.Balance, e.Version = l.balance, l.version
	return e
}

// credit reports whether a transfer or its return can arrive now, and make this entry.
func (m *model) credit(pocket string, e client.Entry) bool {
	return (m.status == client.AccountOpen || e.Kind == client.KindTransferReturn) && m.post(pocket, e) == e
}

// release returns nil if there is no such hold.
func (m *model) release(key string) *client.Hold {
	h := m.hold(key)
	if h != nil && h.Status == client.HoldOpen {
		h.Status = client.HoldReleased
	}
	return h
}

// decline says why a ledger cannot part with an amount, if it cannot.
func (m *model) decline(pocket string, amount int64) client.Code {
	switch a := m.account(pocket); {
	case amount > a.Spendable:
		return client.ErrInsufficientFunds
	case a.DailyLimit.Set && m.ledger(pocket).spent+a.Held+amount > a.DailyLimit.Amount:
		return client.ErrLimitExceeded
	}
	return ""
}

// write returns what a keyed request's key comes to have.
func (m *model) write(r *commerce.Request) result {
	out := result{Key: r.Key, Status: client.Applied, Pocket: r.InPocket}
	if code := m.judge(r); code != "" {
		return result{Key: r.Key, Status: client.Declined, Code: code}
	}
	switch l, h := m.ledger(r.InPocket), m.hold(r.Hold); r.Op {
	case commerce.SetStatus:
		m.status = r.Status
		out.Account = m.account(r.InPocket)
	case commerce.SetPolicy:
		l.credit, l.limit = *cmp.Or(r.CreditLimit, &l.credit), *cmp.Or(r.Policy().DailyLimit, &l.limit)
		out.Account = m.account(r.InPocket)
	case commerce.PlaceHold:
		out.Hold = client.Hold{Key: r.Key, Amount: r.Amount, Status: client.HoldOpen}
		m.holds = append(m.holds, modelHold{r.InPocket, out.Hold})
	case commerce.Adjust:
		h.Amount = cmp.Or(r.Amount, h.Amount)
		out.Hold = *h
	default:
		out.Entry = m.pay(r, h)
	}
	return out
}

func (m *model) judge(r *commerce.Request) client.Code {
	switch h := m.hold(r.Hold); {
	case r.Op == commerce.SetStatus || r.Op == commerce.SetPolicy:
	case m.status == client.AccountFrozen && !r.Override:
		return client.ErrAccountFrozen
	case r.Op == commerce.Deposit || r.Force:
	case r.Hold == "":
		return m.decline(r.InPocket, r.Amount)
	case h == nil:
		return client.ErrHoldNotFound
	case h.Status != client.HoldOpen:
		return client.ErrHoldNotOpen
	case r.Op != commerce.Adjust && h.Captured+r.Amount > h.Amount, r.Op == commerce.Adjust && r.Amount != 0 && r.Amount <= h.Captured:
		return client.ErrOverCapture
	case r.Op == commerce.Adjust && r.Amount > h.Amount:
		return m.decline(r.InPocket, r.Amount-h.Amount)
	}
	return ""
}

// pay makes a request's entries, and returns the first. The hold is nil unless it captures one.
func (m *model) pay(r *commerce.Request, h *client.Hold) client.Entry {
	e := client.Entry{Kind: client.KindTransferOut, Amount: -r.Amount, Key: r.Key, Counterparty: r.To, CounterpartyPocket: r.Pocket,
		Hold: r.Hold, Override: r.Override, Force: r.Force, Partial: r.Final != nil && !*r.Final, ToAmount: r.ToAmount}
	switch r.Op {
	case commerce.Deposit:
		e.Kind, e.Amount = client.KindDeposit, r.Amount
	case commerce.Withdraw:
		e.Kind = client.KindWithdrawal
	case commerce.Move:
		e.Kind, e.Counterparty, e.CounterpartyPocket = client.KindMoveOut, m.id, r.To
		m.post(r.To, client.Entry{Amount: credited(r)})
	}
	if h != nil {
		h.Captured += r.Amount
		if !e.Partial || h.Captured == h.Amount {
			h.Status = client.HoldCaptured
		}
	}
	return m.post(r.InPocket, e)
}
