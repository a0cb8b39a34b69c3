package wallet

import (
	"bytes"
	"maps"
	"slices"
)

// One match holds all the rows of payments against each other. These words keep its pairs of sets apart.
const (
	// Each accepted key has an order, and a poll or a decision, all for one total.
	matchOrder = iota
	matchEnd
	// The legs that a decision names are the ledger's, and add up to its total.
	matchLeg
	matchTotal
	// Each credit of a leg in ModeAll is noted as paid.
	matchPaid
	// A poll counts its faults.
	matchFault
)

func (a *auditor) notePayment(id, key string, o *outcome) {
	total := uint64(o.request.amount)
	a.payments += member(id, key, matchOrder, total) + member(id, key, matchEnd, total)
}

// readPayments reads their append-only rows.
func (a *auditor) readPayments() {
	t := &a.tables
	t.ScanTable(tableOrder, func(key, value []byte) {
		var o order
		t.Decode(key, value, o.code)
		id, name := splitKey(key)
		a.payments -= member(string(id), string(name), matchOrder, uint64(o.Total()))
	})
	t.ScanTable(tableDecision, func(key, value []byte) {
		var d decision
		t.Decode(key, value, d.code)
		id, name := splitKey(key)
		a.noteDecision(string(id), string(name), &d)
	})
	t.ScanTable(tablePaid, func(key, _ []byte) { a.payments -= member(string(key[1:]), "", matchPaid) })
}

func (a *auditor) noteDecision(id, key string, d *decision) {
	a.payments -= member(id, key, matchEnd, uint64(d.amount))
	if d.failure != OK {
		return
	}
	a.payments -= member(id, key, matchTotal) * match(d.amount)
	for i, leg := range d.legs {
		a.payments -= member(id, key, matchLeg, uint64(i+1), leg.version)
	}
}

// countLeg takes an entry of the leg with a number.
func (g *ledgerAudit) countLeg(l *line, key string, leg int) {
	switch {
	case l.Kind == KindTransferOut:
		g.payments += member(g.id, key, matchLeg, uint64(leg), l.Version) + member(g.id, key, matchTotal)*match(-l.Amount)
	case !isPromised(l.Key):
	case l.Kind == KindTransferIn:
		credit := message{from: l.Counterparty, to: g.id, key: l.Key, amount: l.Amount}
		g.payments += member(string(promiseKey(nil, tablePaid, &credit)[1:]), "", matchPaid)
	default:
		g.Problem("payment %q of account %q is half made: leg %d came back in entry %d", key, g.id, leg, l.Version)
	}
}

// readPolls checks that what each account is paying, and has promised to take, is the sum of its polls and its promises.
func (a *auditor) readPolls() {
	t, unexplained := &a.tables, map[string][2]int64{}
	add := func(id string, paying, promised int64) {
		if paying != 0 || promised != 0 {
			unexplained[id] = [2]int64{unexplained[id][0] + paying, unexplained[id][1] + promised}
		}
	}
	for id, acct := range a.accounts {
		add(id, acct.paying, acct.promised)
	}
	isClaimed, claims := map[[2]string]bool{}, match(0)
	t.ScanTable(tableHolds, func(key, value []byte) {
		var open openHolds
		t.Decode(key, value, open.code)
		for _, h := range open {
			if id := string(key[1:]); h.claimed != 0 {
				isClaimed[[2]string{id, h.key}] = true
				claims += member(id, h.key) * match(h.claimed)
			}
		}
	})
	t.ScanTable(tablePoll, func(key, value []byte) {
		var v poll
		t.Decode(key, value, v.code)
		id, name := splitKey(key)
		if isClaimed[[2]string{string(id), v.hold}] {
			claims -= member(string(id), v.hold) * match(v.amount)
		} else {
			add(string(id), -v.amount, 0)
		}
		a.payments -= member(string(id), string(name), matchEnd, uint64(v.amount))
		a.payments += member(string(id), string(name), matchFault) * match(v.faults)
		if v.deadline != 0 {
			a.timers += member(string(id), string(name), uint64(v.deadline))
		}
	})
	t.ScanTable(tableFault, func(key, _ []byte) {
		id, rest := splitKey(key)
		name, _, _ := bytes.Cut(rest, []byte{0})
		a.payments -= member(string(id), string(name), matchFault)
	})
	if claims != 0 {
		a.Problem("what payments claim of open holds is not the sum of those payments")
	}
	t.ScanTable(tablePromise, func(key, value []byte) {
		var p promise
		t.Decode(key, value, p.code)
		id, name := splitTimerName(key[1:])
		add(id, 0, -p.credit.amount)
		if p.deadline != 0 {
			a.timers += member(id, name, uint64(p.deadline))
		}
		if a.accounts[id].status == StatusClosed {
			a.Problem("account %q is closed, and has promised to take a payment", id)
		}
	})
	for _, id := range slices.Sorted(maps.Keys(unexplained)) {
		if unexplained[id] != [2]int64{} {
			a.Problem("what account %q is paying, or has promised to take, is not the sum of those payments", id)
		}
	}
}
