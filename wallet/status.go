package wallet

import "github.com/ferrowise/cellgate"

// allows says whether an account of this status takes a write or an arriving transfer.
func (s AccountStatus) allows(evenIfFrozen bool) Code {
	switch {
	case s == StatusClosed:
		return AccountClosed
	case s == StatusFrozen && !evenIfFrozen:
		return AccountFrozen
	}
	return OK
}

// setStatus changes the status of an account that is not closed. A return is never
// refused, so an account cannot close while any money of its own may come back.
func (m *Machine) setStatus(c *Command, a *account, at cellgate.Stamp) Result {
	t := &m.tables
	// With no balance there is no open hold.
	switch {
	case c.Status != StatusClosed:
	case a.balance != 0 || a.inDoubt != 0 || a.promised != 0:
		return Result{Code: AccountNotEmpty}
	case m.outbox.Owed(c.Account) == 0:
	case m.surelyOwes(c.Account, a, at):
		return Result{Code: AccountNotEmpty}
	default:
		return Result{Code: Settling}
	}
	a.status = c.Status
	a.statusChanges++
	t.putAccount(c.Account, a)
	o := outcome{request: requestOf(c), unixMicro: at.UnixMicro, caller: c.Caller, currency: a.currency, account: *a}
	o.account.currency = m.resolve(a.currency)
	t.putOutcome(c, &o)
	return t.firstResult(c, &o)
}
