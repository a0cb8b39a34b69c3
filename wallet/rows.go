package wallet

import (
	"slices"
	"time"

	"github.com/ferrowise/cellgate"
	"github.com/ferrowise/cellgate/outbox"
)

var (
	entryColumns = []string{"account", "version", "kind", "amount", "balance", "key", "counterparty", "time",
		"currency", "reference", "reason", "hold", "override", "fee_to", "fee_amount", "fee_of", "refund_of"}
	// laterColumns end a table, so that its other columns are where they have always been.
	laterColumns = []string{"tenant", "caller", "leg", "counterparty_pocket", "force", "partial", "to_amount"}
	// policyColumns has noLimit for a daily limit that is not set.
	policyColumns = []string{"credit_limit", "daily_limit"}

	fullActivity = cellgate.Table{Name: "activity-full", Columns: slices.Concat(entryColumns, []string{"hold_amount", "hold_seconds", "status_change"}, laterColumns, []string{"pocket"}, policyColumns),
		Row: activityRow, Omits: activityOmits, NewestFirst: true, AppendOnly: true}
	fullEntries  = cellgate.Table{Name: "entries-full", Columns: slices.Concat(entryColumns, laterColumns), Row: ofAccounts(entryRow), Prefix: string(tableLedger), NewestFirst: true, AppendOnly: true}
	fullAccounts = cellgate.Table{Name: "accounts-full", Columns: slices.Concat([]string{"account", "balance", "version", "currency", "status", "held", "available", "spendable"}, policyColumns),
		Row: ofAccounts(accountRow), Prefix: string(tableAccount)}
)

const noLimit int64 = -1

func (p *Policy) row() []any {
	if !p.Limited {
		return []any{p.CreditLimit, noLimit}
	}
	return []any{p.CreditLimit, p.DailyLimit}
}

// Tables shows the state as rows. The first, which gives the events and which `cell lost` lists, has the writes that make no entry too.
// A row cannot know the default currency's name, and leaves it empty.
var Tables = []cellgate.Table{
	fullActivity, withoutPockets(fullActivity, "activity"),
	through(fullEntries, "entries", "time"), fullEntries,
	through(fullAccounts, "accounts", "version"), fullAccounts,
	{Name: "in-flight", Columns: []string{"account", "key", "counterparty", "amount", "currency", "reference", "fee_to", "fee_amount", "fee_of", "tenant", "caller", "leg", "pocket", "counterparty_pocket"},
		Row: flightRow, Prefix: string(tableOutbox), InFlight: true},
	ofPockets(fullEntries, "pocket-entries", entryRow), ofPockets(fullAccounts, "pockets", accountRow),
}

type rowFunc = func(key, value []byte) ([]any, error)

func pocketInKey(key []byte) string {
	id, _ := splitKey(key)
	return pocketOf(string(id))
}

// ofAccounts leaves out pockets, which a reader who knows only accounts would mistake for them.
func ofAccounts(row rowFunc) rowFunc {
	return func(key, value []byte) ([]any, error) {
		if pocketInKey(key) != "" {
			return nil, nil
		}
		return row(key, value)
	}
}

// withoutPockets is like ofAccounts, for a table that has the column pocket.
func withoutPockets(t cellgate.Table, name string) cellgate.Table {
	row, pocket := t.Row, slices.Index(t.Columns, "pocket")
	t.Name, t.Row = name, func(key, value []byte) ([]any, error) {
		values, err := row(key, value)
		if values == nil || values[pocket] != "" {
			return nil, err
		}
		return values, err
	}
	return t
}

// ofPockets makes a table of the rows that ofAccounts leaves out, each with its pocket after its account.
func ofPockets(t cellgate.Table, name string, row rowFunc) cellgate.Table {
	t.Name, t.Columns = name, slices.Insert(slices.Clone(t.Columns), 1, "pocket")
	t.Row = func(key, value []byte) ([]any, error) {
		values, err := row(key, value)
		pocket := pocketInKey(key)
		if values == nil || pocket == "" {
			return nil, err
		}
		return slices.Insert(values, 1, any(pocket)), err
	}
	return t
}

// through makes a table of another's first columns.
func through(full cellgate.Table, name, lastColumn string) cellgate.Table {
	t, n := full, slices.Index(full.Columns, lastColumn)+1
	t.Name, t.Columns = name, full.Columns[:n:n]
	t.Row = func(key, value []byte) ([]any, error) {
		row, err := full.Row(key, value)
		return row[:min(n, len(row))], err
	}
	return t
}

func entryRow(key, value []byte) ([]any, error) {
	if key[0] != tableLedger {
		return nil, nil
	}
	var t tables
	l := t.scannedLine(key, value)
	return l.row(key, l.Kind.String()), t.Err()
}

// row gives the values of entryColumns, then any more, and then those of laterColumns.
func (l *line) row(key []byte, kind string, more ...any) []any {
	var reason string
	if l.Reason != OK {
		reason = l.Reason.String()
	}
	counterparty, theirPocket := SplitLedger(l.Counterparty)
	id, _ := splitKey(key)
	stored, leg := SplitLeg(l.Key)
	tenant, ownKey := cellgate.SplitKey(stored)
	_, hold := cellgate.SplitKey(l.Hold)
	row := append(make([]any, 0, len(entryColumns)+len(more)+len(laterColumns)+1+len(policyColumns)),
		ownerOf(string(id)), int64(l.Version), kind, l.Amount, l.Balance, ownKey, counterparty, time.UnixMicro(l.UnixMicro).UTC(),
		l.currency, l.Reference, reason, hold, int64(flagIf(l.Override, 1)), l.Fee.To, l.Fee.Amount, int64(l.FeeOf), int64(l.RefundOf))
	return append(append(row, more...), tenant, l.Caller, int64(leg), theirPocket, int64(flagIf(l.Force, 1)), int64(flagIf(l.Partial, 1)), l.ToAmount)
}

// activityRow shows an entry, the making, adjusting or end of a hold, the beginning or the failure of a poll, a resending, or a change of status or policy. Only an entry has an amount.
func activityRow(key, value []byte) (row []any, err error) {
	var t tables
	_, name := splitKey(key)
	pocket, limits := pocketInKey(key), []any{int64(0), int64(0)}
	switch key[0] {
	case tableLedger:
		l := t.scannedLine(key, value)
		row = l.row(key, l.Kind.String(), int64(0), int64(0), int64(0))
	case tableKey:
		var o outcome
		t.Decode(key, value, o.code)
		l := line{Entry: Entry{Key: string(name), Caller: o.caller, UnixMicro: o.unixMicro, Terms: o.request.Terms}, currency: o.currency}
		pocket = o.request.pocket
		switch {
		case o.applied(kindHold):
			row = l.row(key, "hold_open", o.request.amount, o.request.seconds, int64(0))
		case o.applied(kindAll):
			row = l.row(key, "payment_pending", o.request.amount, int64(0), int64(0))
		case o.applied(kindAdjust):
			l.Reference = o.adjustment.now.Reference
			row = l.row(key, "hold_adjusted", o.adjustment.now.Amount, o.adjustment.now.SecondsLeft, int64(0))
		case o.applied(kindStatus):
			row, pocket = l.row(key, "account_"+o.request.status.String(), int64(0), int64(0), int64(o.account.statusChanges)), ""
		case o.applied(kindPolicy):
			row, limits = l.row(key, "policy_set", int64(0), int64(0), int64(o.account.policyChanges)), o.account.policy.row()
		}
	case tableDecision:
		var d decision
		if t.Decode(key, value, d.code) && d.failure != OK {
			l := line{Entry: Entry{Key: string(name), Reason: d.failure, Caller: d.caller, UnixMicro: d.unixMicro, Terms: Terms{Reference: d.reference}}, currency: d.currency}
			row = l.row(key, "payment_failed", d.amount, int64(0), int64(0))
		}
	case tableResent:
		var r resending
		t.Decode(key, value, r.code)
		l := line{Entry: Entry{Key: r.key, Counterparty: r.to, UnixMicro: r.unixMicro}, currency: r.currency}
		row = l.row(key, "transfer_resent", int64(0), int64(0), int64(0))
	case tableHoldEnd:
		var e holdEnd
		t.Decode(key, value, e.code)
		l := line{Entry: Entry{Key: string(name), UnixMicro: e.unixMicro, Terms: Terms{Reference: e.reference}}, currency: e.currency}
		row = l.row(key, "hold_"+e.status.String(), e.amount, int64(0), int64(0))
	}
	if row == nil {
		return nil, t.Err()
	}
	return append(append(row, pocket), limits...), t.Err()
}

// isActivity reports whether a key of the tables that activityRow knows gives a row. A payment's key has none of its own.
func isActivity(key, value []byte) bool {
	if key[0] != tableKey || len(value) == 0 {
		return len(value) > 0 && (key[0] != tableDecision || Code(value[0]) != OK)
	}
	if value[0] != 0 { // It begins with the version of its entry.
		return false
	}
	var t tables
	var o outcome
	return t.Decode(key, value, o.code) && (o.applied(kindHold) || o.applied(kindAdjust) || o.applied(kindAll) || o.showsAccount())
}

// activityOmits reports an account or a pocket that was opened with nothing, a decline, a cancel or a payee's promise. The same log entry
// may open another account with money, end a hold, or credit a transfer.
func activityOmits(key, value []byte) bool {
	var t tables
	switch key[0] {
	case tableAccount:
		var a account
		t.Decode(key, value, a.code)
		return a.version == 0 && a.statusChanges == 0 && a.policyChanges == 0
	case tablePockets:
		return true
	case tablePromise:
		return len(value) > 0
	case tableKey:
		var o outcome
		t.Decode(key, value, o.code)
		return o.decline != OK
	}
	return false
}

// flightRow shows a transfer or a fee whose sender has not heard how it ended.
func flightRow(key, value []byte) ([]any, error) {
	var t tables
	var m message
	if key[0] != tableOutbox || !t.Decode(key, outbox.Payload(value), m.code) || !m.carriesMoney() {
		return nil, t.Err()
	}
	stored, leg := SplitLeg(m.key)
	tenant, ownKey := cellgate.SplitKey(stored)
	return []any{ownerOf(m.from), ownKey, ownerOf(m.to), m.amount, m.currency, m.reference, m.fee.To, m.fee.Amount, int64(m.feeOf), tenant, m.caller, int64(leg), pocketOf(m.from), pocketOf(m.to)}, nil
}

func accountRow(key, value []byte) ([]any, error) {
	if key[0] != tableAccount {
		return nil, nil
	}
	var t tables
	var a account
	t.Decode(key, value, a.code)
	id := string(key[1:])
	l := a.shown(id, "")
	return append([]any{ownerOf(id), l.Balance, int64(l.Version), l.Currency, l.Status.String(), l.Held, l.Available(), l.Spendable()}, l.Policy.row()...), t.Err()
}
