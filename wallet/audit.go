package wallet

import (
	"cmp"
	"maps"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/kv"
	"github.com/ferrowise/cellgate/outbox"
)

// Audit is AuditIn for the regions that cellgate.RegionsOf finds.
func Audit(id cellgate.Cell, state kv.Reader) (Totals, error) {
	regions, err := cellgate.RegionsOf(state)
	if err != nil {
		return Totals{}, err
	}
	return AuditIn(regions, id, state)
}

// AuditIn reads the whole of a cell's state, which must not change meanwhile. It adds up the money, and
// checks that accounts, ledgers, idempotency keys, holds and the outbox agree, and that
// each entry was allowed. An error means that the state could not be read.
func AuditIn(regions cellgate.Regions, id cellgate.Cell, state kv.Reader) (Totals, error) {
	return newAuditor(regions, id, state).readAll(state)
}

func newAuditor(regions cellgate.Regions, id cellgate.Cell, state kv.Reader) *auditor {
	a := &auditor{
		Totals: Totals{Cell: id, Currencies: map[string]*CurrencyTotals{},
			Sent: map[cellgate.Cell]*Outflow{}, Received: map[cellgate.Cell]*Inflow{}},
		regions:  regions,
		accounts: map[string]account{},
		outbox:   map[outbox.ID]message{},
		awaited:  map[match]bool{},
		statuses: map[string][]account{},
		policies: map[string][]account{},
		days:     map[string]*countedDay{},
	}
	a.tables.Reading(state)
	return a
}

func (a *auditor) readAll(state kv.Reader) (Totals, error) {
	a.readAccountsAndKeys()
	a.checkStatuses()
	a.readHolds(state)
	a.checkPolicies()
	a.checkPockets()
	a.readDays()
	a.readDoubts()
	a.readPolls()
	a.readBackfills()
	a.readHistory()
	a.finish()
	a.shortenLists()
	return a.Totals, a.err()
}

func (a *auditor) readAccountsAndKeys() {
	t := &a.tables
	n := t.naming()
	a.DefaultCurrency = n.currency
	if n.proposed == "" {
		a.Notices = n.notices.Mark()
	}
	t.ScanTable(tableAccount, a.account)
	outbox.Audit(outboxConfig(a.regions), &t.State, a)
	t.ScanTable(tableKey, a.outcome)
	for _, changes := range a.statuses {
		slices.SortFunc(changes, func(x, y account) int { return cmp.Compare(x.statusChanges, y.statusChanges) })
	}
	for _, changes := range a.policies {
		slices.SortFunc(changes, func(x, y account) int { return cmp.Compare(x.policyChanges, y.policyChanges) })
	}
}

func (a *auditor) readHistory() {
	a.tables.ScanTable(tableHoldEnd, a.holdEnd)
	a.readPayments()
	a.readReferences()
	a.readLedgers()
}

func (a *auditor) err() error {
	if a.older != nil {
		return cmp.Or(a.tables.Err(), a.older.Err(), a.recent.Err())
	}
	return a.tables.Err()
}

type auditor struct {
	Totals
	regions cellgate.Regions
	tables  tables
	// older is set if scans see only some append-only rows, and looks the others up; see audit_since.go.
	older *tables
	// recent is like older, and does not wait for cold history.
	recent tables
	// accounts and outbox hold the records that no entry has explained yet.
	accounts map[string]account
	outbox   map[outbox.ID]message
	// statuses has a ledger as each change of its status left it, and policies likewise.
	statuses, policies map[string][]account
	// pockets matches their rows with the lists of them, and days has what each daily limit has counted.
	pockets match
	days    map[string]*countedDay
	// awaited has the entry that follows each of those, until it is read. It must not lie before a checkpoint.
	awaited map[match]bool
	// Each of these compares two tables that should tell of the same things.
	keys, returns, refunds, holds, captures, timers, runs, references, payments, moves match
}

// match compares two sets of any size. It rises with a hash of each member of
// one and falls with each of the other, to end at zero if they are equal.
type match uint64

func member(id, key string, numbers ...uint64) match {
	hash := hashPair(xxhash.Sum64String(id), xxhash.Sum64String(key))
	for _, n := range numbers {
		hash = hashPair(hash, n)
	}
	return match(hash)
}

func (a *auditor) account(key, value []byte) {
	var acct account
	a.tables.Decode(key, value, acct.code)
	id := string(key[1:])
	sums := Sums{Accounts: 1, Balances: MoneyOf(acct.balance), OnHold: MoneyOf(acct.held)}
	if owner, pocket := SplitLedger(id); pocket != "" {
		sums.Accounts = 0
		a.pocket(owner, pocket, &acct)
	}
	slot(a.Currencies, acct.currency).add(sums)
	if acct != (account{}) {
		a.accounts[id] = acct
	}
	switch {
	case cellOf(a.regions, id) != a.Cell:
		a.Problem("account %q belongs to cell %d", id, cellOf(a.regions, id))
	case acct.held > acct.balance && !acct.mayOwe:
		a.Problem("account %q holds more than its balance", id)
	case acct.status == StatusClosed && (acct.balance != 0 || acct.held != 0):
		a.Problem("account %q is closed with money in it", id)
	}
}

// Problem implements outbox.Auditor.
func (a *auditor) Problem(format string, args ...any) { a.Problems.add(format, args...) }

// Unsettled implements outbox.Auditor.
func (a *auditor) Unsettled(id outbox.ID, to cellgate.Cell, payload []byte) {
	var m message
	a.tables.Parse(payload, m.code)
	if !m.carriesMoney() {
		return
	}
	m.appeal, m.watched = appeal{}, false // Its debit says nothing of those.
	a.outbox[id] = m
	q := slot(a.Sent, to).queue(id.Lane())
	q.Unsettled = append(q.Unsettled, Unsettled{id, m.amount, m.currency})
	if a.accounts[m.from].status == StatusClosed {
		a.Problem("account %q is closed with message %v pending", m.from, id)
	}
}

// Handled implements outbox.Auditor.
func (a *auditor) Handled(from cellgate.Cell, last outbox.ID) {
	slot(a.Received, from).noteHandled(last)
}

// Rejected implements outbox.Auditor.
func (a *auditor) Rejected(from cellgate.Cell, reason []byte) {
	var r rejection
	a.tables.Decode([]byte{tableRejected, byte(from)}, reason, r.code)
	if r.amount == 0 {
		return
	}
	slot(a.Received, from).Rejected.note(r.amount)
	slot(a.Currencies, r.currency).Returning.note(r.amount)
}

func (a *auditor) outcome(key, value []byte) {
	var o outcome
	a.tables.Decode(key, value, o.code)
	owner, name := splitKey(key)
	id := LedgerName(string(owner), o.request.pocket)
	switch {
	case o.version != 0:
		a.keys -= member(id, string(name), o.version)
	case o.applied(kindHold):
		a.holds += member(id, string(name), uint64(o.request.amount))
	case o.applied(kindAdjust):
		a.holds += member(id, o.request.Hold, uint64(o.adjustment.now.Amount)) - member(id, o.request.Hold, uint64(o.adjustment.was))
	case o.isPayment():
		a.notePayment(id, string(name), &o)
	case o.applied(kindStatus):
		a.noteChange(a.statuses, id, o.account)
		for _, other := range o.others {
			a.noteChange(a.statuses, sibling(id, other.pocket), account{version: other.version, status: o.account.status, statusChanges: o.account.statusChanges})
		}
	case o.applied(kindPolicy):
		a.noteChange(a.policies, id, o.account)
	}
	if o.returned {
		a.returns -= member(id, string(name))
	}
}

func (a *auditor) noteChange(changes map[string][]account, id string, left account) {
	changes[id] = append(changes[id], left)
	a.awaited[member(id, "", left.version+1)] = true
}

// checkStatuses checks that each account's changes lead to its status.
func (a *auditor) checkStatuses() {
	for id, acct := range a.accounts {
		if (acct.statusChanges != 0 || acct.status != StatusOpen) && a.statuses[id] == nil {
			a.statuses[id] = []account{}
		}
	}
	for _, id := range slices.Sorted(maps.Keys(a.statuses)) {
		last, sound := account{}, true
		for _, next := range a.changesOfStatus(id) {
			sound = sound && next.statusChanges == last.statusChanges+1 && next.version >= last.version && last.status != StatusClosed
			last = next
		}
		if now := a.accounts[id]; !sound || now.status != last.status || now.statusChanges != last.statusChanges {
			a.Problem("the changes of status of account %q do not lead to its status", id)
		}
	}
}

func (a *auditor) finish() {
	for _, id := range slices.Sorted(maps.Keys(a.accounts)) {
		if acct := a.accounts[id]; a.older != nil {
			a.runs -= standing(id, acct)
		} else if acct.version != 0 || acct.balance != 0 {
			a.Problem("account %q has no ledger", id)
		}
	}
	for _, id := range slices.SortedFunc(maps.Keys(a.outbox), outbox.ID.Compare) {
		a.Problem("message %v has no debit", id)
	}
	for _, pair := range []struct {
		match
		problem string
	}{
		{a.runs, "the ledgers do not lead from nothing to the accounts"},
		{a.keys, "the idempotency keys do not match the ledgers"},
		{a.returns, "the records of returns do not match the ledgers"},
		{a.refunds, "the totals of refunds do not match the ledgers"},
		{a.holds, "not every hold is either open or ended once"},
		{a.captures, "the captured holds do not match the ledgers"},
		{a.payments, "the payments to several payees do not match the ledgers"},
		{a.moves, "the two sides of moves do not match"},
		{a.references, "the index of references does not match the ledgers"},
		{a.timers, "the timers do not match the open holds"},
	} {
		if pair.match != 0 {
			a.Problem("%s", pair.problem)
		}
	}
	// A transfer within the cell is rejected and returned in one step, so the
	// return is the only record of both.
	if out := a.Sent[a.Cell]; out != nil {
		slot(a.Received, a.Cell).Rejected = out.Returned
	}
	for _, c := range a.Currencies {
		a.add(c.Sums)
	}
}
