package wallet

import (
	"math"

	"github.com/ferrowise/cellgate/codec"
	"github.com/ferrowise/cellgate/kv/record"
)

// ledgerAudit checks one account's entries, from the newest down.
type ledgerAudit struct {
	*auditor
	id string
	// next is what the newer entries say of the account as the one to come left it.
	next account
	// newer is the entry that was read last.
	newer Entry
	// changes has those of the account's changes of status that came before newer.
	changes []account
	limits  limitAudit
	// undone has the returns whose debits are still to come, and refunded what the newer
	// entries have paid back of each credit. Both are by the older entry's version.
	undone   map[uint64]Entry
	refunded map[uint64]payback
}

type payback struct {
	to     string
	amount int64
}

func (a *auditor) readLedgers() {
	t := &a.tables
	g := ledgerAudit{auditor: a, undone: map[uint64]Entry{}, refunded: map[uint64]payback{}}
	t.ScanTable(tableLedger, func(key, value []byte) {
		l := t.scannedLine(key, value)
		if id, _ := splitKey(key); string(id) != g.id || a.older != nil && l.Version != g.next.version {
			g.end()
			g.begin(string(id), &l)
		}
		g.check(&l)
		g.count(&l)
	})
	g.end()
	t.ScanTable(tableReturn, func(key, value []byte) {
		var reason uint64
		t.Decode(key, value, func(k *codec.Coder) { codec.Uint(k, &reason) })
		id, rest := splitKey(key)
		debit, _ := record.Ascending.Cut(rest)
		a.returns -= member(string(id), "", debit, reason)
	})
	var last refunds
	t.ScanTable(tableRefunded, func(key, value []byte) { last = a.refundRow(last, key, value) })
}

// refundRow reads the row of tableRefunded that follows last.
func (a *auditor) refundRow(last refunds, key, value []byte) refunds {
	id, rest := splitKey(key)
	r := refunds{id: string(id)}
	r.credit, rest = record.Ascending.Cut(rest)
	r.rows, _ = record.Ascending.Cut(rest)
	a.tables.Decode(key, value, r.code)
	if r.id != last.id || r.credit != last.credit {
		last = refunds{}
	}
	if r.rows != last.rows+1 && a.older != nil {
		last = a.refundsBefore(r)
	}
	if r.rows != last.rows+1 {
		a.Problem("the totals of refunds of entry %d of account %q have a gap", r.credit, r.id)
	}
	a.refunds -= member(r.id, "", r.credit, uint64(r.total-last.total))
	return r
}

func (g *ledgerAudit) begin(id string, newest *line) {
	g.id, g.next, g.newer, g.changes = id, g.accounts[id], Entry{}, g.changesOfStatus(id)
	g.beginLimits()
	if g.older != nil {
		g.beginRun(newest)
	} else {
		delete(g.accounts, id)
	}
}

func (g *ledgerAudit) end() {
	g.closeWindows(math.MinInt64)
	if g.older != nil {
		g.endRun()
		return
	}
	if g.next.version != 0 || g.next.balance != 0 {
		g.Problem("the ledger of account %q does not start from nothing", g.id)
	}
	if len(g.undone)+len(g.refunded) > 0 {
		g.Problem("account %q has a return or a refund of no earlier entry", g.id)
		clear(g.undone)
		clear(g.refunded)
	}
}

func (g *ledgerAudit) check(l *line) {
	require := func(ok bool, otherwise string) {
		if !ok {
			g.Problem("entry %d of account %q %s", l.Version, g.id, otherwise)
		}
	}
	outgoing := l.Kind == KindWithdrawal || l.Kind == KindTransferOut || l.Kind == KindMoveOut
	require(l.Version == g.next.version && l.Balance == g.next.balance && g.next.mayFollow(l), "does not lead to what follows it")
	require((l.Balance >= 0 || g.next.mayOwe) && max(l.Balance, -l.Balance) <= MaxBalance && l.Amount != 0 && l.Amount < 0 == outgoing, "has an impossible amount or balance")
	require(l.currency == g.next.currency, "is not in the account's currency")
	require(g.statusAt(l.Version).allows(l.Override || l.Kind == KindTransferReturn || isPromised(l.Key)) == OK, "was made while the account was frozen or closed")
	require(g.withinCredit(l), "is a debit that was neither covered nor forced")
	require(g.noteSpend(l), "is not counted toward its daily limit as it was made")
	require(g.feeFollows(l), "is not followed by exactly the fee that it bears")
	require(g.noteReturn(l), "is not returned once, and as it was sent")
	require(g.noteRefund(l), "is refunded by more than it credited, or to another than its payer")
	g.next.balance, g.next.version, g.next.unixMicro = l.Balance-l.Amount, l.Version-1, l.UnixMicro
	g.newer = l.Entry
	if g.next.statusChanges != 0 || g.next.policyChanges != 0 {
		delete(g.awaited, member(g.id, "", l.Version))
	}
}

// statusAt returns the status under which the account got an entry.
func (g *ledgerAudit) statusAt(version uint64) AccountStatus {
	for ; len(g.changes) > 0; g.changes = g.changes[:len(g.changes)-1] {
		if last := &g.changes[len(g.changes)-1]; last.version < version {
			return last.status
		}
	}
	return StatusOpen
}

// feeFollows reports whether the next entry is a fee's debit if, and only if, l is a credit that bears that fee.
func (g *ledgerAudit) feeFollows(l *line) bool {
	var borne, paid Fee
	if l.Kind == KindTransferIn {
		borne = l.Fee
	}
	if next := &g.newer; next.Kind == KindTransferOut && next.FeeOf != 0 {
		paid = (Fee{next.Counterparty, -next.Amount})
		if next.FeeOf != l.Version {
			return false
		}
	}
	return borne == paid
}

// noteReturn keeps a return until its debit comes, and reports whether the two agree.
func (g *ledgerAudit) noteReturn(l *line) bool {
	if l.Kind == KindTransferReturn && l.debit == 0 {
		g.returns += member(g.id, l.Key)
		return true
	}
	if l.Kind == KindTransferReturn {
		g.returns += member(g.id, "", l.debit, uint64(l.Reason))
		_, twice := g.undone[l.debit]
		g.undone[l.debit] = l.Entry
		return !twice && l.debit <= g.next.lastReturned
	}
	back, returned := g.undone[l.Version]
	if !returned {
		return true
	}
	delete(g.undone, l.Version)
	back.Version, back.Balance, back.UnixMicro = 0, 0, 0
	return l.Kind == KindTransferOut && back == returnOf(&l.Entry, back.Reason)
}

// noteRefund adds up refunds until their credit comes, and reports whether it allows them.
func (g *ledgerAudit) noteRefund(l *line) bool {
	paid, refunded := g.refunded[l.Version]
	delete(g.refunded, l.Version)
	ok := !refunded || l.Kind == KindTransferIn && paid.to == l.Counterparty && paid.amount <= l.Amount
	if l.RefundOf != 0 {
		g.refunds += member(g.id, "", l.RefundOf, uint64(-l.Amount))
		newer := g.refunded[l.RefundOf]
		g.refunded[l.RefundOf] = payback{l.Counterparty, newer.amount - l.Amount}
		ok = ok && (newer.to == "" || newer.to == l.Counterparty)
	}
	return ok
}

func (g *ledgerAudit) count(l *line) {
	sums, other := slot(g.Currencies, g.next.currency), cellOf(g.regions, l.Counterparty)
	sums.Entries++
	g.countReference(l)
	switch l.Kind {
	case KindOpening, KindDeposit:
		sums.In.note(l.Amount)
	case KindWithdrawal:
		sums.Out.note(-l.Amount)
	case KindTransferOut:
		g.debit(g.id, l, slot(g.Sent, other))
	case KindMoveOut, KindMoveIn:
		g.countMove(l, &sums.Sums)
	case KindTransferIn:
		slot(g.Received, other).Credited.note(l.Amount)
	case KindTransferReturn:
		slot(g.Sent, other).Returned.note(l.Amount)
		if other != g.Cell {
			sums.Returning.note(-l.Amount)
		}
	}
	if key, leg := SplitLeg(l.Key); leg != 0 {
		g.countLeg(l, key, leg)
	} else if l.Kind == KindDeposit || l.Kind == KindWithdrawal || l.Kind == KindMoveOut || l.Kind == KindTransferOut && l.FeeOf == 0 {
		g.keys += member(g.id, l.Key, l.Version)
	}
	if l.Hold != "" {
		g.captures += member(g.id, l.Hold) * match(-l.Amount) // The legs of a payment share a capture.
	}
}

func (a *auditor) debit(id string, l *line, out *Outflow) {
	out.Debited.note(-l.Amount)
	q := out.queue(l.message.Lane())
	if q.Last.Less(l.message) {
		q.Last = l.message
	}
	sent, want := a.outbox[l.message], messageOf(id, l.currency, &l.Entry)
	if sent.debit != 0 {
		want.debit = l.Version
	}
	if sent == want {
		delete(a.outbox, l.message)
	} else if q.LastSettled.Less(l.message) {
		q.LastSettled = l.message
	}
}
