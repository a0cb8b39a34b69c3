package wallet

import (
	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// open makes an empty account. The nonce has a record of its own, so that it is
// not written again with each balance.
func (m *Machine) open(c *Command) Result {
	t := &m.tables
	nonce := c.Key
	codeNonce := func(k *codec.Coder) { codec.String(k, &nonce) }
	a, exists := t.account(c.Account)
	if exists {
		if c.Key != "" && t.get(nonceKey(t.key, c.Account), codeNonce) && nonce == c.Key {
			return Result{Created: true}
		}
		return Result{Balance: a.balance, Version: a.version}
	}
	t.put(accountKey(t.key, c.Account), a.code)
	if c.Key != "" {
		t.put(nonceKey(t.key, c.Account), codeNonce)
	}
	return Result{Created: true}
}

// importOnce gives every attempt at an import the result of the first. Opening balances never
// change, so a later one differs only in finding the accounts that the first one opened.
func (m *Machine) importOnce(c *Command, at cellgate.Stamp) Result {
	t, r := &m.tables, m.importAccounts(c.Accounts, at)
	codeOpened := func(k *codec.Coder) { codec.Int(k, &r.Imported.Opened) }
	switch {
	case c.Key == "":
	case r.Imported.Opened == 0:
		t.get(importKey(t.key, c.Key), codeOpened)
		r.Imported.Existing -= r.Imported.Opened
	case !t.has(importKey(t.key, c.Key)):
		t.put(importKey(t.key, c.Key), codeOpened)
	}
	return r
}

func (m *Machine) importAccounts(accounts []Opening, at cellgate.Stamp) (r Result) {
	t := &m.tables
	for _, o := range accounts {
		a, exists := t.account(o.ID)
		if exists {
			if balance := m.openingBalance(o.ID, a); balance != o.Balance {
				r.Imported.Conflicts = append(r.Imported.Conflicts, Opening{o.ID, balance})
			} else {
				r.Imported.Existing++
			}
			continue
		}
		r.Imported.Opened++
		if o.Balance == 0 {
			t.put(accountKey(t.key, o.ID), a.code)
		} else {
			t.post(o.ID, a, line{Entry: Entry{Kind: KindOpening, Amount: o.Balance}}, at.UnixMicro)
		}
	}
	return r
}

func (m *Machine) openingBalance(id string, a account) int64 {
	if a.version > 0 {
		if first := m.tables.line(id, 1); first.Kind == KindOpening {
			return first.Amount
		}
	}
	return 0
}

func requestOf(c *Command) request {
	switch c.Op {
	case OpDeposit:
		return request{kind: KindDeposit, amount: c.Amount}
	case OpWithdraw:
		return request{kind: KindWithdrawal, amount: -c.Amount}
	}
	return request{kind: KindTransferOut, amount: -c.Amount, to: c.To}
}

// move runs a deposit, a withdrawal or a transfer, once for each key.
func (m *Machine) move(c *Command, at cellgate.Stamp) Result {
	t := &m.tables
	req := requestOf(c)
	if r := m.recorded(c); r.Code != KeyUnused {
		return r
	}
	a, exists := t.account(c.Account)
	if !exists {
		return Result{Code: AccountNotFound}
	}
	code := m.afford(c.Account, a, req.amount)
	if c.IfVersion != nil && *c.IfVersion != a.version {
		code = PreconditionFailed
	}
	if code != OK {
		t.putOutcome(c.Account, c.Key, outcome{decline: code, request: req})
		return Result{Code: code}
	}
	l := line{Entry: Entry{Kind: req.kind, Amount: req.amount, Key: c.Key, Counterparty: req.to}}
	if c.Op == OpTransfer && cellgate.CellOf(c.To) != m.id {
		if m.outbox.full(cellgate.CellOf(c.To)) {
			return Result{Code: Overloaded}
		}
		l.message = at.Mark
	}
	entry := t.post(c.Account, a, l, at.UnixMicro)
	t.putOutcome(c.Account, c.Key, outcome{version: entry.Version})
	if c.Op == OpTransfer {
		m.send(message{id: l.message, from: c.Account, to: c.To, key: c.Key, amount: c.Amount}, at)
	}
	return Result{Entry: entry}
}

// recorded returns the first result of a write's key again.
func (m *Machine) recorded(c *Command) Result {
	o, used := m.tables.outcome(c.Account, c.Key)
	if !used {
		return Result{Code: KeyUnused}
	}
	if o.decline == KeyCancelled {
		return Result{Code: KeyCancelled}
	}
	r := Result{Code: o.decline, Replayed: true}
	if o.version != 0 {
		r.Entry = m.tables.line(c.Account, o.version).Entry
		o.request = request{r.Entry.Kind, r.Entry.Amount, r.Entry.Counterparty}
	}
	if o.request != requestOf(c) {
		return Result{Code: KeyReused}
	}
	return r
}

// cancel gives a key's result, and first takes the key if it has none. The log
// orders it with every write of that key, so one that comes later finds the key
// taken. It needs no account, since one could be opened before such a write came.
func (m *Machine) cancel(c *Command) Result {
	if r := m.keyStatus(c); r.Code != KeyUnused {
		return r
	}
	m.tables.putOutcome(c.Account, c.Key, outcome{decline: KeyCancelled})
	return Result{Recorded: KeyCancelled}
}

// afford says whether amount may be added to an account. Unsettled debits count
// toward the limit, so that their return always fits.
func (m *Machine) afford(id string, a account, amount int64) Code {
	switch {
	case a.balance+amount < 0:
		return InsufficientFunds
	case amount > 0 && !m.outbox.owesAtMost(&m.tables, id, MaxBalance-a.balance-amount):
		return BalanceLimit
	}
	return OK
}
