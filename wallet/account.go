package wallet

import (
	"cmp"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/codec"
)

// account is all that most requests need to know of one, or of a pocket.
type account struct {
	// These repeat the newest entry's figures.
	balance   int64
	version   uint64
	unixMicro int64

	// currency is empty for the default one.
	currency string
	// held is the sum of the account's row in tableHolds, and of paying.
	held   int64
	status AccountStatus
	// statusChanges counts those that were applied, and so puts them in order.
	statusChanges uint64
	// lastReturned is the highest version in the account's rows of tableReturn, or of a debit in tableDoubt.
	lastReturned uint64
	// inDoubt is the sum of its transfers in doubt.
	inDoubt int64
	falls   falls
	// paying is the part of held that its polls have outside open holds, and promised the sum of its promises.
	paying, promised int64

	policy Policy
	// policyChanges is like statusChanges.
	policyChanges uint64
	// mayOwe says that it has had credit or a forced debit, and so may have less than it holds.
	mayOwe bool
}

func (a *account) codeHead(k *codec.Coder) {
	codec.Int(k, &a.balance)
	codec.Uint(k, &a.version)
}

func (a *account) code(k *codec.Coder) { a.codeThen(k, false) }

// codeThen writes all the optional parts if more follows.
func (a *account) codeThen(k *codec.Coder, more bool) {
	// Each optional part is present if a later one is.
	ruled := more || a.policyChanges != 0 || a.mayOwe
	polling := a.paying != 0 || a.promised != 0 || ruled
	fallen := a.falls != "" || polling
	doubting := a.inDoubt != 0 || fallen
	a.codeHead(k)
	codec.Int(k, &a.unixMicro)
	if !k.More(a.currency != "" || a.held != 0 || a.status != StatusOpen || a.statusChanges != 0 || a.lastReturned != 0 || doubting) {
		return
	}
	codec.String(k, &a.currency)
	codec.Int(k, &a.held)
	codec.Uint(k, &a.status)
	codec.Uint(k, &a.statusChanges)
	codec.Uint(k, &a.lastReturned)
	if k.More(doubting) {
		codec.Int(k, &a.inDoubt)
	}
	if k.More(fallen) {
		codec.String(k, (*string)(&a.falls))
	}
	if k.More(polling) {
		codec.Int(k, &a.paying)
		codec.Int(k, &a.promised)
	}
	if k.More(ruled) {
		a.policy.code(k)
		codec.Uint(k, &a.policyChanges)
		codec.Bool(k, &a.mayOwe)
	}
}

func (t *tables) account(id string) (a account, ok bool) {
	ok = t.Get(accountKey(t.Key, id), a.code)
	return a, ok
}

func (t *tables) putAccount(id string, a *account) { t.Put(accountKey(t.Key, id), a.code) }

// shown describes the ledger with a name, given the default currency.
func (a *account) shown(id, currency string) Ledger {
	return Ledger{Pocket: pocketOf(id), Balance: a.balance, Version: a.version, Held: a.held, Status: a.status, Currency: cmp.Or(a.currency, currency), Policy: a.policy}
}

// open makes an empty account. The nonce has a record of its own, so that it is
// not written again with each balance.
func (m *Machine) open(c *Command, at cellgate.Stamp) Result {
	t := &m.tables
	nonce := c.Key
	codeNonce := func(k *codec.Coder) { codec.String(k, &nonce) }
	a, exists := t.account(c.Account)
	if exists {
		if c.Currency != "" && c.Currency != m.resolve(a.currency) {
			return Result{Code: CurrencyMismatch}
		}
		if c.Key != "" && t.Get(nonceKey(t.Key, c.Account), codeNonce) && nonce == c.Key {
			first := account{currency: a.currency}
			if c.Pocket != "" { // It may have been frozen from the start.
				first.status = a.status
			}
			return first.created(c.Account, m.currency)
		}
		now, _ := t.holdings(c.Account, at)
		return Result{Ledger: now.account.shown(c.Account, m.currency)}
	}
	a.currency = c.Currency
	if c.Pocket != "" {
		if code := t.addPocket(c.Account, &a); code != OK {
			return Result{Code: code}
		}
	}
	t.putAccount(c.Account, &a)
	if c.Key != "" {
		t.Put(nonceKey(t.Key, c.Account), codeNonce)
	}
	return a.created(c.Account, m.currency)
}

func (a *account) created(id, currency string) Result {
	return Result{Created: true, Ledger: a.shown(id, currency)}
}

// afford says whether an account has room for a credit. Unsettled debits and promises count toward the limit, so that their money always fits.
func (m *Machine) afford(id string, a *account, amount int64) Code {
	if m.outbox.Owed(id) > MaxBalance-a.balance-a.inDoubt-a.promised-amount {
		return BalanceLimit
	}
	return OK
}
