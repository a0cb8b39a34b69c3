package wallet

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/ferrowise/cellgate"
)

// market is a cluster of a few cells, whose messages move only when a test says so.
type market struct{ homes []*home }

func newMarket(t *testing.T) market {
	return market{[]*home{newHome(t, 0), newHome(t, 1), newHome(t, 2)}}
}

// restored returns the cluster that a restore of the present moment would make.
func (m market) restored() (r market) {
	for _, h := range m.homes {
		twin := *h
		twin.applied, twin.born = maps.Clone(h.applied), maps.Clone(h.born)
		twin.at.Restored = h.committed
		twin.failOver()
		r.homes = append(r.homes, &twin)
	}
	return r
}

func (m market) call(c Command) Result {
	h := m.homes[c.CellIn(nil)]
	r := h.start(c)
	if c.Op.Writes() {
		h.commit()
	}
	return r
}

func (m market) mustCall(c Command) Result {
	m.homes[0].Helper()
	return m.homes[c.CellIn(nil)].do(c, OK)
}

// settle ends with nothing in flight. The second round is for fees.
func (m market) settle() {
	for _, from := range slices.Repeat(m.homes, 2) {
		for _, to := range m.homes {
			if from.batch(to) != nil {
				from.deliver(to)
			}
		}
	}
}

func (m market) wait(d time.Duration) {
	for _, h := range m.homes {
		h.at.Age += d
		h.fire()
		h.commit()
	}
}

func (m market) account(id string) Result { return m.call(Command{Op: OpAccount, Account: id}) }

func (m market) available(id string) int64 {
	a := m.account(id)
	return a.Balance - a.Held
}

func (m market) ledger(id string) []Entry {
	return m.call(Command{Op: OpEntries, Account: id, Limit: 1000}).Entries
}

// ending is what became of a payment.
type ending struct {
	applied bool
	// credit is the version of the payee's entry, or zero if the transfer has not completed.
	credit  uint64
	feePaid bool
}

func (m market) endingOf(c Command) (e ending) {
	e.applied = m.call(Command{Op: OpKeyStatus, Tenant: c.Tenant, Account: c.Account, Key: c.Key}).Entry.Version != 0
	credit := func(id string, fee bool) uint64 {
		for _, l := range m.ledger(id) {
			if l.Kind == KindTransferIn && l.Key == cellgate.StoredKey(c.Tenant, c.Key) && (l.FeeOf != 0) == fee {
				return l.Version
			}
		}
		return 0
	}
	if c.Op == OpTransfer {
		e.credit, e.feePaid = credit(c.To, false), c.Fee != Fee{} && credit(c.Fee.To, true) != 0
	}
	return e
}

// addEffect adds to balances, times sign, the money that a payment with this ending has moved.
func (e ending) addEffect(balances map[string]int64, c Command, sign int64) {
	move := func(done bool, from, to string, amount int64) {
		if done {
			balances[from] -= sign * amount
			balances[to] += sign * amount
		}
	}
	move(e.applied && c.Op == OpDeposit, "", c.Account, c.Amount)
	move(e.applied && c.Op == OpWithdraw, c.Account, "", c.Amount)
	move(e.credit != 0, c.Account, c.To, c.Amount)
	move(e.feePaid, c.To, c.Fee.To, c.Fee.Amount)
}

// sale is a request, with what its caller knows of it.
type sale struct {
	Command
	answer  Result
	refunds *sale
	// credit is the entry that a refund names.
	credit Entry
	// ended is how a payment ended, and holdEnded how a hold did.
	ended     ending
	holdEnded HoldStatus
	// A payment's caller may have had no answer, have never learned how it settled, or have kept no record of it.
	unanswered, unsettled, unrecorded bool
}

func (s *sale) isPayment() bool { return s.Op == OpDeposit || s.Op == OpWithdraw || s.Op == OpTransfer }

// trade is the callers of a market.
type trade struct {
	market
	*rand.Rand
	ids   []string
	sales []*sale
	// tenants says that its callers are of several.
	tenants bool
}

func newTrade(t *testing.T, seed uint64) *trade {
	tr := &trade{market: newMarket(t), Rand: rand.New(rand.NewPCG(seed, 0))}
	for i := range 5 {
		tr.ids = append(tr.ids, tr.homes[i%3].name(i/3))
	}
	return tr
}

func (tr *trade) request(c Command) *sale {
	// Tenants take turns, and so use each key in turn. A capture is its hold's tenant's.
	if c.Op.Keyed() && tr.tenants && c.Hold == "" {
		c = by(tenants[len(tr.sales)%len(tenants)], c)
	}
	s := &sale{Command: c, answer: tr.call(c)}
	tr.sales = append(tr.sales, s)
	return s
}

// pick returns any applied request that fits, or nil.
func (tr *trade) pick(fits func(*sale) bool) *sale {
	for _, i := range tr.Perm(len(tr.sales)) {
		if s := tr.sales[i]; s.answer.Code == OK && fits(s) {
			return s
		}
	}
	return nil
}

func (tr *trade) anyBut(id string) string {
	others := slices.DeleteFunc(slices.Clone(tr.ids), func(other string) bool { return other == id })
	return others[tr.IntN(len(others))]
}

// step makes a request, carries a batch, or lets time pass.
func (tr *trade) step() {
	id, key, amount := tr.anyBut(""), fmt.Sprint("k", len(tr.sales)), 1+tr.Int64N(60)
	if tr.tenants {
		key = fmt.Sprint("k", len(tr.sales)/len(tenants))
	}
	switch n := tr.IntN(100); {
	case tr.account(id).Code == AccountNotFound:
		if n < 40 {
			tr.request(Command{Op: OpOpen, Account: id, Currency: []string{"", "", "", "KES"}[n%4]})
		}
	case n < 2:
		tr.request(nameCurrency("KES"))
	case n < 14:
		tr.request(deposit(id, key, 2*amount))
	case n < 22:
		tr.request(hold(id, key, amount, []int64{30, 3600}[n%2]))
	case n < 24:
		if h := tr.pick(func(s *sale) bool { return s.Op == OpHold }); h != nil {
			tr.call(by(h.Tenant, release(h.Account, h.Key)))
		}
	case n < 38:
		tr.request(setStatus(id, key, []AccountStatus{StatusOpen, StatusOpen, StatusFrozen}[n%3]))
	case n < 39:
		tr.request(setStatus(id, key, StatusClosed))
	case n < 42:
		tr.wait(20 * time.Second)
	case n < 60:
		from, to := tr.homes[cellgate.CellOf(id)], tr.homes[n%3]
		if batch := from.batch(to); batch != nil && n%4 == 0 {
			to.receive(from, batch) // Its acknowledgement is lost.
		} else {
			from.deliver(to)
		}
	case n < 68:
		tr.debit(withdraw(id, key, amount))
	default:
		tr.debit(transfer(id, key, tr.anyBut(id), amount))
	}
}

// debit makes a request with any of the terms that it can have.
func (tr *trade) debit(c Command) {
	c.Override = tr.IntN(2) == 0
	h := tr.pick(func(s *sale) bool { return s.Op == OpHold && s.Account == c.Account })
	if h != nil && tr.IntN(3) == 0 {
		c = by(h.Tenant, c)
		c.Key, c.Hold, c.Amount = fmt.Sprint("c", len(tr.sales)), h.Key, min(c.Amount, h.Amount)
	}
	var refunds *sale
	if c.Op == OpTransfer && tr.IntN(2) == 0 {
		refunds = tr.pick(func(s *sale) bool { return s.To == c.Account && tr.endingOf(s.Command).credit != 0 })
	}
	if refunds != nil {
		c.To, c.RefundOf, c.Amount = refunds.Account, tr.endingOf(refunds.Command).credit, min(c.Amount, refunds.Amount)
	}
	if c.Op == OpTransfer && tr.IntN(2) == 0 {
		c.Fee = Fee{tr.anyBut(c.To), 1 + tr.Int64N(c.Amount)}
	}
	s := tr.request(c)
	if refunds != nil {
		s.refunds, s.credit = refunds, tr.call(Command{Op: OpEntries, Account: c.Account, Before: c.RefundOf + 1, Limit: 1}).Entries[0]
	}
}

// end lets all settle, and notes how each request has ended.
func (tr *trade) end() {
	tr.settle()
	for _, s := range tr.sales {
		if s.isPayment() {
			s.ended = tr.endingOf(s.Command)
		} else if s.Op == OpHold {
			s.holdEnded = tr.call(Command{Op: OpHoldStatus, Tenant: s.Tenant, Account: s.Account, Key: s.Key}).Hold.Status
		}
	}
}
