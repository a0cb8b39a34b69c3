package judge

import (
	"fmt"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// absent is the version of an account that does not exist.
const absent = -1

// line is an entry of a final ledger.
type line struct {
	client.Entry
	owner string
	at    moment
}

func (l *line) String() string { return fmt.Sprintf("[%s's entry %+v, %s]", l.owner, l.Entry, l.at) }

type page struct{ Entries []client.Entry }

func (a *account) newest() int { return len(a.ledger) - 1 }

// entries leaves out the line that stands for the opening.
func (a *account) entries() []*line { return a.ledger[min(1, len(a.ledger)):] }

func (a *account) has(version uint64) bool { return version < uint64(len(a.ledger)) }

func (a *account) balance(version int) int64 {
	if version == absent {
		return 0
	}
	return a.ledger[version].Balance
}

// readLedger takes the ledger from the inspection.
func (a *account) readLedger() {
	add := func(e client.Entry) {
		a.ledger = append(a.ledger, &line{Entry: e, owner: a.id, at: moment{always, never, placeOf(e.Version)}})
	}
	answered(a, func(c *commerce.Call, p page) {
		if c.Sent < commerce.AfterRun {
			return
		}
		if a.ledger == nil {
			add(client.Entry{})
		}
		for _, e := range p.Entries {
			previous := a.ledger[a.newest()]
			if e.Version != previous.Version+1 || e.Balance != previous.Balance+e.Amount || e.Balance < 0 {
				a.violate(TrueLedger, "%+v does not follow %s", e, previous)
				e.Version = previous.Version + 1
			}
			add(e)
			a.Entries++
		}
	}, commerce.ReadEntries)
}

// matchEntries finds the write behind each entry, and the entry of each payment that was applied.
func (a *account) matchEntries() {
	for _, l := range a.entries() {
		w := a.byKey[l.Key]
		if w == nil || !a.match(l, w) {
			a.violate(TrueLedger, "nobody asked for %s", l)
			continue
		}
		l.at.notBefore(w.at.from)
	}
	for _, w := range a.writes {
		if w.Op.Pays() && (w.applied() != (w.line != nil) || w.applied() && w.line.Entry != w.result.Entry) {
			a.violate(OneResult, "%s has the result %+v, but the entry %v", w, w.result, w.line)
		}
	}
}

func (a *account) match(l *line, w *write) bool {
	if w.Op == commerce.Pay {
		return a.matchPaymentLeg(l, w)
	}
	return l.Leg == 0 && l.Reference == w.Reference && (a.matchOwn(l, w) || a.matchLeg(l, w.legs))
}

// matchOwn takes an entry that a write makes in its own account.
func (a *account) matchOwn(l *line, w *write) bool {
	kind, amount := client.KindTransferOut, -w.Amount
	switch w.Op {
	case commerce.Deposit:
		kind, amount = client.KindDeposit, w.Amount
	case commerce.Withdraw:
		kind = client.KindWithdrawal
	}
	if !w.Op.Pays() || w.Account != a.id || l.Kind != kind || l.Amount != amount || l.Counterparty != w.To ||
		l.Hold != w.Hold || l.Override != w.Override || l.Fee != w.Fee || l.RefundOf != w.RefundOf {
		return false
	}
	if w.line != nil {
		a.violate(OneResult, "%s has made both %s and %s", w, w.line, l)
		return true
	}
	w.line = l
	l.at.notAfter(w.at.until)
	return w.Op != commerce.Transfer || a.matchLeg(l, w.legs)
}

// versions returns the lowest and the highest version that the account can have had at a moment.
func (a *account) versions(m moment) (lowest, highest int) {
	lowest, highest = absent, absent
	for version, l := range a.ledger {
		if l.at.before(m) {
			lowest = version
		}
		if !m.before(l.at) {
			highest = version
		}
	}
	return lowest, highest
}

// atSomeVersion reports whether the account can have had, at a moment, a version that passes the test.
func (a *account) atSomeVersion(m moment, test func(version int) bool) bool {
	lowest, highest := a.versions(m)
	for version := max(lowest, 0); version <= highest; version++ {
		if test(version) {
			return true
		}
	}
	return false
}
