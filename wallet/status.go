package wallet

import (
	"slices"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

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

// otherLedger says where one of an account's ledgers stood when a request to another changed their status.
type otherLedger struct {
	pocket  string
	version uint64
}

func codeOtherLedger(k *codec.Coder, o *otherLedger) {
	codec.String(k, &o.pocket)
	codec.Uint(k, &o.version)
}

// setStatus changes the status of an account that is not closed, in all its ledgers.
func (m *Machine) setStatus(c *Command, own *holdings, at cellgate.Stamp) Result {
	t, all := &m.tables, []holdings{*own}
	var others []otherLedger
	for _, id := range t.ledgers(ownerOf(own.id)) {
		if id != own.id {
			a, _ := t.account(id)
			all, others = append(all, holdings{id: id, account: a}), append(others, otherLedger{pocketOf(id), a.version})
		}
	}
	if c.Status == StatusClosed {
		if code := m.closable(all, at); code != OK {
			return Result{Code: code}
		}
	}
	for i := range all {
		h := &all[i]
		h.account.status = c.Status
		h.account.statusChanges++
		t.putAccount(h.id, &h.account)
	}
	return m.recordChange(c, &all[0].account, others, at)
}

// closable says whether some ledgers are all empty, and ends their holds that have expired. A return is never refused, so
// a ledger is not empty while any money of its own may come back. It prefers a decline, which is sure, to a refusal.
func (m *Machine) closable(all []holdings, at cellgate.Stamp) (code Code) {
	t := &m.tables
	if slices.ContainsFunc(all, func(h holdings) bool {
		return h.account.balance != 0 || h.account.inDoubt != 0 || h.account.promised != 0
	}) {
		return AccountNotEmpty
	}
	left := closeSearch
	for i := range all {
		h := &all[i]
		if t.entryIsFull() {
			return Overloaded
		} else if h.account.held != 0 {
			*h, _ = t.holdings(h.id, at)
		}
		switch owed := m.outbox.Owed(h.id); {
		case h.account.held != 0, owed != 0 && m.surelyOwes(h, owed, &left, at):
			return AccountNotEmpty
		case owed != 0:
			code = Settling
		}
	}
	return code
}

// recordChange records a change of status or policy under its key, with the account as it left it.
func (m *Machine) recordChange(c *Command, a *account, others []otherLedger, at cellgate.Stamp) Result {
	o := outcome{request: requestOf(c), unixMicro: at.UnixMicro, caller: c.Caller, currency: a.currency, account: *a, others: others}
	o.account.currency = m.resolve(a.currency)
	m.tables.putOutcome(c, &o)
	return m.tables.firstResult(c, &o)
}
