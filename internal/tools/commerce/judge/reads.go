package judge

import (
	"math"
	"slices"
	"time"

	"github.com/ferrowise/cellgate/client"
	"github.com/ferrowise/cellgate/internal/tools/commerce"
)

// view is an answer that showed the whole account.
type view struct {
	client.Account
	at   moment
	call *commerce.Call
}

// readViews gathers the views, and holds each against the ledger and the account's one currency.
func (a *account) readViews() {
	add := func(seen client.Account, at moment, c *commerce.Call) {
		if !a.has(seen.Version) || seen.Balance != a.ledger[seen.Version].Balance || seen.ID != a.id {
			a.violate(TrueLedger, "%s is not in the ledger", describe(c))
			return
		}
		at.place = placeAfter(seen.Version)
		a.views = append(a.views, view{seen, at, c})
		a.currency = a.views[0].Currency
		if seen.Currency != a.currency || c.Currency != "" && c.Currency != a.currency {
			a.violate(CurrencyConserved, "%s has another currency than %s", describe(c), describe(a.views[0].call))
		}
	}
	answered(a, func(c *commerce.Call, seen client.Account) { add(seen, during(c), c) }, commerce.Open, commerce.ReadAccount)
	for _, w := range a.writes {
		if w.Op == commerce.SetStatus && w.applied() {
			w.at.place = placeAfter(w.result.Account.Version)
			add(w.result.Account, w.at, w.told)
		}
	}
}

// dateEntries narrows the time of each entry by the answers that showed it, and those that did not.
// If no time is left, some answer was stale, or showed what had not been asked for yet.
func (a *account) dateEntries() {
	saw := func(at moment, lowest, highest int) {
		if lowest != absent {
			a.ledger[lowest].at.notAfter(at.until)
		}
		if highest < a.newest() {
			a.ledger[highest+1].at.notBefore(at.from)
		}
	}
	for _, v := range a.views {
		saw(v.at, int(v.Version), int(v.Version))
	}
	firstOpen := never
	for _, c := range a.calls {
		if c.Answer.Code == client.ErrAccountNotFound {
			saw(during(c), absent, absent)
		} else if c.Op == commerce.Open && (c.Answer.OK() || c.Answer.Unknown()) {
			firstOpen = min(firstOpen, c.Sent)
		}
	}
	saw(between(firstOpen, never), absent, absent)
	answered(a, func(c *commerce.Call, p page) {
		if lowest, highest, ok := a.checkPage(c, p); ok {
			saw(during(c), lowest, highest)
		}
	}, commerce.ReadEntries)
	a.spreadDates()
	if i := slices.IndexFunc(a.ledger, func(l *line) bool { return l.at.impossible() }); i >= 0 {
		a.violate(TrueLedger, "%s was seen by the second of its times, but not made before the first", a.ledger[i])
	}
}

// spreadDates lets each entry's times bound those of the others.
func (a *account) spreadDates() {
	for i := range a.entries() {
		a.ledger[i+1].at.notBefore(a.ledger[i].at.from)
		back := a.newest() - i
		a.ledger[back-1].at.notAfter(a.ledger[back].at.until)
	}
}

// checkPage returns the versions that the account can have had when it gave a page.
func (a *account) checkPage(c *commerce.Call, p page) (lowest, highest int, ok bool) {
	rest := a.entries()[min(int(c.After), len(a.entries())):]
	same := func(e client.Entry, l *line) bool { return e == l.Entry }
	if a.ledger == nil || !slices.EqualFunc(p.Entries, rest[:min(len(p.Entries), c.Limit, len(rest))], same) {
		a.violate(TrueLedger, "%s is not in the ledger", describe(c))
		return 0, 0, false
	}
	highest = int(c.After) + len(p.Entries)
	if len(p.Entries) > 0 {
		lowest = highest
	}
	if len(p.Entries) == c.Limit {
		highest = math.MaxInt
	}
	return lowest, highest, true
}

func (a *account) checkSearches() {
	answered(a, func(c *commerce.Call, p page) {
		want := func(newest int) (found []client.Entry) {
			for _, l := range a.ledger[:newest+1] {
				if l.Reference == c.Sought && l.Version > c.After && len(found) < c.Limit {
					found = append(found, l.Entry)
				}
			}
			return found
		}
		if !a.atSomeVersion(during(c), func(version int) bool { return slices.Equal(p.Entries, want(version)) }) {
			a.violate(TrueLedger, "%s is not what the ledger has with that reference", describe(c))
		}
		a.Counts["entries found"] += len(p.Entries)
	}, commerce.Search)
}

func (a *account) checkStatements() {
	answered(a, func(c *commerce.Call, s client.Statement) {
		want := func(newest int) client.Statement {
			return client.Statement{Opening: a.boundary(c.From, newest), Closing: a.boundary(c.Until, newest)}
		}
		if !a.atSomeVersion(during(c), func(version int) bool { return s == want(version) }) {
			a.violate(StatementsJoin, "%s does not follow from the ledger's dates", describe(c))
		}
		a.Counts["statements"]++
	}, commerce.ReadStatement)
}

// boundary is the last version before the first entry that is dated t or later, in the ledger up to newest.
func (a *account) boundary(t time.Time, newest int) client.Boundary {
	version := 0
	for version < newest && a.ledger[version+1].Time.Before(t) {
		version++
	}
	return client.Boundary{Version: uint64(version), Balance: a.balance(version)}
}
