package wallet

import (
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
			h, _ := t.holdings(id, at)
			all, others = append(all, h), append(others, otherLedger{pocketOf(id), h.account.version})
		}
	}
	if c.Status == StatusClosed {
		if code := m.allClosable(all, at); code != OK {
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

// allClosable prefers a decline, which is sure, to a refusal.
func (m *Machine) allClosable(all []holdings, at cellgate.Stamp) (worst Code) {
	for _, h := range all {
		if code := m.closable(h.id, &h.account, at); code != OK && worst != AccountNotEmpty {
			worst = code
		}
	}
	return worst
}

// closable says whether a ledger is empty. A return is never refused, so it is not while any money of its own may come back.
func (m *Machine) closable(id string, a *account, at cellgate.Stamp) Code {
	switch {
	case a.balance != 0 || a.held != 0 || a.inDoubt != 0 || a.promised != 0:
		return AccountNotEmpty
	case m.outbox.Owed(id) == 0:
		return OK
	case m.surelyOwes(id, a, at):
		return AccountNotEmpty
	}
	return Settling
}

// recordChange records a change of status or policy under its key, with the account as it left it.
func (m *Machine) recordChange(c *Command, a *account, others []otherLedger, at cellgate.Stamp) Result {
	o := outcome{request: requestOf(c), unixMicro: at.UnixMicro, caller: c.Caller, currency: a.currency, account: *a, others: others}
	o.account.currency = m.resolve(a.currency)
	m.tables.putOutcome(c, &o)
	return m.tables.firstResult(c, &o)
}
