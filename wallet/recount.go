package wallet

import (
	"errors"

	"github.com/ferrowise/cellgate/kv"
)

var _ kv.Recounter = versions{}

// Recount works an account out from its other rows, all of whose figures it only repeats.
func (versions) Recount(state kv.Reader, counter []byte) ([]byte, error) {
	var t tables
	var a account
	t.Reading(state)
	id := string(counter[1:])
	scan := func(of table, visit func(key, value []byte)) {
		t.Scan(rowsKey(nil, of, id), append(nameKey(nil, of, id), 1), visit)
	}

	var before Entry // What the entries so far, from the newest down, start from.
	whole := true
	var forced bool
	scan(tableLedger, func(key, value []byte) {
		l := t.scannedLine(key, value)
		if a.version == 0 {
			a, before = account{balance: l.Balance, version: l.Version, unixMicro: l.UnixMicro, currency: l.currency}, l.Entry
		}
		if l.UnixMicro > before.UnixMicro {
			a.falls = fallAt(l.Version+1) + a.falls
		}
		before.UnixMicro, forced = l.UnixMicro, forced || l.Force
		whole = whole && l.Version == before.Version && l.Balance == before.Balance
		before.Version, before.Balance, a.lastReturned = l.Version-1, l.Balance-l.Amount, max(a.lastReturned, l.debit)
	})
	a.mayOwe = forced
	owner, pocket := SplitLedger(id)
	t.Scan(rowsKey(nil, tableKey, owner), append(nameKey(nil, tableKey, owner), 1), func(key, value []byte) {
		var o outcome
		if t.Decode(key, value, o.code) && o.applied(kindStatus) && o.account.statusChanges > a.statusChanges {
			a.status, a.statusChanges = o.account.status, o.account.statusChanges
		}
		if o.applied(kindPolicy) && o.request.pocket == pocket && o.account.policyChanges > a.policyChanges {
			a.policy, a.policyChanges, a.mayOwe = o.account.policy, o.account.policyChanges, a.mayOwe || o.account.mayOwe
		}
	})
	var open openHolds
	t.Get(holdsKey(t.Key, id), open.code)
	for _, h := range open {
		a.held += h.rest()
	}
	scan(tablePoll, func(key, value []byte) {
		var v poll
		if t.Decode(key, value, v.code) && open.index(v.hold) < 0 {
			a.held, a.paying = a.held+v.amount, a.paying+v.amount
		}
	})
	scan(tablePromise, func(key, value []byte) {
		var p promise
		t.Decode(key, value, p.code)
		a.promised += p.credit.amount
	})
	var doubted []string
	scan(tableDoubt, func(key, _ []byte) { doubted = append(doubted, string(key[len(counter)+1:])) })
	for _, key := range doubted {
		debit := t.debitUnder(id, key)
		a.lastReturned = max(a.lastReturned, debit.Version)
		if d, _ := t.doubt(id, key); d.deadline != 0 {
			a.inDoubt -= debit.Amount
		}
	}
	if t.Err() == nil && (!whole || before.Version != 0 || before.Balance != 0) {
		return nil, errors.New("its ledger does not add up")
	}
	return t.Encode(a.code), t.Err()
}
