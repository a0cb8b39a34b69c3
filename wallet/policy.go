package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// Policy is what one ledger may spend.
type Policy struct {
	// CreditLimit is how far below zero its own debits and holds may take what is available.
	CreditLimit int64
	// DailyLimit, if Limited, bounds its open holds and the debits of the last 24 hours, together.
	DailyLimit int64
	Limited    bool
}

func (p *Policy) code(k *codec.Coder) {
	codec.Int(k, &p.CreditLimit)
	codec.Int(k, &p.DailyLimit)
	codec.Bool(k, &p.Limited)
}

// PolicyChange replaces the parts of a Policy that it sets. So whoever may set only one cannot undo the other.
type PolicyChange struct {
	Policy
	SetsCredit, SetsDaily bool
}

func (c *PolicyChange) code(k *codec.Coder) {
	c.Policy.code(k)
	codec.Bool(k, &c.SetsCredit)
	codec.Bool(k, &c.SetsDaily)
}

func (c *PolicyChange) applyTo(p Policy) Policy {
	if c.SetsCredit {
		p.CreditLimit = c.CreditLimit
	}
	if c.SetsDaily {
		p.DailyLimit, p.Limited = c.DailyLimit, c.Limited
	}
	return p
}

func (c *PolicyChange) validate() error {
	return cmp.Or(
		field("credit_limit or daily_limit", unless(c.SetsCredit || c.SetsDaily, errRequired)),
		field("credit_limit", unless(c.CreditLimit >= 0 && c.CreditLimit <= MaxAmount, errPolicyLimit)),
		field("daily_limit", unless(c.DailyLimit >= 0 && c.DailyLimit <= MaxAmount, errPolicyLimit)))
}

func (m *Machine) setPolicy(c *Command, a *account, at cellgate.Stamp) Result {
	t, next := &m.tables, c.Policy.applyTo(a.policy)
	if next.Limited && !a.policy.Limited && !t.countEarlierDebits(c.Account, a, at) {
		return Result{Code: TooManyEntries}
	}
	a.policy, a.policyChanges = next, a.policyChanges+1
	a.mayOwe = a.mayOwe || next.CreditLimit > 0
	t.putAccount(c.Account, a)
	return m.recordChange(c, a, nil, at)
}

// mayDebit says whether a ledger may part with an amount, or hold it. It is the one check of every debit that can be declined.
func (m *Machine) mayDebit(id string, a *account, amount int64, at cellgate.Stamp) Code {
	if amount > a.balance-a.held+a.policy.CreditLimit {
		return InsufficientFunds
	}
	if a.policy.Limited && !m.tables.withinDay(id, a, a.policy.DailyLimit-a.held-amount, at) {
		return LimitExceeded
	}
	return OK
}

// judgeDebit is mayDebit for a command that may capture a hold, whose index it returns, or be forced. A hold is a promise:
// it was judged when it was made, so no later policy or forced debit can keep it from being captured.
func (m *Machine) judgeDebit(c *Command, h *holdings, amount int64, at cellgate.Stamp) (captured int, _ Code) {
	switch a := &h.account; {
	case c.Hold != "":
		return m.tables.capturable(c, h, amount)
	case !c.Force:
		return 0, m.mayDebit(h.id, a, amount, at)
	case a.balance-a.held-amount < -MaxBalance:
		return 0, BalanceLimit
	}
	return 0, OK
}
